# K703. With 2 MiB of request ids, a write under a live token got `TRYAGAIN` in place of `FENCED`

State: fixed

**Found by** a model, as a tester. After its node's crash, a client waited 40 s for `FENCED`, and so used up its grace period. 54dce99 has the same check.

**Cause.** The limit of refusals, half of the log (O15), was compared with the length of the whole log.

**Guessed wrong.** Another model had just seen this in a unit test, and had only added it to the manual, because no answer was wrong.

**Fix.** The log counts the bytes of its refusals. A refusal is retryable only if those fill half of it, or if it is full, as for any new id.

**Cost.** None.

**Tests.** `TestAppliedIDsLeaveRefusalsFinalUntilLogIsFull`, `TestLimitOfRefusalsOutlastsMove`.
