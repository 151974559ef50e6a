# K13: departures are omitted without a gap

State: fixed

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** `ROAM.DEPARTURES` with the previous cluster's cursor returned an empty list after a crash. A node that has not joined returns the cursor 0, which the next call reads as "now".
- **Cause:** the cursor is a bare epoch, and `WaitForDepartures` does not refuse the epoch 0.
- **Fix:** the cursor has 21 bits of `Settings.CreationID` above the epoch, and another value gets a gap (N10). A node without a map answers `TRYAGAIN`.
- **Rejected:** a wider tag, which a JavaScript client would round. A cluster of an earlier release has no creation id and keeps its bare epochs, so its cursors outlast a roll.
- **Cost:** two clusters share a tag once in two million.
- **Test:** `TestDeparturesCursorOfAnotherClusterGetsGap`, `TestDeparturesNeedJoinedNode`. The original script compared the two clusters' cursors, and now compares their epochs.
