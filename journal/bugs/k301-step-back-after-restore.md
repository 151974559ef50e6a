# K301. After a restore, a step back of cluster time stopped all idle timeouts for its length

State: fixed

**Found by** a model that tried to break the fix of K65, which had caused this.

**Cause.** The end of the restore was then in the future, and no idle timeout starts before it.

**Fix.** The leader lowers that time to the present whenever it is later.

**Cost.** None.

**Test.** `TestStepBackAfterRestoreDelaysNoNewIdleTimeout`.
