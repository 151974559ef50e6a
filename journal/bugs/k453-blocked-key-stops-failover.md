# K453: one blocked key stopped the documented failover

State: fixed

**Found** by a model, from the code.

**Cause.** The manual and `failover.py` started again at the first error other than `FENCED`, with the same key first. The devices behind it were never continued, so their grace periods ran out.

**Fix.** They try every device before they start again. A blocked key stalls its pipeline for a timeout, so the next pipeline starts on another connection after at most 250 ms.

**Cost.** While a key is blocked, the example still moves all its devices to a new lease in each round.

**Test.** `TestFailoverScriptContinuesDevicesBehindBlockedKey`.
