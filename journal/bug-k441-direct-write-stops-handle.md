# K441: a direct write in flight stops its handle when two voters fail

State: open

- **Found by:** a model, as the rest of [K353](bug-k353-request-ids-stop-handle.md) and [K84](bug-k84-handle-needs-voters.md). The simulator shows it.
- **Symptom:** two voters of a record fail, and its owner's log has all its holders. The manual says that the handle keeps writing, but one write and all later ones time out until the voters are back. No acknowledged write is lost.
- **Cause:** a record above 32 KiB, request ids included, writes directly until a map or the end of the lease shows the failure, and so does a lone write (L2). `logBlockedWrites` later logs such a write only if its record is dirty.
  By the code, a record above 1 MiB with its ids, or a large one beside 4 MiB of other entries, is not logged even then.
- **Not tried:** logging the direct writes of clean records too. The writer would have to keep their copies, exempt the first write after a recovery (L12), and have the voters sync a write that now replaces an entry (L4). A mistake there could lose writes, and the bug only delays them.
- **Test:** `TestDirectWriteInFlightOutlastsFailureOfTwoVoters` is an expected failure.
