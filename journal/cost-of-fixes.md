# What the fixes after 54dce99 cost in speed

Commit 4f7521d, which has about 100 fixes, against 54dce99: three alternating runs of each, on an otherwise idle guest with 32 cores of an AMD EPYC. All had 0 violations, false expulsions, lost handles and unfinished operations under steady load.

| | 54dce99 | 4f7521d |
|---|---|---|
| 50,000 operations/s: cores | 9.3, 8.5, 8.5 | 10.4, 9.7, 9.6 |
| Operations per CPU-second | 5,861, 6,435, 6,417 | 5,175, 5,556, 5,598 |
| p99, ms | 11.3, 10.7, 10.4 | 11.4, 11.2, 11.2 |
| 400,000 operations/s: cores | 23.4, 23.5, 22.9 | 25.7, 25.9, 26.2 |
| p99, ms | 20.2, 19.9, 21.1 | 41.7, 45.6, 40.9 |
| Resume after a voter's crash, s | 0.28, 0.22, 0.25 | 0.29, 0.26, 0.25 |

The fixes were not measured one by one. An earlier measurement of `ConfirmReads` alone on 54dce99 lost 16% of the operations per CPU-second, so [confirmed reads](bug-k4-stale-read-after-stopped-clocks.md) probably explain all of the 13% here.
The peak rate, `lease_reads` and `memory` durability were not measured. [Performance](../docs/performance.md#cost-of-confirmed-reads) has the commands.
