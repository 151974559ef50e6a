# K700. An `Update` applied after its repeat had returned the closure's error

State: fixed

**Found by** a model, as a tester, in 10 of 10 runs. The first attempt waited at a paused home. The repeat's closure failed because of an input outside the record, and the first attempt then committed.

**Cause.** The repeat only asked whether its id had committed. That step fails like a conflict, which is not logged (O15), but the revision that the first attempt requires had not ended.

**Fix.** The owner logs the id together with the record's revision. A later commit with both ends that revision, and so conflicts. An abandoned attempt stops there, and a new call with the id runs its closure again and can commit.

**Rejected.** Refusing the id permanently would break callers that retry it after a closure's error. Ending the revision at once would make every failed closure a conflict for all other clients.

**Cost.** An `Update` with an id whose closure fails takes a write and an entry of the request log, or fails retryably if that is full. A retry with the same id on the unchanged record conflicts once, as does a `WATCH` that spans it.

**Limits.** A call that is still running when its repeat fails treats this as any conflict, and may commit. An owner of an earlier release logs nothing (K40).

**Tests.** `TestFailedRepeatOfUpdateStopsDelayedFirstAttempt`, `TestFailedUpdateCostsOnlyItsOwnIDOneConflict`, `TestFailedUpdatesStayWithinRequestLog`.
