# A roll of 24 dense nodes

`dense-half-roll` ran once on 24 machines: 12 million records, 500,000 operations a second, and two nodes that drain every 40 s and restart 15 s later.
It was aborted at 235 s, because a drain had timed out after 70 s. Its 218 million calls had no violation, 18.6 million errors and 5.7 million unfinished operations.
The median machine lost 6% to 29% of its time to the hypervisor, node 9 about 60% throughout, and node 21 as much from 84 s on.

## Readiness and drains

The nodes rejoined within 5 s of their restarts, but those of the first three pairs were all ready only after 202, 162 and 136 s, and the later pairs never.

| Time | What the counters and logs show |
|---|---|
| 15 to 23 s | Node 1, a voter, left and rejoined 7.4 s later. Its reservation had ended, and it did not get its slots back ([K1320](../bugs/k1320-late-restart-waits-for-full-copy.md)) |
| 20 to 50 s | Three nodes copied its partitions. One of them drained before it had finished, as did the other two after the next interval |
| From 56 s | Node 9 was expelled again and again, and the copies yielded to takeovers ([K1321](../bugs/k1321-drain-waits-for-yielding-copy.md)) |
| 93 to 165 s | Node 2 fetched 3,000 records a second for 60 s, and the remainder at about 60,000 |
| 136 to 220 s | Node 4 did the same. The first two pairs were ready when it had finished |
| 165 to 235 s | Node 8 drained, and its substitute fetched 3,000 records a second until the timeout |

The run has no maps, so the sets that named each node are inferred from the counters of writes and copies.
The first guess was the leader's pacing (D8, D9). But a set with a restarted or draining member is never paced, and the copies had been started: single voters had up to 1,408 in their queues.
[K1322](../bugs/k1322-readiness-waits-for-other-substitute.md) is a third way in which a restarted node waited for a full copy.

## Expulsions and lost handles

The leaders logged 17 expulsions, of nodes 9, 21 and 11. Ten had the reason `slow` (D7), on machines that lost over half of their time.
Seven were `silent`. In six the node had stopped renewing its lease, because its data path had made no progress for 10 s. The seventh was of node 21, while its machine lost 73%.
The report counts one as false, and does not say which.

All 22,957 lost handles were on node 9. It served no incarnation from 90 to 140 s, longer than the grace period of 45 s, and drained from 165 s on with its other handles still unverified.
The manual allows these expulsions and losses. But two installations of maps took 50 s of that absence, which is [K1323](../bugs/k1323-overloaded-node-ends-incarnation-slowly.md).

## The run after the fixes

With K1320 to K1322 fixed, the same workload ran again on other machines, and **all 24 nodes rolled**. It still misses the target of no error but fencing.

| | First run | After the fixes |
|---|---|---|
| Pairs that restarted and became ready | 3 of 12 | 12 of 12 |
| From the restart until ready | 136 to 202 s | 4 to 62 s, with a median of 18 s |
| Lost handles | 22,957 | 0 |
| Violations; false expulsions | 0; 1 | 0; 2 |
| Calls; errors other than fencing | 218 million; 18.6 million | 412 million; 26.7 million |
| Unfinished operations | 5.7 million | 3.0 million |

In each of the first five drains, 99% of the devices had resumed after 10.0 to 10.3 s, of which 10 s are the spread of their reconnects.
The machine of node 8 lost 46% to 67% of its time to the hypervisor from 110 to 440 s. The node was expelled 13 times, and in each of the last seven drains the slowest takeover was on it.
The workload kept sending it its share of the devices, as a load balancer without health checks would. Node 20, whose machine lost over 40% from 275 s on, was expelled twice.

## The run after K1323 and K1480

At a51ad1cb, on machines that hashed from 4,199 to 13,156 MB/s, all 24 nodes rolled with 0 violations in 388 million calls and 0 lost handles. It had 7.8 million errors, 2.5 million unfinished operations and one false expulsion.
A restarted pair was ready after 0.4 to 85 s, with a median of 17 s. In the last eight drains, 99% of the devices had resumed after 10.0 to 11.5 s, except once after 20 s.
Node 8, whose machine lost 63% in the first 160 s, was expelled 13 times: eleven as `slow`, and twice as `silent`. Its longest installation of such a map took 5.8 s, against 31 s in the first run.
