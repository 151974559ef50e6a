# K54: a forwarded write that timed out overwrote a later write of its pipeline

**Found by** a model, as a tester.

**Symptom.** A batch was delayed between the home and the owner. Its origin acquired the record and wrote. The record returned, and the batch then ran.

**Cause.** Both guards of order advance only with later forwarded batches, and the later write was local.

**Fix.** An owner refuses a batch that the home addressed to an earlier sequence of the record. A node also refuses a batch of its own that it no longer waits for, which had the same flaw without a move.

**Cost.** None.

**Tests.** `TestRaceTimedOutBatchArrivesAfterRecordHasReturned`, `TestRaceTimedOutBatchArrivesAtItsOwnOrigin`.
