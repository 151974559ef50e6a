# Confirming every read

A hypervisor can stop both of a guest's clocks during a pause. The node's lease then looks valid after its expulsion, and in the simulator a fenced handle read 1 after 2 was acknowledged
(`TestPauseWithStoppedClocksGivesNoStaleRead`). No rule about leases can prevent this, because the node has no evidence of the pause until a message arrives.

`ConfirmReads` makes every read through a node ask a write quorum, and `ROAM.CONFIRMED` does so for one command. Reporting "no lease" to the ownership layer would have been one line,
but writes and conditional acquires also consult the lease, and would have waited for confirmations that they do not need.

| `redis-benchmark -c 1 -n 2000 get KEY`, 3 nodes on loopback, three alternating runs | Median | Reads/s |
|---|---|---|
| Default | 0.06–0.09 ms | 11,400–14,200 |
| `--confirm-reads` | 0.19–0.21 ms | 3,500–4,500 |

It was off by default until 54dce99: between zones the round trip is far longer, and reads from local memory are the purpose of the store.
That allowed a stale answer under default settings, so [confirming is now the default](../bugs/k4-stale-read-after-stopped-clocks.md), and `LeaseReads` the option.
