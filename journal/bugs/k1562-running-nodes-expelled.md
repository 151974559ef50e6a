# K1562: running nodes are expelled or demoted

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** [Dense rolls](../measurements/dense-roll.md) expelled running nodes, one of them 13 times. A [run of 1,000 nodes](../measurements/fleets-fifth-release.md) expelled all eight of one machine, and [a later one](../measurements/dense-fleet-sixth-release.md#1000-nodes) had 19 false expulsions beside a machine that lost 68% of its time. A burst of TLS handshakes expelled its node in 4 of 4 runs, and in none with v0.4.0 ([K887](k887-burst-of-handshakes-expels-node.md)). A voter's replacement once stayed `late` for 127 s (D6).
- **Cause.** Not traced. All cases had starved processors.
- **Test.** None. It needs starved machines: the workloads `dense-half-roll` and `growth-crashes-1000` showed it. The test clusters hide it, since `roamkvtest` and the fault suite's pinned layouts neither expel nor demote a running node.
