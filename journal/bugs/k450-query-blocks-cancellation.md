# K450: a refused transaction kept a close from cancelling acquires

State: fixed

**Found** by a model, from the code.

**Cause.** After the refusal of an acquire with a request id, the connection asked whether its changes had been applied, and held its mutex meanwhile. That can take a timeout. The acquires behind it stayed in progress after the client had closed.

**Fix.** The query runs on its own goroutine, and only the replies wait for it.

**Test.** `TestCloseCancelsAcquireBehindQueryForAppliedChanges`.
