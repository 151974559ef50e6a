# K50: a resume undid `PERSIST`

State: fixed

**Found** by a model, as a tester. While a holder's node was paused, a back end sent `DEL`, `HSET` and `PERSIST` in one transaction. The resume brought the idle timeout back, which later deleted the record.
A new timeout before a deletion was lost likewise.

**Cause.** Two layers decided about the suspended timeout (Q1). The step saw it only as it was at the start, and the owner compared the records before and after the step, which loses the order of its operations.

**Fix.** `record.Apply` carries the suspended timeout through the step, and the owner stores the result. A restore now replaces it too, as it does under a handle.

**Test.** `TestStepHasSameEffectOnIdleTimeoutWithAndWithoutHandle` compares 500 seeded pairs of steps.
