# K384. A restore dropped the sessions that were detached at the backup

State: fixed

**Found by** a model, as a tester: all 200 sessions with an idle timeout of 15 s counted as expired in a restore 20 s later, which exited with 0. The source cluster had them all after the same outage.

**Cause.** A running idle timeout is an absolute deadline, and the restore applied it before the fix of K65 could postpone it.

**Fix.** A restore writes every record with its idle timeout stopped, so that it starts again. A backup has no tokens, so this also holds for released sessions, as it already did for those whose deadline had not passed. It works for the backups of earlier releases.

**Cost.** A restore brings back records that would have expired by their idle timeout meanwhile, for one more timeout.

**Test.** `TestRestoreRestartsIdleTimeoutThatRanAtBackup`.
