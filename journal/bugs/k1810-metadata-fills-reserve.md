# K1810: requests that a full cluster accepted used up its reserve

State: fixed

- **Found by** a model, as a tester of the fix of [K1549](k1549-full-cluster-cannot-delete.md), on unchanged processes.
- **Symptom.** Three nodes with 24 MiB each refused growth. 48,000 `DEL` with request ids, of keys that did not exist, then filled the disks to the last byte. There was no leader, and no delete succeeded.
  So did 57,000 `ROAM.ACQUIRE` with `IFTOKEN` of absent keys, and 28,000 acquires of small records with `ONLOSS` data. Deleting tiny records with ids raised the live data from 15 to 21 MiB, for an hour.
- **Cause.** R27 limited only the contents of records. A copy also has a token and logged results, and a request that needs either stores a tombstone for an absent key.
- **Fix.** At `exhausted`, an owner refuses those requests if the key is absent, or the copy would grow by over a 32nd. From `full` on it removes even small results once they expire, so refusals that they cause end after about 70 s.
  A write that arrives while a miss is being confirmed is refused before the write-back too.
- **Rejected.** Answering a logged `DEL` of an absent key without a write. A delayed repeat could then delete the key after its creation.
- **Cost.** On an exhausted disk, small records get no first session, and those under about 40 bytes can be deleted only without a request id. On a full disk, an idle record with a logged result is written once more.
- **Limit.** An expiry adds a few bytes to a record once, and is never refused for that.
- **Tests.** `TestRequestWithoutEffectStoresNoTombstoneOnExhaustedDisk`, `TestWriteBehindMissStoresNoTombstoneOnFullDisk`, `TestExhaustedDiskLimitsGrowthOfMetadata` and `TestSmallExpiredResultsLeaveFullDisk`.
  `TestFullDiskRefusesOnlyGrowth` now deletes its tiny record without an id, and one of 50 bytes with one.
