# K13: departures are omitted without a gap

State: open

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** `ROAM.DEPARTURES` with the previous cluster's cursor returned an empty list after a crash. A node that has not joined returns the cursor 0, which the next call reads as "now"; the test does not cover that.
- **Cause:** the cursor is a bare epoch, and `WaitForDepartures` does not refuse the epoch 0.
- **Tried:** no fix has been built. One would put a hash of the cluster's id in the cursor.
- **Test:** `TestDepartureCursorOfPreviousClusterGetsGap`, an expected failure.
