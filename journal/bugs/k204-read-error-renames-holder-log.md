# K204: a read error beside a torn snapshot renamed an intact holder log

State: fixed

- **Found by:** a model, by review, and then one as a tester.
- **Symptom:** the node discarded its copies of owner logs as corrupt, where it should have refused to start.
- **Cause:** only the other file's generation shows that a damaged file is a torn snapshot. After a read error that was unknown, and the joined errors counted as corruption.
- **Fix:** an I/O error on either file ends the start before any judgement.
- **Cost:** none.
- **Test:** `TestReadErrorBesideTornSnapshotIsNoCorruption`.
