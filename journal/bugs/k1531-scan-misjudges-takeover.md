# K1531: scans and `Locate` found no holder during a takeover

State: fixed

- **Found by** a model, which scanned 200 records that were taken over 250 times a second.
- **Symptom.** A quarter of the runs of `SCAN UNHELD` returned a record that always had a handle, and `SCAN HELD` omitted it.
- **Cause.** The acquire's write makes the key doubtful, and the scan judged it by a `Locate`. That reported the owner's own handle, which is nil from the handover until the commit.
- **Fix** (R16, H17). The scan judges a doubtful key by its committed holder, like a settled one. Format 5 lacks that call, and still locates.
  A `Locate` is repeated while the record is arriving, has left the owner, or has a token of a member without a handle at the owner.
- **Cost.** A `Locate` that meets a takeover takes one retry interval longer, and can time out on a record that is taken over all the time. That is why scans no longer use it.
- **Tests.** `TestRecordIsHeldDuringTakeover`, `TestLocateFindsHolderDuringTakeover`, `TestRaceRecordLeavesBeforeHolderQuery`, `TestLocateAwaitsRecordThatIsArriving`.
