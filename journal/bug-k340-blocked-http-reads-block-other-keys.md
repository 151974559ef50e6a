# K340: HTTP reads that wait for a failed node block the reads of other keys

State: fixed

- **Found by:** a model, as a tester. It is a regression of the fix of K89, and no release has it.
- **Symptom:** while 200 clients read a key of a paused node, `GET /v1/record` of a key that the asked node owned failed with 503 after 5 s.
- **Cause:** a read reserved `max_record_bytes` and then waited for the owner. By default, 64 such reads emptied the pool.
- **Fix:** `afterRecordIsReadable` first reads the record's type, which needs no reservation. The reservation and the read of the value follow unchanged, so the bound of K89 holds.
- **Rejected:** cancelling a slow read to free its reservation. Its reply would still arrive, outside the bound.
- **Cost:** each `GET /v1/record` is two reads, and each has its own `timeout`.
- **Limits, by the code:** a read whose owner fails between the two steps keeps its reservation until the recovery or its `timeout`.
  Scans, bulk requests and a `PUT` above 21 KiB still wait for a failed node with their memory, so enough of them delay other HTTP requests.
- **Measured:** with the 200 clients, the reads of the other key took 2 and 3 ms.
- **Test:** `TestReadOfFailedOwnerBlocksNoOtherKey`.
