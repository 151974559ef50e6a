# Acquires get an equal share in a flood of writes

## Problem

After a crash in a burst, the last device waited for as long as the whole backlog. A trace of the windows showed why: acquires had 256 slots against the writes' 1,024, and held each about twice
as long. Waiting writes also share commits, which acquires cannot. So the queue of acquires still grew when that of writes was empty, to 6,500 on one node.

The windows and three kinds of queue first moved into `internal/protocol/admission`, so that a policy is a few lines.

## Options

`roamkv bench workloads/burst-crash-8.json --gomaxprocs 1`, on a memory file system of a shared 32-core guest. Goodput varied from 171,000 to 332,000 operations/s with the host,
so only large differences count. The rows of each table alternated. Times include 0.25 s of reconnects.

| Policy | Median device, s | Last device, s | Thousand takeovers/s |
|---|---|---|---|
| Separate windows, as before | 4.6, 3.7, 3.7 | 7.1, 5.6, 5.0 | 6.7, 8.1, 7.3 |
| 1,024 acquires, always | 1.8, 1.4, 1.3 | 5.0, 2.8, 4.2 | 11.1, 12.4, 13.3 |
| The same, and 256 writes while acquires wait | 1.9, 0.8, 2.1 | 5.5, 3.0, 4.2 | 10.9, 15.4, 9.9 |
| 512 acquires, and 256 writes while acquires wait | 1.9, 0.9, 2.2 | 5.8, 3.1, 5.4 | 10.6, 14.6, 10.2 |

| Policy | Median device, s | Last device, s | Thousand takeovers/s |
|---|---|---|---|
| Separate windows, as before | 4.1, 3.6, 4.7 | 7.0, 5.7, 7.9 | 7.3, 8.5, 6.9 |
| **While writes wait, acquires get twice their slots** | 1.8, 1.6, 1.4 | 4.2, 4.6, 3.3 | 10.9, 11.8, 12.7 |
| Four times their slots | 1.9, 2.6, 2.5 | 5.5, 4.7, 4.3 | 10.9, 8.9, 8.9 |
| 1,024 acquires, always | 2.2, 2.3, 1.3 | 5.4, 5.4, 4.1 | 10.1, 9.8, 12.9 |

Taking slots from writes gained nothing. With 128 of them and a saturated host, two runs left over 340,000 operations unfinished.
The chosen rule leaves a storm of takeovers its narrow window, which [protects connected devices](../measurements/resume-trace.md), as long as their writes do not wait.

## The last device

The last device still took up to twice the 99th percentile. In a log of all acquires above 1.5 s, 33 keys had them all, and the two busiest devices most. They reconnect faster than
their records move, and each acquire waited at its origin behind up to 49 superseded ones. An origin now sends the highest generation first, as the home does (O3).

| Build | Last device, s | 99th percentile, s |
|---|---|---|
| d015576 | 3.2, 5.6, 3.9, 3.3, 7.4, 8.5 | |
| Equal shares | 3.5, 5.1, 6.0, 2.7, 6.6, 3.5 | 1.4, 2.8, 3.2, 2.5, 4.7, 2.7 |
| And the highest generation first | 11.0, 2.6, 5.1, 4.0, 5.9, 1.9 | 6.6, 2.4, 3.6, 3.6, 4.7, 1.8 |

The last device came closer to the 99th percentile, from a median of 1.6 times to 1.2. **These runs show no gain for the last device itself**: the host's noise is larger.
The target of 1 s is missed. At 1.8 times its capacity, a node's single processor runs thousands of callers, and one takeover takes up to 0.7 s after its admission.

A first write after a plain acquire has [its own class](../measurements/back-pressure-ablation.md#kept). Work that waited for a congested peer keeps its position, which has a scripted test but no measurement.

## The accept loop

`WaitForCapacity` reserves nothing. A permit would bound the callers exactly, but clients that connect and send nothing could then hold every permit.

`taskset -c 24-29 roamkv bench workloads/paced-storm-6.json --gomaxprocs 2` offers 600,000 takeovers in 1.2 s. The runs alternated.

| | Unpaced | Paced |
|---|---|---|
| Thousand takeovers/s during the storm | 11.7, 21.1, 22.1 | 21.5, 24.5, 42.2 |
| The same, until the last one | 38.2, 39.2, 60.0 | 34.9, 49.2, 54.1 |
| Peak memory of a node, MB | 1,426; 1,336; 1,336 | 515, 509, 506 |
| Thousand failed calls | 529, 466, 207 | 0, 0, 0 |

**At ten times the peak, the target of 90% is missed.** Three nodes of one processor with 240,000 devices were offered 200,000 takeovers/s for 2 s, which is nine times the peak of 32965df.
The peak is the goodput when 40,000 are offered. `scripts/bench-overload --kinds takeovers --callers device-paced` runs such bursts.

| Thousand takeovers/s | In the burst | In the next 10 s | Peak memory, MB |
|---|---|---|---|
| d015576: its peak | 28.4, 27.2, 28.0 | | |
| Unpaced | 15.2, 18.2, 19.0 (65%) | 13.0, 20.5, 21.7 | 1,401 |
| 32965df: its peak | 21.7, 23.3, 20.5 | | |
| **Paced** | 14.7, 16.2, 20.5 (75%) | 23.4, 23.7, 23.9 | 487 |
| Paced at 512 pending acquires | 14.0, 18.6, 18.2 | 23.0, 24.2, 23.6 | 468 |
| Paced, with deadlines of 250 ms and no back-off | 10.1, 13.7, 15.7 (63%) | 18.9, 19.4, 18.7 | 483 |

The paced store runs at its peak once the arrivals end, although most of the backlog still waits. While they last, the generator creates a session for each, which took 1.3 s of CPU in a profile. The burst has 6.

**The peak itself is 22% below that of d015576.** One pair of profiles shows no single cause: of 1.7 s more CPU, growing stacks, allocation and the voters took about 0.35 s each.

## Loads in groups

Since 4cf9b50, a grant frees the acquire's slot, and the load waits again with others for the same voters. [Alone](../measurements/back-pressure-ablation.md#kept), that shortens a zone's loss by 8%, and others' p99 by 28%.

## The window of logged writes

daaee84 gave logged writes 4,096 slots that did not narrow, because a slow node's own latency had cut its writes from 4,600 to 100 a second. That made a burst worse with logs than without.
Logs were forced on in `burst-12`, with a burst of 3 s and a machine lost after 2 s, on six cores.

| Window of writes | Median device, s | Thousand takeovers/s | Thousand operations/s |
|---|---|---|---|
| 4,096, never narrowed | 12.1, 10.4, 10.4 | 1.2, 1.2, 1.2 | 85, 90, 88 |
| That, with at most 1,024 acquires | 10.5, 11.0, 10.5 | 1.4, 1.1, 1.3 | 87, 80, 90 |
| That, and it narrows | 6.2, 7.0, 6.6 | 3.3, 2.9, 3.2 | 100, 96, 97 |
| 1,024, never narrowed | 6.4, 7.8, 7.6 | 3.4, 2.6, 2.5 | 106, 91, 93 |
| **The window of direct writes** (91d0bc2) | 5.6, 4.9, 5.0 | 4.3, 4.4, 4.4 | 103, 105, 106 |

[Separate machines](../measurements/fleet-overload.md#what-failed) agreed.

## A lost machine in a burst

**The target of 1 s beyond the reconnects is missed, and 32965df is slower than d015576.** These runs of `taskset -c 0-5 roamkv bench workloads/burst-loss-12.json` alternated, on a busy guest and its disk.

| | Last device, s | Thousand operations/s | Thousand takeovers/s |
|---|---|---|---|
| d015576 | 15.7, 14.0, 16.0 | 138, 140, 140 | 3.5, 4.0, 3.9 |
| 32965df | 23.3, 19.6, 25.5 | 104, 104, 92 | 4.9, 4.3, 4.0 |

The mean takeover after the loss took 9.7 to 14.0 s. The load generator began it 4.5 to 6.0 s late, it waited 1.8 to 2.9 s for a slot, and its lookup, load and commit took 1.7 s.
The slowest ones had two to four retries, and spent 7 to 12 s outside their acquires. In a profile, the generator and its callers used 43 s of CPU, and the burst has 30. So no order of admission can meet the target.

These designs ran on 6472045, on another guest and a memory file system. Its host was quietest in the third run.

| Design | Last device, s | Median device, s |
|---|---|---|
| d015576 | 15.6, 9.3, 7.4 | |
| **6472045** | 11.8, 10.4, 10.6 | 5.1, 5.2, 4.8 |
| While writes wait, 1,024 acquires. While acquires wait, 64 writes | 9.3, 14.2, 5.4 | 4.8, 6.2, 2.6 |
| While writes wait, 1,024 acquires. Always at most 128 writes | 9.0, 7.1, 4.6 | 4.2, 3.0, 2.4 |
| No change, but `goroutine_per_device` | 7.5, 2.8, 3.7 | 3.1, 1.2, 1.5 |

128 writes were rejected, because [196 had left a quarter of the CPU idle](back-pressure.md#240-nodes-on-120-machines) at 240 nodes.
The [lower goodput](health.md#goodput-in-a-burst) is still only partly explained. In single runs, B10 made no difference, and without the share of acquires it was 116,000 against d015576's 130,000.

## Other devices in a crash

**The target of twice the steady p99 is missed.** It can be met, but only at twice the time to resume. `crash-24` ran for 6 s, with the kill at 3 s and no restart, on a quiet guest of 32 cores and its disk.

| Slots of acquires and of loads | Others' p99, ms | Times the steady one | Last device, s |
|---|---|---|---|
| d015576 | 33, 22, 22 | 4.0, 3.4, 2.7 | 0.29, 0.27, 0.26 |
| **256** (39c0755) | 57, 41, 57 | 4.2, 3.8, 5.0 | 0.35, 0.31, 0.38 |
| 64 loads | 39, 34, 37 | 3.3, 3.0, 3.2 | 0.42, 0.36, 0.44 |
| 32 | 29, 27 | 2.5, 2.3 | 0.44, 0.48 |
| 16, in groups of 4 | 29, 28, 22 | 2.1, 2.0, 1.8 | 0.77, 0.74, 0.70 |
| From 32, one more for each completion within 25 ms, and otherwise one fewer | 32, 37 | 3.0, 3.1 | 0.36, 0.36 |

With 256, the slowest takeover took 170 to 226 ms, of which its commit had 39 to 153 and the wait for its first slot none.

- **The last row looked free, but fails on slow disks.** With syncs of 30 ms, a crash among 6 nodes took 1.42 and 1.54 s instead of 0.55 and 0.42.
- **A target of twice the latency at 32 slots** took 0.80 and 0.64 s there. On 12 nodes and six cores, it lowered others' p99 by a quarter. Narrow windows then [lost on separate machines](../measurements/fleet-overload.md#what-failed), so it was dropped.
- **Narrowing while the median write exceeds 8 ms** gave 217, 261 and 115 ms on 12 cores, against 289, 244 and 177, and 262, 300 and 160 for d015576. A whole window has presumably started before any write is slow.

## The write-back after a load

With logs, the loss of 8 of 24 nodes took 2.1 to 2.5 s, where d015576 took 1.5 s in its quiet runs. A logged write-back sends the whole value to three holders and again in a flush, and a direct one is a patch.
Three of 9 nodes with 225,000 records were killed, on 12 cores of a busy guest:

| Design | Last device, s |
|---|---|
| d015576 | 2.41, 2.55 |
| **Logged** | 3.84, 3.14 |
| Logged, with 512 loads | 3.50, 3.02 |
| Direct | 3.12, 2.85 |
| No logs | 2.90 |

It stays logged, because at 240 nodes the last devices already wait for one slow voter in their direct commits. The direct design was not run there.

## Starvation

In the three runs of `burst-loss-12`, every operation finished. The median write took 5.9 to 6.9 s, and the median takeover 2.8 to 3.8 s.
In an [overload of the links](../measurements/back-pressure-ablation.md#method) (Even), the medians were 4.3 to 7.0 s for writes, 2.9 to 4.4 s for takeovers, and 3.0 to 4.7 s for operations by key.

So no class starves. A single call can wait for as long as the backlog lasts, through several timeouts.

## Not built

Requests that wait for a rejoin keep their own queue in `core`, since a scheduler ends with its incarnation.
