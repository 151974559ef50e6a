# K541. `Update` never committed while its node read over 1 MiB of the record at once

State: fixed

**Found by** a model, as a tester: 48 goroutines read a record of 100 KB that another node wrote, and every update timed out. The fix of K215 caused it. It was never released.

**Cause.** The owner answered a batch of reads in part. The origin put the rest back in front of the turn's end, and sent them as an ordinary batch, which the owner held until the turn had expired.

**Fix.** The end of a turn stays in front of reads that return to the queue.

**Cost.** None.

**Test.** `TestEndOfTurnPrecedesReadsThatItsAnswerHasOmitted`.
