# K101: the status said that a lost partition would recover

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** empty nodes started under the three voters' names, and their disks were declared lost. The status said to wait.
- **Cause:** `listWaiting` skipped lost sources and partitions that have next voters, so only the fallback advice was left.
- **Fix:** such a partition waits for its voters, with the advice to start one with its data directory or to restore a backup.
- **Cost:** none.
- **Test:** `TestPartitionWithOnlyEmptyDisksAdvisesBackup`.
