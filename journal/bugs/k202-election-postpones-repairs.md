# K202: each election postponed repairs, so disks over 10 minutes old counted as current

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** after two elections, two voters returned with disks that were 12 minutes old, beside an empty one. Half of their keys reverted silently.
- **Cause:** only a repair makes an old sync mark outdated. The position in the round of repairs was in the leader's memory, and each new leader began at an arbitrary one.
- **Fix:** from format 5, the change that starts a batch of repairs also records the next position in the map, and a new leader continues there at once. Only time without a leader still adds to the 10 minutes.
- **Cost:** each election starts one batch, a sixty-fourth of the partitions, up to 9 s early.
- **Test:** `TestElectionsPostponeNoRepair`.
