# K740. A refusal by key that filled the request log made a working handle return `ErrFenced`

State: fixed

**Found by** a model, by review of the fix of K644. A unit test shows it.

**Cause.** A refusal by key takes two entries, and the limit was checked for each. If only the first fitted, the call failed retryably, but the id was refused under the live token without the mark that tells it from a fenced one.

**Fix.** One check covers both entries.

**Cost.** Refusals can exceed their half of the log by one more entry.

**Test.** `TestRefusalByKeyThatFillsLogDoesNotFenceHandle`.
