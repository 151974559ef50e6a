# A node with many peers spaces its writes

**Problem.** With 23 peers and a poll every millisecond, a dense node sent 15,000 to 21,000 packets a second, most with one or two frames. The kernel and the tunnel took a fifth of each machine.

A longer poll would delay every frame. Spacing the writes of each link delays only those behind another, and bounds the packets by the number of peers.

| 24 machines, one run each | Packets/s | Kernel time | Idle | p50 |
|---|---|---|---|---|
| Steady load | 15,400 | 21% | 53% | 13 ms |
| With 3 ms between writes | 8,300 and 8,400 | 16% and 18% | 57% and 58% | 14 and 13 ms |
| Peak | 21,500 | 24% | 35% | 23 ms |
| With 3 ms | 11,300 and 10,900 | 21% and 22% | 38% and 36% | 23 and 20 ms |

A fixed spacing would slow the reads of a quiet node, so it follows the rate of writes, and is 0 below 7,000 a second.

At first single nodes still made 25,000 writes a second for seconds. Their flushes come in bursts, so the pacer's trial of 10 ms saw the rate fall, and backed off.
The owner log has already found out whether callers are independent, so the pacer now makes no trials while the log paces. The most in the next run was 15,000.

With 48 machines, a limit of 4 ms still left 13,300 packets a second at the peak, and the probe's round trip through the tunnel rose from 5 to 13 ms. With 8 ms, on other machines, they were 10,200 and 9 ms, and the steady load's p50 was 25 ms against 22 and 25.
