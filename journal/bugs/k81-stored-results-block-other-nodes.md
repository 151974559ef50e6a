# K81: one node's stored results locked other nodes out of a record

**Found by** models, as testers.

**Symptom.** After one forwarded write with 1 MiB of results, writes from all other nodes failed for 10 s.

**Cause.** `executeBatch` refused a batch while the stored results of other origins exceeded their limit.

**Fix.** It discards the largest of those results instead. The batch ids stay, so nothing runs twice. Older releases also take a discarded result for an unknown outcome.
Dropping whole batches would raise the floor (O19), and so disturb every other origin.

**Cost.** If the answer with such results is lost, the retry has an unknown outcome. A request id still gets its results.

**Tests.** `TestStoredResultsDoNotBlockOtherOrigins`, `TestRetryOfBatchWithDiscardedResultsRunsNothing`.
