# K103: after a pause, a drain ends idle handles at once

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** 23,578 of 25,000 handles ended in the first second of a drain period of 20 s.
- **Cause:** `Layer.Drain` paces only the current handles, and ends all unverified ones at once.
- **Fix:** the process has one schedule for both kinds of handle, which also continues outside the cluster and after a rejoin. Handles may resume until the period ends.
- **Guessed wrong:** a new schedule for each incarnation ended one handle too early at each rejoin, by rounding.
- **Cost:** a drain that meets an expulsion takes its whole period. The simulator's rule H6 required the old behaviour, and now requires the end by the period.
- **Test:** `TestDrainSpreadsUnverifiedHandles`, `TestUnverifiedHandleWorksDuringDrainPeriod`, `TestDrainAfterPauseSpreadsHandles`.
