# K415: the handle of a large record can still wait for two failed voters

State: open

- **Found by:** a model, as the rest of [K353](bug-k353-request-ids-stop-handle.md). The simulator shows the first of the two limits, scaled down.
- **Symptom:** the owner's log has all its holders, but the handle's calls time out until the voters are back. No acknowledged write is lost.
- **Cause:** a copy above 1 MiB, request ids included, is never logged. One above 32 KiB waits until the log has under 4 MiB, which a busy owner may not reach in the outage (L2).
- **Why it stays:** the log's size bounds a recovery. Without these limits, a few large records would fill it and stop the handles of all small ones. Higher limits were not tried.
- **Test:** `TestOversizedRecordOutlastsFailureOfVoters` is an expected failure.
