# K340: HTTP reads that wait for a failed node block the reads of other keys

State: fixed

- **Found by:** a model, as a tester. It is a regression of the fix of K89, and no release has it.
- **Symptom:** while 200 clients read a key of a paused node, `GET /v1/record` of a key that the asked node owned failed with 503 after 5 s.
- **Cause:** a read reserved `max_record_bytes` and then waited for the owner. By default, 64 such reads emptied the pool.
- **Fix:** `reserveRecordInput` first reads the record's type, which needs no reservation. The reservation and the read of the value follow unchanged, so the bound of K89 holds.
  A `PUT` above 21 KiB does the same. Scans and bulk requests cannot know which keys will fail, so together they may take only half of the pool.
- **Cost:** each `GET /v1/record` or large `PUT` has an additional read, which has its own `timeout`.
- **Limits:** an owner that fails between the two steps is [K362](k362-steady-http-reads-block-other-keys.md). Blocked scans and bulk requests delay each other.
- **Measured:** with the 200 clients, the reads of the other key took 2 and 3 ms.
- **Tests:** `TestReadOfFailedOwnerBlocksNoOtherKey`, `TestRequestsThatAwaitFailedOwnerLeaveMemoryForOtherKeys`.
