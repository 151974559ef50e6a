# K1568: a dense cluster recovers slowly from a lost zone or a power cut

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** After a lost zone, half of the devices need 15 to 21 s, and 99% need 82 s, or do not finish in the run. After a [power cut](../measurements/cold-loads.md), half need 80 s, and 36 million operations stay unfinished.
- **Cause.** Inferred: mostly the timeouts of waiting calls, as in [K1470](k1470-overload-outlasts-burst.md), which take 40% of the CPU. By the code, a load also waits in three queues, and the last (B18) turns last-in-first-out after 1 s, which starves the old loads that retries keep alive.
- **Proposed fix,** untried. Let a request wait once, and finish granted work in order.
- **Test.** None. It is a target of speed. The workloads `dense-half-zone-loss` and `dense-half-power-loss` show it.
