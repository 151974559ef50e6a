# A slow member must not hold the logs of others

## Problem

In [the dense fleet's crash](../measurements/dense-fleet-sixth-release.md), two nodes with a third of their cores idle had a p99 of 10 s. Both appended their logs to a machine that lost 28% of its time, and which stayed undemoted for 12 s.
A second run sampled the sockets. A saturated node had 2.5 and 4.6 MB unread from its two partners, and almost nothing from the other 45 members. Its observers measured 0.1 to 0.4 s, while its partners waited for seconds.
Five members had round trips of 0.3 to 2 s for 15 s, and kept their logs: the cluster counted as overloaded, and D10 and D11 postponed their demotions.

## Changes

1. **A pass of the poller reads all that each socket holds.** It read up to half as many buffers as there were ready sockets. With four pollers that was 384 KiB, and a saturated node makes a few passes a second, while a dense log needs 16 MB/s.
   Now all peers wait equally long, so a ping measures what the partners see.
2. **D13 moves the logs of a slow member without demoting it.** The delays of D10 exist because a demotion loads a substitute, which receives 165 MB/s at the peak. A log needs no copy.

## Result

48 machines of 8 cores ran `dense-fleet-crash` without its offline devices and final reads, for 28 s. On four of them, a real-time process took 40% of each core in slices of 1 to 7 ms. One run each, on the same machines, with switches in one build.

| Nodes for each voter | Both changes | 99% write again, s | All, s | The others' p99 after the crash, s | At the rest of the peak, s |
|---|---|---|---|---|---|
| 2 | No | 8.5 | 14.8 | 10.1 | 9.9 |
| 2 | Yes | 3.2 | 5.9 | 2.8 | 0.53 |
| 1 | No | 4.9 | 8.7 | 6.4 | 2.4 |
| 1 | Yes | 2.5 | 3.2 | 1.6 | 0.27 |

Without those processes, and with two nodes for each voter, the changes took the first two times from 4.4 and 7.9 s to 3.4 and 4.4 s, and the first p99 from 3.6 to 3.0 s. The last figure was worse, 0.87 against 0.34 s; that run was the first on its machines.
The two changes were not measured apart. Up to seven members held no log, and no holder had more than six.

## Rejected, and wrong guesses

- **That the tunnel lost packets of the busiest connections.** A machine retransmitted 5 to 15 segments a second, and the bytes waited at the receiver.
- **The owner's own evidence,** from the acknowledgements of each holder. It needs a new field, and an owner with two slow partners has nothing to compare. The leader has the round trips already.
- **A limit on the appends in flight.** With whole turns for sockets, the queue that it would bound is one pass long.
- **Logs only on nodes that are no voters.** It balances the load, but breaks the groups of three, which share packets and syncs at a light load.
