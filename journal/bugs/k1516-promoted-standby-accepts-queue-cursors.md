# K1516: a promoted standby accepts its source's queue cursors

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** 961 of 1,000 cursors from the lag were accepted after the promotion. A read skipped an unread entry, and a trim deleted it.
- **Cause.** A restored queue's id was the version of its write. A standby begins at term 1, like its source, so both issued the same ids. `restore --prefix` into an unrelated cluster could do the same.
- **Fix.** The id of a restored, repaired or mirrored queue also has the cluster's random creation id (Q3).
- **Cost.** Such a queue's cursors are up to 15 characters longer. A queue that v0.5.0 has mirrored keeps its id until its next change or [the next full copy](k1830-upgraded-standby-keeps-queue-ids.md).
- **Test.** `TestRestoredQueueRefusesCursorOfClusterWithSameVersions`.
