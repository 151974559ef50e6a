# K415: a handle still waits for two failed voters if its owner's log has no room for it

State: fixed

- **Found by:** a model, as the rest of [K353](k353-request-ids-stop-handle.md). The simulator shows the limit on one record, scaled down.
- **Symptom:** the owner's log has all its holders, but the handle's writes time out until the log has room or the voters are back. No acknowledged write is lost.
- **Cause:** a copy above 1 MiB, request ids included, was never logged. One above 32 KiB waited until the log had under 4 MiB, which a busy owner did not reach in the outage (L2).
- **Narrowed:** a copy may now have 5.3 MiB, which covers a record of the default limit with a full request log. It is logged while the log has under 16 MiB. Small records have a reserve beyond that ([K582](k582-blocked-records-fill-log.md)).
  On 24 processes, one owner had a record of 3 MB with its ids, three of 200 KB and 5,000 of 1 KB in blocked partitions. Before, 19 of the 24 large writes in the outage timed out. Now none of 80 did, the log peaked at 20.6 MiB, and every value outlasted the owner's crash.
- **Left open at first:** larger records, which need a raised `--max-record-bytes`, and more blocked data than those limits. No bounded log can take all that an owner may hold. Its holders keep it in memory, a recovery sends it, and it is repeated every 5 s at up to 128 KiB a tick (L6), which is about 64 MiB.
- **Cost:** in such an outage, large records can fill the log, so that the writes of other partitions are direct. A grant can have about 8 MiB from each log ([K750](k750-grant-above-frame-of-old-node.md)).
- **Final fix:** the change that expels two voters opens a new [replica set](../design/replica-sets.md), on which direct writes of any size commit (R5). The log's limits now matter only without a leader, or when all three voters have failed.
- **Tests:** `TestLargeRecordOutlastsFailureOfVoters`, `TestOversizedRecordOutlastsFailureOfTwoVoters`.
