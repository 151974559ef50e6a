# K473: go-redis resent a pipeline that waited outside its budget

State: fixed

**Found** by a model, as a tester of the fix of K365. A pipeline with a refused `ROAM.ONCE` acquire of a blocked key incremented a counter four times.

**Cause.** Only submitted requests and scans had the pipeline's budget. The query for applied changes did not, nor did `TIME`, a local read of an expiry, `ROAM.LEASE`, `ROAM.NODES` or the wait for a scan slot.
`CLIENT SETINFO` also restarted the budget, and a new library name removed it.

**Fix.** These waits take their deadline from the budget. A connection that has named go-redis keeps its budget.

**Limit.** `ROAM.NODES` can exceed its deadline by the 0.5 s of its query to the members.

**Tests.** `TestWaitsOfGoRedisPipelineShareOneBudget`, `TestTimeoutsOfGoRedisPipelineEndBeforeItsReadTimeout`.
