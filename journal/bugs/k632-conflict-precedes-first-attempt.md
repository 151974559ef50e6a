# K632: a transaction applied after its repeat had got nil

State: fixed

**Found** by a model, as a tester's lead. The repeat's `WATCH` got `TRYAGAIN`, and its `EXEC` nil. The delayed first attempt then applied, although repeats must have one result.

**Cause.** A conflict is not logged (O15). After a real one, the first attempt's revision has ended too, but a failed `WATCH` proves nothing about it.

**Fix.** Such an `EXEC` gets `TRYAGAIN`, unless its id already has a reply. It still gets nil without a request id. The exception for an invalid `WATCH` was [K660](k660-invalid-watch-precedes-first-attempt.md).

**Rejected.** A logged refusal, as for [K550](k550-refused-repeat-precedes-first-attempt.md), would also refuse the next pass of the client's `WATCH` loop, which keeps its id.

**Cost.** A client that sends `EXEC` with an id despite that `TRYAGAIN` gets an error in place of nil.

**Limit.** Nil settles only attempts that sent the same `WATCH`.

**Test.** `TestRepeatAfterUnavailableWatchIsNoConflictWhileFirstAttemptCanApply`.
