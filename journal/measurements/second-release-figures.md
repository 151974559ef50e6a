# The figures that the second release published

The manual's two pages of figures grew by appending, until they cited eleven commits, none of them the release. One row mixed two commits, and the README quoted the best of several series.
They now hold only what `scripts/bench-figures` writes from one commit, so a figure cannot outlast its commit unnoticed. This entry keeps the former pages.
Their machines had AMD EPYC processors, so compare them with later figures only after checking the machine.

## One machine

The machine is a 32-core AMD EPYC guest with one virtual disk. All processes share it, over loopback with TLS, with `disk` durability. CPU includes the load generators and
Valkey's servers. Valkey 9.1 is [set up to do the same job](../../docs/benchmark.md#peers). No run had a violation or a false expulsion.

**Each cell lists three runs in order.** Unless stated, they are of commit c193f5d with `--gomaxprocs=8`, and Valkey keeps three copies (`--target=valkey --target-option=replicas=2`).
In runs marked \*, the host took more than half a core from the guest.
[The journal](measurements.md) has further runs and the targets.

### The fleet's load per node

24 nodes, 50,000 operations/s, half of them writes, and 2,000 takeovers/s.

```sh
scripts/bench-variant ./roamkv workloads/steady-24.json records=120000 duration_s=5 --gomaxprocs=8
```

| Commit 91cf2ba | roamkv | Valkey | The first release, 57e5915 | The baseline, 5890282 |
|---|---|---|---|---|
| A write's service time, p50 ms | 2.3, 2.3, 2.7 | 16, 15, 19 | 5.6, 5.6, 5.7 | 3.5\*, 3.4\*, 2.5 |
| The same, p99 | 4.4, 4.5, 5.4 | 31, 26, 35 | 14.4, 14.2, 14.4 | 11.1\*, 9.6\*, 6.8 |
| A write from its scheduled time, p99 ms | 5.4, 5.5, 6.4 | 31, 27, 36 | 15.2, 15.0, 15.3 | 12.1\*, 10.4\*, 7.5 |
| A takeover, likewise | 7.9, 8.2, 9.0 | 32, 27, 36 | 12.7, 12.6, 13.1 | 17.8\*, 14.7\*, 10.5 |
| Cores of the whole machine | 10.2, 10.6, 12.0 | 11.0, 11.7, 11.3 | 9.5, 9.4, 10.3 | 20.6\*, 20.9\*, 22.0 |

The older commits time a lock together with its unlock, which raises their p99. Most of so short a run precedes compaction, which adds about 5% of CPU.
Idle processors cost CPU: with `--gomaxprocs=1`, roamkv takes 7.3, 8.0 and 7.2 cores (commit 22a3909).

In a host that is busy with its own connections, a node [adds more CPU](measurements.md#a-busy-host) than Valkey's clients and servers do.

### High load

The same command with `duration_s=4` and `ops_per_s=`. Takeovers use `moves_per_s=`, with 50,000 other operations/s and `records=240000 zipf_exponent=0 stale_writer_fraction=0`.
Valkey has 8 shards. Every run completed at least 97% of the offered rate.

| Store | Offered per second | p99 ms | Thousand operations per CPU-second |
|---|---|---|---|
| roamkv | 400,000 operations | 25, 62\*, 20 | 15.9, 17.0\*, 16.0 |
| | 500,000 | 68\*, 145\*, 35 | 19.4\*, 19.9\*, 19.4 |
| | 600,000 | 604\*, 159, 287\* | 24.6\*, 22.4, 23.0\* |
| Valkey | 150,000 operations | 721\*, 62, 48 | 7.3\*, 7.6, 7.4 |
| | 200,000 | 300\*, 220, 1,166\* | 8.9\*, 9.1, 8.9\* |
| roamkv | 120,000 takeovers | 90\*, 57\*, 42 | |
| | 150,000 | 1,174\*, 131\*, 78 | |
| Valkey | 40,000 takeovers | 66, 122\*, 47 | |
| | 50,000 | 1,401\*, 101, 200\* | |

Three nodes complete 193,000, 193,000 and 204,000 writes/s (`workloads/write-peak-3.json`, commit 91cf2ba). With `--gomaxprocs=1` they complete 75,000, 78,000 and 88,000.
A node's writes share one mutex, so they use at most about four cores.

Through the Redis protocol, with values of 1 KB and eight clients of one node of three:

```sh
GOMAXPROCS=8 scripts/bench-redis ./roamkv --topology disk --commands 300000 --whole-machine --case SET,1024,64 --case MIX,1024,8 --case GET,1024,64
```

| Thousand commands | Per second | Valkey | Per CPU-second | Valkey |
|---|---|---|---|---|
| `SET`, 64 in a pipeline | 61, 63, 59 | 15, 15, 16 | 20, 20, 19 | 11, 12, 11 |
| Half `GET`, 8 in a pipeline | 29, 27, 30 | 14, 17, 17 | 17, 18, 19 | 13, 14, 13 |
| `GET`, 64 in a pipeline | 740, 809, 886 | 648, 602, 791 | 469, 517, 517 | 769, 577, 968 |

### Light load, one record, local reads

The first three rows are of commit 22a3909, and the others of 6df19c7. One caller is `workloads/write-peak-3.json` with `closed_loop_callers=1 records=3000`.

| | |
|---|---|
| One sequential caller's write in Go, ms | p50 0.46, 0.43, 0.54; p99 0.91, 0.91, 1.04 |
| Through the Redis protocol (`--interface=resp`) | p50 0.61, 0.59, 0.69; p99 1.23, 1.26, 1.40 |
| 50 nodes increment one record 7,000 times a second (`hot-peak-50` at that rate), p99 ms | 7.4, 6.9, 7.5 |
| Valkey at 200 writes/s, ms | p50 9.2\*, 17.4\*, 7.7; p99 66\*, 76\*, 66 |
| A local read by handle, without allocation (`go test -run '^$' -bench LocalRead ./internal/testing/benchmark`), ns | 440\*, 419\*, 350 |
| By key | 541\*, 579\*, 612 |
| A sharded map | 305\*, 197\*, 166 |

### Faults

`crash-24` with `reconnect_spread_s=0.05`, at commit 91cf2ba. The steady p99 is about 7 ms.
[The journal](measurements.md#commands) has the commands.

| Event | Devices | All write again, s | Others' p99, ms |
|---|---|---|---|
| A voter is killed | 25,000 | 0.20, 0.19, 0.18 | 35, 30, 24 |
| The leader is killed | 25,000 | 0.23, 0.20, 0.20 | 41, 33, 29 |
| A voter freezes | 25,000 | 0.55, 0.55, 0.55 | 44, 43, 39 |
| A voter drains | 25,000 | 0.26, 0.25, 0.24 | 29, 30, 29 |
| The longest stall in that drain | | 0.22, 0.21, 0.20 | |
| A zone of 8 is killed | 200,000 | 1.57, 1.47, 1.32 | 1,023, 948, 780 |
| A voter of an idle cluster is killed | 1 | 0.017, 0.018, 0.019 | |
| Its leader | 1 | 0.003, 0.015, 0.014 | |
| A node of 57e5915 is killed | 25,000 | 0.79, 0.79, 0.78 | 33, 28, 35 |
| Of 5890282 | 25,000 | 1.91\*, 1.11\*, 0.95 | 721\*, 249\*, 209 |

`stalls-12` pauses a node with 25,000 handles for 0.7, 5 and 30 s, cuts one off for 20 s, and fails one's syncs as a full disk would.
Three runs lost no handle that was not acquired elsewhere. The node's backlog drained within 2.5 s of its return.

With one slow voter (`slow-cpu-12`, `slow-link-12` and `slow-disk-12`), other nodes' records are usually back within twice their p99 after 2 s. The journal has the exceptions.

### Overload

| | |
|---|---|
| `storm-overload-24` (commit 41ebf55): completed of 144,000 takeovers/s | 141,200; 142,400; 142,300 |
| Other devices' p99, which is 5.6 ms when steady | 58, 47, 52 |
| `taskset -c 0-5 roamkv bench workloads/burst-12.json` (fe7bf0a): the backlog drains in, s | 4.2, 7.4, 5.5 |
| The same for Valkey, with 3 shards of two copies | 19.9, 16.2, 13.1 |

`scripts/bench-overload ./roamkv out --burst-seconds 2 --factors 10 3 1` finds a store's peak, and offers bursts of up to ten times that rate.
In its 162 runs of commit 0761ec0, every operation finished. At ten times the peak, writes kept at least 39% of it, and takeovers 36 to 84%, or 17 to 54% with deadlines of 250 ms. Valkey kept at least 87%.
Each kind of caller had its own 8-core guest for three nodes. The guests' speeds varied widely, so a share can exceed 100%. [The journal](measurements.md#overload) has every run.

![Goodput against offered load](overload-goodput.svg)

Goodput dips while the application starts 100,000 goroutines on the node's own cores, and most of it returns once they all wait.

## Separate machines

240 nodes on 120 machines serve 6 million records of 1 KB at 500,000 operations/s, half of them writes, with 20,000 takeovers/s.
No run in these tables had a violation, an unfinished operation or a false expulsion.

### Machines and commands

The machines were virtual, with 4 AMD EPYC cores and 16 GiB each, and their speeds varied. Traffic passed through a user-space
tunnel with a round trip of at least 2 ms, which took up to one core of a machine. Nodes used mutual TLS and default settings.
The figures are of commit `fe7bf0a`, unless stated. Run this on [every machine](../../docs/benchmark.md#many-machines):

```sh
roamkv bench WORKLOAD --machines "$MACHINES" --machine-index "$INDEX" --credentials-dir credentials --data-dir /data --clock-uncertainty 50ms
```

### Steady load and crashes

Three runs in 12 zones. Devices reconnect within 50 ms, which the times to resume include.

```sh
jq '.duration_s = 36 | .reconnect_spread_s = 0.05 |
  .events = [{at_s: 12, action: "kill", role: "voter"}, {at_s: 27, action: "kill", role: "leader"}]' workloads/fleet-overload.json
```

| Steady, median | |
|---|---|
| Read, p50 / p99 | 0.8 / 5.3 ms |
| Write | 21 / 79 ms |
| Takeover | 32 / 99 ms |
| Operations per CPU-second, with the load generator | 5,602 |

| Event | All 25,000 devices write again, s | p99 of the others, ms (71 when steady) | Three copies again, s |
|---|---|---|---|
| A voter crashes | 0.51, 0.54, 0.57 | 197, 204, 203 | 10.2, 13.2, 10.1 |
| The Raft leader crashes | 0.44, 0.48, 0.44 | 141, 141, 145 | None lost |

With 1,000 nodes on 200 machines, each at an eighth of that load, devices resumed 0.37, 0.34 and 0.34 s after the leader's crash. Write p99 was 58, 42 and 52 ms.
Those are runs of `9ad33ce` with `workloads/growth-1000.json` for 14 s, 10 zones and the same reconnects.

### Overload

`workloads/fleet-overload.json` has drains of six nodes at a time, a storm in which a third of the devices reconnect in 10 s, then four times the load for 20 s with a crash in it.
The first three runs are of `a2e86b6`.

| | |
|---|---|
| Storm: thousand takeovers/s, of 220 offered | 216, 216, 217, 215 |
| Storm: p99 of the other devices, with their own takeovers | 0.62, 0.57, 0.52, 0.73 s |
| Storm: latency is normal after its end | 0.1, 0.1, 0.1, 0.2 s |
| Burst: operations/s, of 2 million offered | 1.83, 1.82, 1.88, 1.77 million |
| Burst: the backlog has drained after its end | 7.8, 18.0, 7.4, 16.8 s |
| Burst: latency is normal after its end | 7.2, 18.5, 7.9, 18.5 s |
| The crash in the burst: the last device writes again after | 20, 31, 19, 30 s |

The burst exceeds the CPU of the slowest machines. Their devices wait until those machines have worked off their backlog.

`workloads/fleet-faults.json` adds lost racks and a restart of every node. [Its one run](fleet-faults.md), on 3-core machines, had no violation,
but the restarts saturated one machine: the run had five false expulsions, lost 25,372 handles and left 187,344 operations unfinished. It has not been repeated since.

### Sizing

For 25,000 records, 2,100 operations/s and 83 takeovers/s on each node. The figures include the load generator.

| Resource | Measured per node | Provide |
|---|---|---|
| CPU | A mean of 0.37 cores, and more for a voter | Three times the steady use, on the slowest machine |
| Memory | 132 MB; up to 1.4 GB in the burst, mostly for waiting callers | 1 GB, and 10 KB for each call that may wait |
| Disk | A mean of 193 MB, with the copies on half of the nodes | Three times the copies that a voter stores |
| Packets | A mean of 18,000 TCP segments/s sent, counted on the machines | Three times the steady rate. Packets run out before bandwidth does |
| File descriptors | One for each other member, and a few dozen | Four times the member count |
