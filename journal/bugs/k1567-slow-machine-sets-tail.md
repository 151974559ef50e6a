# K1567: one slow machine sets the whole cluster's tail

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** Among 24 dense machines, one lost 65% of its time to the hypervisor and held the hot keys. The run ended with 2.6 million unfinished operations and 15 million errors. Calls by key on other nodes had a p99 of 18.5 s.
- **Cause.** Every rebuild of a directory waits for the [slowest member](../design/slow-machines.md), which this one was in 219 of 356, although that [adds little](../design/slowest-report.md). It also kept its devices and got new ones, since the benchmark's balancer ignores the probe.
- **Now.** A slow member soon loses [its logs](../design/slow-holders.md) and [its homes](../design/slow-homes.md), and [narrows nobody's windows](../design/saturated-node.md). Its own devices, and the calls for its records, still wait. [With the real probe](../measurements/dense-fleet-sixth-release.md#with-the-real-probe), two machines that lost over 60% left 292,009 operations unfinished, and no run has shown that the probe helps. The run with hot keys was not repeated.
- **Test.** None. It is a target of speed. The workloads `dense-fleet-crash-probed`, `dense-slow-6`, `slow-owner-6` and `uneven-9` show it.
