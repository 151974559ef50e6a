# K103: after a pause, a drain ends idle handles at once

State: open

- **Found by:** a model, as a tester.
- **Symptom:** 23,578 of 25,000 handles ended in the first second of a drain period of 20 s.
- **Cause:** `Layer.Drain` paces only the current handles, and ends all unverified ones at once.
- **Tried:** no fix has been built.
- **Test:** `TestDrainAfterPauseSpreadsHandles`, an expected failure.
