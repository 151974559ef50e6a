# Measurements on one machine

This entry compares [the second release's figures](second-release-figures.md) with their targets, and keeps further runs.

## Overload

| Target | Result | |
|---|---|---|
| Nothing unfinished and nobody expelled, from 1x to 10x | 162 of 162 runs | Met |
| Goodput of 90% of the peak, or 75% with deadlines of 250 ms | Below | Met at 1x, and mostly missed at 10x ([why](../design/back-pressure.md#what-remains)) |
| Latency is normal within 1 s of the earliest possible drain | Within 1 s of the actual drain in 153 runs. With 250 ms that drain was up to 18 s late | Missed with short deadlines |
| `burst-12` drains in half of Valkey's time | 0.34x | Met |
| Slow CPU, link, disk: 3 s | 2, 2, 2; 2, 2, never; 1, 0, 0 | Met, except in a run beside the test suite |

After one burst, p99 stayed at 10 to 15 ms for the remaining 14 s, against 4 ms before it. The cause is not known.
The second slow link's report says 11 s, because p99 reached 20 ms in the second after the link recovered. The last two slow disks had disturbed baselines.
Commit 96854f3 gave 2, 2 and 2 s for the CPU, and 2, 11 and 11 s for the link. 11 s means that the second after the link's recovery was late; the seconds before it were not kept.

The whole sweep, with goodput during the burst as a percentage of the peak. An earlier sweep ran six clusters on one disk, which made each peak depend on the others.

| Kind | Store | Callers | Peak, thousands/s | 1x | 3x | 10x | Drained after 10x, s |
|---|---|---|---|---|---|---|---|
| takeovers | roamkv | default | 73 | 100, 100, 100 | 100, 99, 93 | 54, 64, 84 | 20, 20, 20 |
| takeovers | roamkv | device-1s-backoff | 26 | 99, 99, 96 | 65, 88, 122 | 47, 59, 58 | 24, 22, 24 |
| takeovers | roamkv | device-1s-immediate | 21 | 99, 99, 100 | 153, 160, 140 | 63, 54, 62 | 20, 22, 20 |
| takeovers | roamkv | device-250ms-backoff | 35 | 99, 99, 95 | 54, 69, 82 | 28, 29, 30 | 32, 31, 32 |
| takeovers | roamkv | device-250ms-immediate | 29 | 99, 99, 100 | 40, 90, 85 | 19, 33, 50 | 35, 32, 30 |
| takeovers | roamkv | device-none-backoff | 34 | 99, 99, 99 | 50, 127, 88 | 36, 63, 77 | 29, 18, 16 |
| takeovers | roamkv | device-none-immediate | 30 | 99, 99, 100 | 46, 97, 102 | 41, 45, 63 | 30, 31, 27 |
| takeovers | roamkv-resp | default | 21 | 98, 98, 99 | 125, 110, 119 | 62, 69, 63 | 17, 17, 21 |
| takeovers | roamkv-resp | device-250ms-immediate | 27 | 96, 93, 99 | 64, 44, 46 | 54, 17, 19 | 19, 38, 24 |
| takeovers | valkey | default | 21 | Not run | 84 | 87, 123, 117 | 15, 11, 10 |
| writes | roamkv | default | 64 | 99, 100, 98 | 77, 80, 96 | 112, 118, 124 | 13, 9, 10 |
| writes | roamkv | device-1s-backoff | 32 | 100, 100, 101 | 229, 266, 263 | 130, 196, 211 | 8, 8, 7 |
| writes | roamkv | device-1s-immediate | 79 | 99, 99, 99 | 87, 83, 85 | 69, 52, 51 | 21, 20, 22 |
| writes | roamkv | device-250ms-backoff | 79 | 99, 99, 99 | 51, 53, 56 | 49, 39, 44 | 26, 27, 26 |
| writes | roamkv | device-250ms-immediate | 46 | 100, 100, 100 | 124, 81, 88 | 64, 53, 89 | 17, 17, 15 |
| writes | roamkv | device-none-backoff | 64 | 100, 100, 100 | 88, 86, 87 | 78, 69, 79 | 19, 18, 19 |
| writes | roamkv | device-none-immediate | 32 | 100, 100, 101 | 265, 219, 247 | 71, 176, 173 | 14, 9, 8 |
| writes | roamkv-resp | default | 49 | 100, 100, 100 | 145, 124, 140 | 78, 98, 97 | 17, 15, 13 |
| writes | roamkv-resp | device-250ms-immediate | 49 | 99, 100, 100 | 154, 133, 140 | 111, 114, 117 | 11, 11, 11 |
| writes | valkey | default | 38 | 100, 84, 100 | 178, 121, 131 | 100, 111, 107 | 17, 15, 12 |

## The write path

[many-processors.md](many-processors.md) has the options that were tried. The rooflines are estimates from the measured costs of this guest.

| Target | Median | Roofline | |
|---|---|---|---|
| Write p50 2.5 ms, p99 5 ms, a sixth of Valkey's | 2.3, 4.5, 0.15x | p50 1.7: no pacing, on a disk that all voters share | Met in two of three runs, and in six of fifteen with the series below |
| One caller, 0.7 and 1.5 ms | 0.46, 0.91; Redis protocol 0.61, 1.26 | About 0.4: one sync and four wake-ups | Met |
| 1.2x Valkey's operations per CPU-second at the fleet's load | 1.07x; 0.96x in an earlier series | About 1.25x, if only the generator woke threads | Missed: it would take a p50 of about 5 ms |
| 2x at saturation | 2.6x | Cache misses; no function has over 4% | Met |
| 3x Valkey's peak at a p99 of 100 ms | 3.3x; takeovers 3.0x | 32 cores at 44 µs: 730,000/s, against 290,000 | Met at the rates tried. The steps allow 2.5x to 4x, and 2.4x to 3.8x |
| Three nodes, 8 processors against 1: 4x | 2.5x | 3.4x, [with the owner's mutex or with shards](../design/locking.md#scaling-with-processors) | Missed |
| 50 nodes on one record, p99 10 ms | 7.4 | About 6: two batches of two commits each, and the generator's tick | Met; 57e5915 has 17.8, 17.4, 15.4 |

Alternating with the baseline, 91cf2ba had a p50 of 2.8, 2.8 and 2.4 ms and a p99 of 5.7, 5.3 and 4.7 ms, on 11.5, 11.8 and 11.4 cores. At 500,000 operations/s its write p99 was 108, 63 and 49 ms.
Commit c193f5d gave:

| | roamkv | Valkey | The first release, 57e5915 |
|---|---|---|---|
| A write's service time, p50 ms | 2.9, 2.3, 2.4 | 21, 17, 17 | 5.8, 5.7, 5.8 |
| The same, p99 | 5.5, 4.5, 4.5 | 40, 31, 31 | 14.5, 14.3, 14.4 |
| A write from its scheduled time, p99 ms | 6.5, 5.6, 5.6 | 41, 31, 32 | 15.4, 15.2, 15.3 |
| A takeover, likewise | 9.3, 8.3, 8.2 | 42, 32, 32 | 12.8, 12.6, 12.7 |
| Cores of the whole machine, with kernel threads | 11.9, 10.9, 11.2 | 10.8, 10.7, 11.1 | 10.2, 10.1, 9.4 |

Two earlier series at the fleet's load are worse than the one in the manual. The runs marked \* lost about 15 cores to the host, which makes their CPU figures meaningless.

| | Write p50, ms | p99 | Cores |
|---|---|---|---|
| 22a3909 | 3.0, 2.3, 3.2 | 6.4, 4.4, 6.4 | 12.3, 11.1, 12.2 |
| 57e5915, alternating with it | 5.8, 5.6, 5.8 | 14.5, 14.2, 14.6 | 10.2, 9.6, 10.5 |
| Valkey, likewise | 21, 16, 16 | 35, 28, 29 | 11.5, 10.9, 11.3 |
| c193f5d | 2.9, 12\*, 9.0\* | 5.5, 38\*, 24\* | 11.9 |
| 87238d7, before the fixed period and the blocking sync | 2.8, 2.9, 11\* | 7.4, 7.5, 29\* | 13.6, 13.7 |
| Valkey | 16, 16, 1,661\* | 31, 29, 3,406\* | 11.3, 11.2 |

In that second series, 400,000 operations/s had a p99 of 73, 1,762\* and 940\* ms, and 500,000 of 289, 1,695\* and 1,770\*. Valkey at 150,000 had 104, 94 and 2,785\*.
On an earlier guest, Valkey passed 200,000 once, with 92 ms.

Valkey has no fair figure for one sequential caller. The benchmark's `WAITAOF` took 0.7 s each, probably because an idle replica reports its sync only once a second.

### A busy host

In a busy host, a node adds more CPU than Valkey's clients and servers do. With `host_messages_per_s=5000 records=24000`, each process also serves 256 connections of its own:

| | No operations | roamkv | Valkey |
|---|---|---|---|
| Cores of the whole machine | 13.4\*, 13.9, 14.5 | 15.3\*, 24.4, 23.1\* | 16.1\*, 21.1, 20.0\* |
| A write's service time, p99 ms | | 24\*, 6.1, 7.5\* | 70\*, 29, 48\* |

## Faults

On 91cf2ba the medians meet every target below except others' p99, which is 4x the steady one. Only one run of the zone missed.
The rest of this section is of commit 0761ec0, one event in each run, alternating between 8 processors a node and 1. [resume-trace.md](resume-trace.md) has the causes of the misses.
The guest waited for up to 0.6 of its host's cores during the single faults, and for about 2 in two of the zone's runs. The last, with 1 processor, has no figure of its own.

| Target | Median with 8 | Runs that met it | Median with 1 | Runs that met it |
|---|---|---|---|---|
| Resume after a voter's crash, 0.25 s | 0.22 | 3 | 0.25 | 2 |
| The leader's, 0.3 s | 0.21 | 3 | 0.25 | 3 |
| One idle device, 0.05 s; the leader's, 0.1 s | 0.013; 0.019 | 3 | 0.016; 0.016 | 3 |
| A voter's freeze, 0.6 s | 0.52 | 2 | 0.55 | 2 |
| A zone, 1.5 s | 1.66 | 0 | 2.32 | 0 |
| Longest stall in a drain, 0.25 s | 0.245 | 2 | 0.26 | 0 |
| Others' p99 in a voter's crash, twice the steady one | 5x | 0 | 8x | 0 |

| Event | Devices | All write again, s | Others' p99, ms | With `--gomaxprocs=1`, s | Others' p99, ms |
|---|---|---|---|---|---|
| A voter is killed | 25,000 | 0.24, 0.19, 0.22 | 48, 28, 33 | 0.25, 0.20, 0.29 | 59, 50, 85 |
| The leader is killed | 25,000 | 0.21, 0.20, 0.24 | 29, 30, 25 | 0.27, 0.22, 0.25 | 64, 49, 65 |
| A voter freezes | 25,000 | 0.52, 0.51, 0.63 | 52, 50, 62 | 0.61, 0.53, 0.55 | 76, 78, 72 |
| A voter drains | 25,000 | 0.28, 0.30, 0.26 | 36, 36, 31 | 0.30, 0.28, 0.32 | 62, 91, 52 |
| The longest stall in that drain | | 0.25, 0.26, 0.23 | | 0.26, 0.26, 0.31 | |
| A zone of 8 is killed | 200,000 | 2.20, 1.59, 1.66 | 1,577, 1,036, 1,141 | 2.32, 2.26, 2.58 | 1,653, 1,611, 1,879 |
| A voter of an idle cluster is killed | 1 | 0.019, 0.013, 0.003 | | 0.015, 0.020, 0.016 | |
| Its leader | 1 | 0.014, 0.019, 0.021 | | 0.015, 0.023, 0.016 | |

`stalls-12` ran with seeds 1 to 3 and `--gomaxprocs=2`, on 9 shared cores and a memory file system, at three commits shortly before that one.

### 240 processes on one machine

`fleet.json` at a tenth of its records and load, with one crash, fills the 32 cores. This build needs a fifth more CPU there than the first release, and falls behind. Alternating runs:

| | Operations per CPU-second | Write p99, ms | Resume, s |
|---|---|---|---|
| 57e5915 | 2,548; 2,641; 2,822 | 1,359; 48; 1,493 | 1.0, 1.2, 5.5 |
| 41ebf55, whose first run was stopped after 75 s | 2,154; 2,119 | 3,624; 3,523 | 7.6, 6.9 |

## Commands

```sh
KILL='"action":"kill","restart_after_s":1'
for EVENT in $KILL',"role":"voter"' $KILL',"role":"leader"' '"action":"pause","role":"voter","duration_s":2' '"action":"drain","role":"voter","restart_after_s":1'; do
  scripts/bench-variant ./roamkv workloads/crash-24.json --gomaxprocs=8 reconnect_spread_s=0.05 duration_s=5 'events=[{"at_s":3,'$EVENT'}]'
done
scripts/bench-variant ./roamkv workloads/crash-24.json --gomaxprocs=8 reconnect_spread_s=0.05 duration_s=7.1 \
  'events=[{"at_s":3,"action":"kill","nodes":[8,9,10,11,12,13,14,15],"restart_after_s":4}]'
scripts/bench-variant ./roamkv workloads/stalls-12.json --gomaxprocs=2
scripts/bench-variant ./roamkv workloads/crash-24.json --gomaxprocs=8 reconnect_spread_s=0 records=24 ops_per_s=0 moves_per_s=0 churn_per_s=0 duration_s=8 \
  'events=[{"at_s":2,'$KILL',"role":"voter"}, {"at_s":7,'$KILL',"role":"leader"}]'
scripts/bench-variant ./roamkv workloads/storm-overload-24.json --gomaxprocs=8 duration_s=11
scripts/bench-variant ./roamkv workloads/burst-12.json --gomaxprocs=8 'events=[]' nodes=3 nodes_per_zone=1 records=1000 duration_s=3 ops_per_s=200 moves_per_s=0 write_fraction=1
```

## The first release, 57e5915

Its benchmark counted superseded takeovers as completed, and its p99 covers local reads too.

Figures for one machine. [Scaling](../../docs/scaling.md) has those for 240 and 1,000 nodes on separate machines.

The machine is an otherwise idle 32-core AMD EPYC guest with one virtual disk, on which a thread wake-up costs about 60 µs of CPU. All processes
share it, over loopback with TLS. Each of 24 nodes has `GOMAXPROCS=1`; idle processors raise the CPU cost. CPU includes the load
generators and the peers' servers. Latency runs from the scheduled time. The peers are Valkey 9.1 and etcd 3.7.4, [set up to do the same job](../../docs/benchmark.md#peers).
Where three figures are listed, the stores ran alternately; the others are single runs. The host's other tenants cause the outliers.

### The fleet's load per node

24 nodes, 50,000 operations/s, half of them writes, and 2,000 takeovers/s.

```sh
scripts/bench-variant ./roamkv workloads/steady-24.json records=240000 duration_s=7 [--durability=memory] [--target=valkey]
```

| Durability | Store | Operations per CPU-second | Cores of the whole machine | p99 ms |
|---|---|---|---|---|
| `disk` | **roamkv** | 9,910, 10,325, 10,156 | 6.1, 5.8, 6.0 | 14.7, 14.3, 14.5 |
| | with `--target-option=nodes-per-voter=4` | 11,671, 12,374, 11,423 | 4.9, 4.6, 5.1 | 14.9, 14.7, 15.1 |
| | Valkey | 6,694, 6,804, 6,722 | 8.2, 8.1, 8.2 | 35.1, 31.3, 29.9 |
| | roamkv at the `baseline` tag | 3,522, 3,575, 3,602 | 15.5, 15.6, 15.1 | 76.5, 65.5, 72.9 |
| `memory` | **roamkv** | 9,003, 9,206, 9,054 | 5.8, 5.7, 5.8 | 4.6, 4.5, 4.6 |
| | with `--target-option=nodes-per-voter=4` | 10,396, 10,200, 10,159 | 5.1, 5.2, 5.2 | 4.9, 5.0, 4.9 |
| | Valkey | 5,370, 5,276, 5,280 | 10.0, 10.0, 10.0 | 8.5, 8.2, 8.9 |
| | with `--target-option=shards=1` | 7,598, 7,669, 7,434 | 7.2, 7.1, 7.2 | 13.8, 15.3, 14.0 |
| | roamkv at the `baseline` tag | 5,133, 5,280, 5,325 | 10.1, 9.9, 9.7 | 3.9, 4.3, 4.1 |

roamkv's fsyncs run on kernel threads that no process is charged for, so the whole machine is the fairer measure. roamkv keeps three copies, and Valkey two.
Four nodes per voter is not the default, because it [resumes later and peaks lower](../design/voter-subset.md).

### Peaks

The same command with `ops_per_s=`, on 24,000 to 120,000 records for 4 s. Valkey has 8 shards from 100,000/s. Each cell is the offered rate, then p99 in ms.

| | roamkv | Valkey | etcd |
|---|---|---|---|
| `memory`, near a p99 of 10 ms | 250,000: 10.4, 8.7, 8.7 | 125,000: 15.0, 9.1, 5.1 | 10,000: 10.6, 8.3, 10.0 |
| | 300,000: 265, 13.4, 13.6 | 175,000: 40.1, 10.5, 10.3 | 20,000: 14.0, 13.4, 18.5 |
| `disk`, near 10 ms | 10,000: 10.2, 10.3 | 5,000: 33.8, 7.6, 7.9 | 4,000: 8.7, 8.5, 8.5 |
| `disk`, near 15 ms | 100,000: 2,005\*, 15.6, 15.3 | 10,000: 12.6. 20,000: 19.7 | 10,000: 16.7, 14.0, 12.7 |
| `disk`, saturated | Serves 593,000 | Serves 318,000, on 12 shards | |
| `memory`, 240 processes | 100,000: 59, 42 | 100,000: 359, 319, on 4 shards | |
| | 140,000: 352, and one false expulsion | 140,000: 443, on 2 shards | |
| Takeovers with their first write, `disk` | 200,000: 3,456 (served 124,000), 642, 95 | 100,000: 1,053, 671, 10,939 (served 35,000) | |
| The same, `memory` | 200,000: 713, 72, 66 | 200,000: 129, 129, 120 | |

The takeovers use `moves_per_s=`, with 50,000 other operations/s, `records=480000 zipf_exponent=0 stale_writer_fraction=0`.

\* The checker reported 224 violations in that run, and in no other. The probable cause is a suspension of the guest, which the checker then mistook for lost locks.
That is [unconfirmed](../design/fault-suite.md#one-run-with-violations).

### Targets

| What | Target | Measured | |
|---|---|---|---|
| Operations per CPU-second | 2x Valkey | `disk` 1.5x, or 1.4x on the whole machine; `memory` 1.7x, or 1.2x against one shard | Missed |
| p99 at the fleet's load | Half of Valkey's | `disk` 0.46x; `memory` 0.54x, or 0.33x against one shard | Met with `disk` |
| Peak with p99 under 10 ms, `memory` | 2x Valkey, 10x etcd | About 1.5x and 25x | Met for etcd |
| The same, `disk` | | Under 10,000/s for all three. Under 16 ms: 5x to 10x Valkey, about 10x etcd | Missed at 10 ms |
| 240 processes | 2x Valkey's peak | About equal, at under a third of 500,000/s: the 32 cores are full | Missed |
| Takeovers/s | 2x Valkey | `disk` 2x; `memory` about equal | Met with `disk` |
| A bare move | 31 µs of CPU | 20.3, 25.5, 22.8 µs, for three nodes in one process | Met |
| A local read | No allocation, 2x a sharded map | None; 209 ns by handle and 250 ns by key, against 155 ns | Met |
| Redis protocol, 1 KB, 64 in a pipeline, three nodes | Valkey's CPU efficiency | `GET` 1.05x. Half writes 0.89x with `disk`, 0.55x with `memory`. `SET` 0.87x and 0.51x | Met for reads |
| Memory per added 1 KB record | 2 KB | `serve` 1.7 to 1.9 KB; embedded 3.1 to 3.5 KB at Go's default `GOGC`. See [memory](../../docs/memory.md) | Met by `serve` |
| A node with 25,000 records | 128 MB | 112 MB with its load generator | Met |
| Time to resume | 0.8 s | 0.84, 0.70, 0.69 and 0.82 s | Met in two of four |
| Disk under load | 3x the live copies | At most 2.6x in 25 minutes | Met |

The other commands are `go test -run '^$' -bench LocalRead`, `GOMAXPROCS=3 go test -run '^$' -bench BareMove`, `GOMAXPROCS=1 scripts/bench-redis ./roamkv --topology disk|memory`
and `roamkv bench workloads/disk-hour-3.json`. With 100 B values, or without `GOMAXPROCS=1`, the Redis protocol [does worse](../design/redis-front-end.md).

At the fleet's load the cost is wake-ups, packets and cache misses. [journal/design/write-path.md](../design/write-path.md) has the roofline, the profile and the designs that were tried.

### Faults and contention

`roamkv bench workloads/NAME.json`, shortened. On 24 nodes there are 600,000 records, devices reconnect within 0.25 s, and the steady p99 is 14 ms.

| Workload | Result | Others' p99, ms | Target |
|---|---|---|---|
| `crash-24` | 25,000 devices resume in 0.84, 0.70, 0.69 s | 37, 30, 29 | 0.8 s; 2x the steady p99, just missed |
| `leader-crash-24` | 0.74, 1.06, 0.92 s | 27, 25, 58 | 1.5 s: met |
| `freeze-24` | 0.73 s | 21 | 1 s: met |
| `isolation-24` | 0.70 s | 21 | 1 s: met |
| `zone-loss-24` | 200,000 devices resume in 3.08, 2.82, 2.80 s | 451, 430, 442 | 3 s: met in two; 2x: missed |
| `permanent-loss-24` | Resume in 0.82 s; three copies in 8.9 s | 42 | 15 s: met |
| `short-pauses-24` | A pause of 250 ms of each node expels nobody | | Met |
| `rolling-restart-short-24` | The devices of three drains resume in 0.43, 0.30, 0.62 s | 44, 28, 27 | 250 ms: missed |
| `storm-24` | 19,990 of 20,000 takeovers/s | 15 | Met |
| `storm-overload-24` | 143,300 of 144,000 takeovers/s | 29 | Met |
| `move-churn-24` | 20,000 takeovers/s among 20,000 devices, with a drain; p99 15 ms over all operations | | |
| `hot-writes-50`, `hot-reads-50` | 5,000/s on one record; p99 18 and 17 ms over all operations | | |
| `hot-peak-50` | 200,000 increments/s on one record, p99 26 ms | | 100,000/s: met |

### Other shapes

`disk` durability, 120,000 records for 4 s unless stated. Each cell is operations per CPU-second, then p99 in ms.

| Change | roamkv | Valkey |
|---|---|---|
| 20% writes | 14,897; 10.6 | 6,810; 18.0 |
| 70% writes | 9,927; 15.2 | 7,083; 184 |
| 100 B records | 12,052; 13.7 | 6,748; 42.2 |
| 24,000 records of 16 KB, 10,000/s | 2,771; 12.0 | 1,651; fell behind, at 7,500/s |
| 480 records of 1 MiB, 200/s | 137; 28.8 | 144; 61.6 |
| Through the Redis protocol | 8,142; 17.2 | |
| 3 nodes of 10 processors, 25,000 records each | 8,326; 12.0 | 3,672; 8.4 |
| The same, 250,000 records each | 5,037; 14.9, in 700 MB | |

p99.9 over all operations is 19 ms in 20 s of steady load, which includes compaction. It is 44 ms outside the 2 s after a permanent loss, which includes the repair, and 750 ms within them.

| Records of a node (busy machine) | Open a full log | Compact all of it | Scan three such nodes |
|---|---|---|---|
| 25,000 | 0.38 s | 1.05 s | 2.9 s |
| 250,000 | 5.5 s | 10.7 s | 17.5 s |

Those come from `go test ./internal/runtime/storage -run '^$' -bench FullLog` and `go test -run '^$' -bench NodeSize`. `roamkv get` and `set` take 15 to 20 ms, nearly all of it the start of the process.
