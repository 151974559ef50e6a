# K84: with two voters down, a busy owner's handle stopped after 30 writes

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** the owner's log had all its holders, but every write of a 1 KB record after the thirtieth timed out.
- **Cause:** once a record's entries reached 32 KiB, its next write went to the voters, even if they had no quorum. A lone write or a confirmation did the same, and none fell back to the log.
- **Fix:** while the map shows no write quorum, such a write is logged as a repetition, which makes the earlier entries obsolete, and nothing is lone. A new map also logs the direct writes of dirty records that are in flight.
- **Limits:** [K353](k353-request-ids-stop-handle.md) has those of records above 32 KiB. [K441](k441-direct-write-stops-handle.md) was the rest for lone writes.
- **Cost:** none while the voters have a quorum.
- **Test:** `TestHandleOutlastsFailureOfTwoVoters`.
