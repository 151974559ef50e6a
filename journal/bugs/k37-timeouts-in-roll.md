# K37: a drain causes timeouts on other nodes

State: open

- **Found by:** the benchmark, and a model as a tester.
- **Symptom:** a roll of 132 nodes had four timeouts of acquires. The [only full roll of 240](../measurements/fleet-faults.md#what-failed-in-the-roll), at 91cf2ba, left 187,344 operations unfinished.
- **Cause:** not traced for the timeouts. Three causes of the failed roll were changed, and it was not repeated.
- **Tried:** a roll of 240 on one machine saturated its cores, and was stopped. Two runs of `rolling-restart-short-24`, with 30,000 records at 3,000 operations/s on 4 cores, left no operation unfinished. Their ten drains had a p99 of at most 0.11 s on other nodes.
- **A full roll of 240** at c68ee08, ten nodes at a time, with 120,000 records and 5,000 operations/s on 32 otherwise idle cores, had no error, violation or unfinished operation in 2.4 million calls. That is a hundredth of the failed roll's load.
- **Two full rolls at the fleet's load,** a zone of 20 nodes at a time on 120 machines, left no operation unfinished and lost no handle. Both had retryable errors:

  | Run | Errors | Cause |
  |---|---|---|
  | 5a787430, drains of 3 s | 555,005 of 129 million calls | The balancer sent a zone's 500,000 devices to the 20 nodes that had just restarted. Their machines were saturated at a third of that rate, and admission timed out |
  | 4df1c2a6, drains of 20 s, every node a voter | 118,730 of 227 million | 31 of the 32 logged refusals were on machines with 1.3 to 3.2 of 4 cores stolen. Timeouts elsewhere coincided with the worst period of one of those. Two draining nodes of another were expelled as silent |

- **[A roll of 24 dense nodes](../measurements/dense-roll.md)** was aborted, since readiness and a drain waited for full copies. Those causes are fixed (K1320 to K1323).
- **Dense rolls are far worse.** A whole roll of 24 dense nodes had 7.8 million errors, and an earlier one cost a starved node 22,957 sessions. At 581ae35d, five steps had 164,644 errors, mostly on restarted nodes, to which `leastconn` sends all of a step's million devices.
- **Two likely causes were removed with [K1555](k1555-narrow-link-expels-in-loop.md):** a slow owner was expelled in a loop, and gave up its reclaims after 2 s. No roll was run for that change.
- **What remains:** the benchmark's balancer keeps a full share of devices on a machine that cannot serve them. A roll on even machines has not been run at this load.
- **Test:** none, since it needs separate machines.
