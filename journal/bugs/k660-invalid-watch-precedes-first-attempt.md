# K660: after another user's invalid WATCH, a repeat got nil, and the first attempt then applied

State: fixed

**Found** by a model, as a tester of the fix of [K632](k632-conflict-precedes-first-attempt.md). An earlier user of a pooled connection had sent `WATCH a b`. It showed in 20 of 20 transactions.

**Cause.** That fix assumed that every earlier attempt had sent the invalid `WATCH` too.

**Fix.** After any failed `WATCH`, an `EXEC` whose request id has no reply yet gets `TRYAGAIN` (O15). That also covers a repeat without a `WATCH` of its own.

**Cost.** Such an `EXEC` gets an error in place of nil.

**Test.** `TestRepeatAfterInvalidWatchIsNoConflictWhileFirstAttemptCanApply`.
