# K432: each Redis connection can exceed the budget by one result

State: fixed

- **Found by:** a model, as a limit of the fixes of K29 and K88.
- **Symptom:** 50 connections that each send `GETDEL` await up to 50 MiB, against a budget of 16 MiB. With the defaults it takes over 64 connections with large values at once.
  Results of reads are dropped at twice the budget. Those of writes are not, so their bound is `max_connections` times their largest size.
- **Cause:** a result's size is unknown until it arrives, and a connection's first call never waits for the budget.
- **Rejected:** making that call wait. It would count as `max_record_bytes`, so 256 calls that await a failed node would stop all others, as in K340. Dropping a write's result, which loses the value of a `GETDEL`.
- **Tried:** refusing such writes with `TRYAGAIN` before they start, once replies take thrice the budget. With a budget of 16 MiB, 700 slow readers of 1 MB each raised the node's memory by 422 MiB with that rule and 371 MiB without it, and faster readers by 161 and 139 MiB.
  It refused at most one command, probably because stalled readers are disconnected first, and it cannot stop results that are already awaited. It was removed.
- **Tried:** a request id for each such write, so that its result could be dropped and fetched again. With ids from the client, only 4 of 20 `GETSET`s of 1 MB on one key succeeded, since a record keeps 4 MiB of results.
- **Fix:** B17. Once such writes have reserved half of the budget, further ones carry a limit of 16 KiB, above which the owner applies nothing and returns the size. The connection reserves that, and repeats the call.
  It runs no later command meanwhile, which keeps the order. Format 5 cannot forward the limit, so there it bounds only the results of local records.
- **Cost:** a second round trip for a large result under contention.
- **Tests:** `TestAwaitedResultsOfManyConnectionsFitBudget`, `TestLargeResultsOfWritesArriveOnceAndInOrder` and `TestCallsForFailedNodeHoldUpNoLargeResult`.
