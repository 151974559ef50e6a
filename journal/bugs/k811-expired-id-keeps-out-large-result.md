# K811: an expired request id kept out a large result

State: fixed

- **Found by:** a model, in a check of the promises.
- **Symptom:** with a record of 3.7 MB, one logged read of 1 MB made a logged read of the whole record get `TRYAGAIN` for 70 s.
- **Cause:** an entry expires after 40 s, but stayed for another 30 s while the log was under half full, whatever a new entry needed.
- **Fix:** expired entries make space for a new one. The wait is now at most 40 s.
- **The rest is a limit.** The first result must stay for its 30 s and the margin for clocks, and a record with its log must fit one frame. Admitting one entry beyond the limit would only move the wait to the third read.
- **Cost:** a repeat that has waited for over 40 s gets `request id expired` in that case, in place of its first result.
- **Test:** `TestExpiredRequestIDMakesSpaceForLargeResult`.
