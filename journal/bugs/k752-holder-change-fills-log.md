# K752: a change of holders without voters could fill an owner log until they returned

State: fixed

- **Found by:** a model, by review of [K582](k582-blocked-records-fill-log.md). A test of the log's writer then showed it, with 29 MiB of blocked records and 50 MB/s of writes. Real processes had reached 42 MiB.
- **Symptom:** the log stayed at 48 MiB, so it took no write of any handle until the voters returned. Nothing was lost.
- **Cause:** writes took the new log's reserve up to 32 MiB while the closed log's entries were still to be repeated (L7). Those filled the rest, and at 48 MiB no repetition can free anything.
- **Fix** (L2): the closed logs' batches with live entries count against the reserve. The same load now peaks at 41 MiB, and falls to 28.
- **Limit:** blocked records above 32 MiB can still fill it, also if they began with small patches ([K415](k415-oversized-record-needs-voters.md)).
- **Cost:** such writes can wait from 16 MiB on until the closed log is repeated, at about 12 MiB/s.
- **Test:** `TestWritesLeaveCapacityForEntriesOfClosedLog`.
