# K1569: large fleets miss their targets in bursts and after a lost rack

State: open

- **Found by** models, in measurements of 581ae35d.
- **Symptom.** In a fourfold burst at 240 nodes, the others' p99 is 4 to 5 s, and all devices resume 2.7 to 8.5 s after a crash. Among 1,000, 20 lost nodes take 16 s, and an earlier run collapsed with 926,000 unfinished operations. See the [runs](../measurements/fleets-fifth-release.md).
- **Cause.** Not traced. The machines differed from those of v0.3.0's run.
- **Test.** None. It is a target of speed. The workloads `fleet-events`, `fleet-burst-crash` and `growth-crashes-1000` show it.
