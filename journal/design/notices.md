# Notices, events and client leases

## Problem

Clustering an MQTT broker took a second network to reach a device, a goroutine for each device, and a scan after each crash. A Redis front end
could not find another node, and its handles ended either with their connection or never.

## Options

These were compared by reasoning only.

| Question | Chosen | Rejected |
|---|---|---|
| Notices in Go | A goroutine for each running callback | One stream for each node: a slow device would delay all others |
| Finding a subscriber | A node with events queries the members | A flag in the map costs a Raft commit for each blocking call. Periodic announcements cost N² messages without any event |
| The will's payload | Stored with the token, and then with the event | A field of the record, which the idle expiry or the next acquire can remove before delivery |
| Notices for Redis | A cursor, on the call that renews the lease | `PUSH` and `QUEUE` lose a notice with its connection |
| Expiry of a client lease | Counted ticks | A deadline passes during a pause of the node, before it reads the renewal |

## The events of a crashed node

`TestCrashCausesEveryDueEvent` kills one of five processes, which holds 25,000 handles. One Redis subscriber acknowledges every event. The figures are
the delay of the last event after the kill plus the grace period. Four nodes have `GOMAXPROCS=2`, and other tests kept the load average of the
32 cores between 28 and 150, so only large differences count. Each row includes those above it.

| Change | Grace period 5 s | Grace period 1 s |
|---|---|---|
| Owners' timers through the window of 128 hints; the grace period counts from the departure | 1.5 s | |
| Voters hint at the owner's pace, not at 16 keys a tick | 1.6, 1.7 s | |
| Timers use the free slots of the 512 commits | 1.1, 1.1, 1.2 s | 5.1 s, but p99 1.5 s. At 16 hints a tick, p99 is 4.8 s |
| Other voters hint after 1 s instead of 5 s. From here the suite's load runs, and its proxies do not | 1.0 to 2.1 s in six runs | |
| Acknowledgements at 5,000 a second | 0.62, 0.66, 0.70, 0.70 s | |

- The tail of 5 s was under 0.1% of the events. It fits the acquires of the last 100 ms, which the killed owner had not sent to the voter that hints first.
- A wider window was expected to be enough. But an acknowledgement is a forwarded write, which costs more than the event and takes its slot first.
  Without acknowledgements the delay was 0.49 and 0.51 s.
- Pacing them needs `ROAM.ACK` to reply before its commit, or it would pace the subscriber too. The cost is more duplicates if the subscriber's node stops in a burst.

## Cost for other users

A record's metadata and a handle's size class are unchanged, and no message is added except two for a `Locate`. Alternating runs on the same busy machine:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkWrite` | 22.6 to 24.2 µs | 21.3 to 25.2 µs |
| `BenchmarkTakeover` | 1.2 to 2.8 ms | 1.7 to 3.0 ms |

The main job, in four alternating runs on a quiet machine. The two commits enclose write notices, the routing of events and queues, but also unrelated changes, and not the events' first step.

```sh
scripts/bench-variant ./roamkv workloads/steady-24.json records=120000 duration_s=5 --gomaxprocs=8
```

| | c0a4e1a | 1892953 |
|---|---|---|
| Operations per CPU-second | 4,475, 4,515, 4,514, 4,724 | 4,506, 4,533, 4,767, 4,858 |
| Write p99, ms | 7.4, 7.1, 7.1, 6.4 | 7.6, 7.3, 8.5, 7.5 |

## A false positive of the simulator

Seeds 40,014,800 and 40,060,463, among others, reported a missing event. The check ran once no header showed a pending event, but the header of a held record shows only its holder.
The first delivery was lost or still on its way, and the repeat was not yet due. The check now lists the same events, and waits five retry intervals for them.
