# K49: a purge forgot a key's revision and its request for an expiry event

State: fixed

**Found** by models, as testers. After a node's crash, `EXEC` committed although the watched key had been written and deleted, and an `ONEXPIRY` caused no event.

**Cause.** `encodeState` listed by hand what extends a tombstone's deadline, and omitted both. A purged key has the zero revision, which is also what `WATCH` had read.

**Fix** (O23). `getTombstoneDeadline` is the one list, and `TestEveryStoredFieldHasRetention` fails for a field of the copy, the record or the metadata that it does not classify.
`WATCH` gives a key without a revision a new one, so no purge can bring back what it read. It also keeps the tombstone for a minute or two, so that a crash causes no false conflict.

**Not chosen.** A revision derived from the purge cutoff: format 3 has none, and a stale map could repeat one. A new revision for every load that finds nothing:
the first `Update` of each key would then conflict. `Update` is right as it is, because its draft depends only on a state, which the zero revision identifies.
A time limit on the request for an event would break its promise.

**Cost.** A `WATCH` of an absent key is a write, at most once a minute. A deleted key with a pending `ONEXPIRY` keeps its tombstone until that event or its next acquire.

**Tests.** `TestWatchedRevisionDoesNotReturnAfterPurge`, `TestPurgeCausesNoConflictSoonAfterWatch`, `TestRequestForExpiryEventOutlastsDeletion`, and the simulator's experiment *purge between a watch and its transaction*.
