# K441: a direct write in flight stops its handle when two voters fail

State: fixed

- **Found by:** a model, as the rest of [K353](k353-request-ids-stop-handle.md) and [K84](k84-handle-needs-voters.md). The simulator shows it.
- **Symptom:** two voters of a record fail, and its owner's log has all its holders. The manual says that the handle keeps writing, but one write and all later ones time out until the voters are back. No acknowledged write is lost.
- **Cause:** a record above 32 KiB, request ids included, writes directly until a map or the end of the lease shows the failure, and so does a lone write (L2). `logBlockedWrites` later logged such a write only if its record was dirty.
- **Fix:** that of [K483](k483-full-log-stops-handle.md), which has the limits and the cost.
- **Tests:** `TestDirectWriteInFlightOutlastsFailureOfTwoVoters`, `TestUnbatchedWriteInFlightOutlastsFailureOfVoters`.
