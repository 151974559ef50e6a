# K520. With `memory` durability, a write that was logged late could commit with one synced copy

State: fixed

**Found by** a model that reviewed the fix of K483, which caused it. It showed in tests of the replication client, and was not tried on real processes. It was never released.

**Cause.** A direct write that becomes a flush needs syncs, but kept the acknowledgements that it had got without one. A crash of that voter and the loss of the other's disk could then lose the write. With two such acknowledgements, the flush never ended.

**Fix.** Those acknowledgements are discarded, so the next retransmission asks their voters again.

**Cost.** None.

**Tests.** `TestRequireSyncDiscardsUnsyncedAcknowledgements`, `TestRequireSyncCompletesWithoutThirdVoter`. `TestLoggedDirectWriteIsRetransmittedWithNeedsSync` shows that the owner's call is needed: if the writes are lost while no map shows a failure, the client asks for no sync by itself.
