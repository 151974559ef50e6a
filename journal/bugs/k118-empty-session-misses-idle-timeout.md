# K118: a session without contents missed its idle timeout

State: fixed

**Found** by models, as testers. The will of a detached, empty session came at the end of its grace period, if its owner had crashed or its idle timeout exceeded 75 s.

**Cause.** Voters ignore a tombstone's deadline, which is that of its purge, and the header's holder had only the grace deadline.

**Fix.** Each write of a detached token without contents puts the earlier of the two times there (H12).

**Tests.** `TestHeaderOfEmptySessionShowsIdleExpiry`. `TestTokenOfEmptyRecordWithIdleTimeoutEndsAtFirstHint` now hints when the header says so, 43 s sooner.
