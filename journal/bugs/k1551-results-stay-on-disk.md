# K1551: the results of writes with request ids stayed on disk

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After `SET` and `GETDEL` of 100 MB with ids, an empty cluster stored 101 MB on each voter for over an hour. A key that stayed kept its results until its next write.
- **Cause.** Only a write drops expired results, and the sweep made one only near the memory limit.
- **Fix.** A record with large results stays in memory until they expire, and is then written once (O11). An evicted one gets a hint for that time. This covers forwarded batches and silent handles too.
- **Cost.** One write for each such record that goes idle. Its results stay in memory for 70 s, even with a shorter `idle_release`.
- **Limits.** The results of an owner's last 70 s outlast its crash or drain, and so do those that v0.5.0 has stored, until the key's next use or its purge.
- **Test.** `TestExpiredResultsLeaveStoredCopy`.
