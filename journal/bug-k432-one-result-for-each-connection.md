# K432: each Redis connection can exceed the budget by one result

State: open

- **Found by:** a model, as a limit of the fixes of K29 and K88.
- **Symptom:** 50 connections that each send `GETDEL` await up to 50 MiB, against a budget of 16 MiB. With the defaults it takes over 64 connections with large values at once.
  Results of reads are dropped at twice the budget. Those of writes are not, so their bound is `max_connections` times their largest size.
- **Cause:** a result's size is unknown until it arrives, and a connection's first call never waits for the budget.
- **Rejected:** making that call wait. It would count as `max_record_bytes`, so 256 calls that await a failed node would stop all others, as in K340. Dropping a write's result, which loses the value of a `GETDEL`.
- **Not built:** the request could carry a size that the origin has reserved, above which the owner applies nothing. The repeat would then have to keep its order in the pipeline.
- **Test:** `TestAwaitedResultsOfManyConnectionsFitBudget`, an expected failure.
