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
The chosen rule leaves a storm of takeovers its narrow window, which [protects connected devices](resume-trace.md), as long as their writes do not wait.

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

Two further rules have scripted tests but no measurement. A first write after a plain acquire has its own class, and work that waited for a congested peer keeps its position.

## The accept loop

`WaitForCapacity` reserves nothing. A permit would bound the callers exactly, but clients that connect and send nothing could then hold every permit.

`taskset -c 24-29 roamkv bench workloads/paced-storm-6.json --gomaxprocs 2` offers 600,000 takeovers in 1.2 s. The runs alternated.

| | Unpaced | Paced |
|---|---|---|
| Thousand takeovers/s during the storm | 11.7, 21.1, 22.1 | 21.5, 24.5, 42.2 |
| The same, until the last one | 38.2, 39.2, 60.0 | 34.9, 49.2, 54.1 |
| Peak memory of a node, MB | 1,426; 1,336; 1,336 | 515, 509, 506 |
| Thousand failed calls | 529, 466, 207 | 0, 0, 0 |

## Not built

Requests that wait for a rejoin keep their own queue in `core`, since a scheduler ends with its incarnation. Loads are grouped by their voters only when they wait for a slot.
