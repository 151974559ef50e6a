# K582: with two voters down, 12,500 handles of one owner filled its log

State: fixed

- **Found by:** a model, by review. Another showed it on 24 processes.
- **Symptom:** with 12,500 records of 1 KB in blocked partitions, writes waited for room in the log, and some timed out. With 20,000, 5,052 of the 19,500 writes in the outage did. Nothing was lost.
- **Cause:** no flush can make those entries obsolete, so the records and their repetitions (L6) kept the log at its limit of 16 MiB.
- **Fix** (L2): a write whose voters may lack a quorum is logged up to 32 MiB, and repetitions up to 48 MiB. With 20,000 handles, none of 80,000 writes failed, and every value outlasted the owner's crash.
- **Guessed wrong:** repetitions were expected to halve the usable space. They free the start of the log as they go, so 12,500 records took about 15 MiB.
- **Limit:** [K415](k415-oversized-record-needs-voters.md).
- **Cost:** in such an outage, a log and its tail can be twice as large. The largest process had 229 MiB instead of 178 MiB.
- **Test:** `TestLogHasBoundedReserveWithoutVoters`.
