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

The fixes were not measured one by one. An earlier measurement of `ConfirmReads` alone on 54dce99 lost 16% of the operations per CPU-second, so [confirmed reads](../bugs/k4-stale-read-after-stopped-clocks.md) probably explain all of the 13% here.
The peak rate, `lease_reads` and `memory` durability were not measured.

## The later fixes

Two more series on such a guest, whose host was busy. An asterisk marks a run in which the hypervisor withheld over one core.

| | 54dce99 | c9cf3d0, about 230 fixes |
|---|---|---|
| 50,000 operations/s: cores | 9.3, 8.7, 9.8 | 11.7*, 11.0, 10.2* |
| p99, ms | 11.1, 11.0, 11.6 | 44.6*, 11.9, 121.6* |
| 400,000 operations/s: cores | 25.0, 24.2, 22.6* | 25.8, 26.4, 26.3 |
| p99, ms | 28, 25, 177* | 195, 124, 203 |
| 50,000 operations/s through the Redis protocol: cores | 14.1, 14.1, 14.5 | 16.1, 15.4, 14.4 |
| p99, ms | 16.1, 16.3, 16.6 | 22.3, 21.9, 21.5 |
| Resume after a voter's crash, s | 0.35, 0.28, 0.28 | 0.31, 0.73*, 0.33 |

The second series compares the last 80 or so fixes with the commit before them. It shows no cost, and no run had a violation or a false expulsion.

| | 0b7dd65 | 10bc424 |
|---|---|---|
| 50,000 operations/s: cores | 11.6, 11.6, 10.5, 10.8 | 11.8, 10.4, 10.8, 11.2 |
| p99, ms | 16.6, 12.1, 11.7, 11.7 | 12.3, 11.6, 11.4, 11.9 |
| 400,000 operations/s: p99, ms | 4,899, 88, 110, 62 | 73, 66, 48, 50 |
| Redis protocol: cores | 15.6, 16.0, 15.3, 14.5 | 16.2, 14.7, 15.8, 14.9 |
| Resume after a voter's crash, s | 0.32, 0.29, 0.28, 0.30 | 0.30, 0.28, 0.26, 0.26 |

With confirmed reads, 400,000 operations/s is near this guest's limit, so its p99 varies from 41 to 203 ms between series, and one run collapsed.

## All tables

`scripts/bench-figures` without its Valkey workloads, in three alternating runs of each commit on such a guest. c68ee08 has about 270 fixes, and the 20 or so that followed were not measured.
The samples are in [samples-54dce99.txt](reports/samples-54dce99.txt) and [samples-c68ee08.txt](reports/samples-c68ee08.txt), and [performance](../../docs/performance.md) has the commands.

| Median (range) | 54dce99 | c68ee08 |
|---|---|---|
| 50,000 operations/s: cores | 8.7 (8.1 to 9.5) | 10.8 (9.9 to 11.1) |
| A write's latency, p99, ms | 10.7 (10.5 to 11.6) | 11.7 (10.9 to 12.6) |
| Peak operations per second | 500,000 (400,000 to 500,000) | 400,000 (250,000 to 400,000) |
| Peak takeovers per second | 120,000 (80,000 to 120,000) | 100,000 |
| Resume after a voter's crash, s | 0.28 (0.27 to 0.59) | 0.28 (0.25 to 0.29) |
| After a zone's loss, s | 2.3 (2.0 to 3.3) | 2.3 (2.3 to 2.5) |
| Completed per second in a burst on 6 cores | 227,000 (223,000 to 227,000) | 119,000 (62,500 to 119,000) |
| Thousand `GET` per second, 64 in a pipeline | 898 (828 to 960) | 62 (46 to 69) |
| 240 nodes on nearly saturated cores: a write's p99, ms | 923 (596 to 1,750) | 2,820 (2,770 to 2,870) |
| Their resume after a voter's crash, s | 2.8 (2.3 to 3.4) | 6.6 (6.2 to 6.9) |

Confirmed reads probably cause most of this, but c68ee08 was not measured with `lease_reads`.
The hypervisor withheld up to 19 cores during c68ee08's third run of the last four rows, and up to 8 during 54dce99's first run of the others. In that third run, 240 nodes did not finish within their 2 minutes.
No finished run had a violation, a false expulsion, a lost handle or an unfinished operation.
