# K1523: one delayed reply makes `restore --until` return a later state

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** With one reply delayed by 6 s, a backup claimed to have ended before a write that it contained, and `--until` accepted it.
- **Cause.** The end was extrapolated from one reading of cluster time before the scan, which was paired with the arrival of its reply.
- **Fix.** The start and the end are readings of the node, from before and after the scan. That also removes the error from a slew during a long scan.
- **Cost.** None: one request moved from the start to the end.
- **Test.** `TestBackupEndsAfterItsStatesAlthoughRepliesAreDelayed`.
