# Ephemeral nodes

An application that autoscales wants a node in each instance. Every node was a home, a possible voter and holder, and a part of each majority. A scale-in by more than one zone lost copies or the majority,
each departed node needed `roamkv remove`, and each needed a persistent disk and name.

## Options

| Option | Verdict |
|---|---|
| Clients of a separate cluster, over the Redis protocol | Exists. The records are then not in the instance's memory, and each operation has two more hops |
| A permanent demotion | Not built. Demoted members still count in majorities, and take roles when no other can |
| A second list of members in the map | Not built. Leases, fencing, rebuilds and barriers apply to both kinds, so each would need both lists |
| **A flag on the member, and one predicate** | Chosen (M26). `Map.ListStableMembers` replaces `Members` in each rule for a role or a majority |

The node runs the usual storage code on a file system in memory. That costs about 120 lines, and no branch in the membership log, the holder or the voter.

## Logs

| Option | Verdict |
|---|---|
| Direct writes | Kept for fewer than three usable stable nodes. Otherwise each write would cost the stable nodes its own packets |
| The owner and two stable holders | Rejected: the loss of the owner is the normal case, and would leave two copies |
| **Three stable holders** | Chosen (L16). Stable members of a small cluster keep writing directly |

A holder that restarts loses all its logs to the others. Nothing moved them back, since a stable member's log returns only through its group. The planner now levels them, with a tolerance of an eighth.

## What needed care

- **The first request is in format 5.** A node without a map sends the oldest format, which has no flag, so the leader would have admitted it as stable. It now fetches the map first (M27).
- **Cluster time.** With only stable members in the poll of T4, a restart of all stable nodes began from their wall clocks, while the ephemeral members ran on in the former time. They are polled in that case.
- **Demotion.** Sixty idle members beside six busy ones would set the usual round trip, so every stable node would be `slow`. Stable members are compared only with each other.
- **Lists of departures** have fixed sizes, so churn would have displaced the absence of a stable node, which delays the format (M12). They have a list of their own.
- **The image sets a data directory**, which is read-only in a sidecar. The mark in it is therefore optional.

## Figures

The commit that added `stable_nodes`, before shards and the read barrier. One idle machine with 32 cores, `--gomaxprocs 2`, 22 s of `ephemeral-*-66`, two runs of each. 60 ephemeral and 6 stable nodes, 60,000 devices, 12,000 operations/s.
Fifty nodes stop at 8 s, and their devices reconnect over 2 s. No run had a violation, a lost handle, an unfinished operation or a false expulsion.

| The fifty nodes | `healthy_s` | `resume_s` | Highest p99 of 100 ms | p99 of the other records |
|---|---|---|---|---|
| Drain, over 2 s | 2.4, 2.3 | 2.02, 2.01 | 105, 50 ms | 42, 17 ms |
| Are killed | 0.9, 0.9 | 2.01, 2.01 | 126, 113 ms | 48, 32 ms |
| Are killed with their watchers | 1.6, 1.7 | 2.01, 2.02 | 1,074, 1,141 ms | 137, 109 ms |

A stable node took 0.52 cores. The machine used 12 to 14 cores before the event and 5 after it, so an ephemeral node with its load generator took about 0.16 cores at 200 operations/s. A profile showed wake-ups and system calls, and no single cause.
An idle one beside three stable nodes took 0.02 cores and 35 MB.

On 10 saturated cores, the crash also lost nothing, but had one false expulsion and `healthy_s` 13.8: a stable node was demoted as saturated, and its homes moved back afterwards.

Later runs shared the 32 cores with other tests, at a lower priority. None lost a write or a handle. The benchmark drains through the Go API, so one run of each used `roamkv serve` and real signals.
It had 12,000 sessions of the Node.js client, each writing every 2 s. All continued on the remaining nodes, with no error and no will.

| Seconds until `healthy` | Load average | Drain or SIGTERM | SIGKILL |
|---|---|---|---|
| The benchmark | 115 | 2.8 | 2.0 |
| The benchmark | 370 to 420 | 3.5, with 1,775 failed attempts | 9.8, with 59 |
| `roamkv serve` | 115 to 130 | 3.7 | 0.9 |

## Left open

- A node remembers 4,096 departures. While more than that leave within one grace period, the sessions of a crashed node do not end. A bound for each range of incarnations would fix that, and needs a change of the message of H15.
- Each departure makes every voter search its index for the handles of that process, as for a stable node.
- Ephemeral nodes have run with at most 60 members, and on one machine.
