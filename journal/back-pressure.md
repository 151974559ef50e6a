# Back-pressure

## Problem

At 57e5915 an overload outlasted its cause. `burst-12` (16 times the load for 5 s, 12 nodes on 6 cores) fell to 2,000 of 24,000 operations/s and
stayed there. Callers queued on the owner's mutex in front of the poller, refusals returned at once and were retried, and a write ran before it
waited for the replication window, so it committed after its caller had given up. `overload.md` and `admission-control.md` have the earlier designs.

## A first prototype

Three nodes with 25,000 device goroutines each, at five times the peak. Single runs; goodput as a share of the peak.

| Change | No deadline, immediate retry | 1 s, back-off | 250 ms, back-off |
|---|---|---|---|
| None | 0% | 0% | 0% |
| A. Callers take a second mutex first | 69% | 72%, 87% | 60% |
| B. No early refusal | 86% | 44% | 0% |
| C. B, and one queue of requests before execution | 101% | 91% | 0% |
| A and C | 87% | 87% | 65% |
| The same, serving the newest first | 84% | 70% | 62% |

It left four windows and two limits in place, and 240 nodes still took 40 s to recover from a burst.

## Steps

Single runs on pinned cores of a busy 32-core guest, so differences under a fifth are noise.

| Change, cumulative | Workload | Before | After |
|---|---|---|---|
| Requests wait in their key's queue, and share a commit when the key gets a slot; mutex A; probes gate retransmissions | `burst-12` | Never drains | 150,000 operations/s in the burst; normal 10 s after it |
| An intake goroutine replaces mutex A | `burst-12` | 150,000/s, 490 MB | 230,000/s, 410 MB; normal 5 s after the burst |
| Windows narrow above a median latency of 50 ms | 48 nodes on 5 cores, 20 times the load for 5 s | 26,263 unknown outcomes, 24,065 repeated lookups; normal after 10 s | 35 and 265; normal after 5 s |
| Windows of lookups narrow only above 200 ms | 9,999 Redis connections with pipelines of 16 on one processor, creating 25,000 keys | 4,275 calls for keys not yet owned timed out | None |

- **Why queues by key.** One queue of requests gives each its own commit. With a queue for each key, the requests that pile up share one, so the
  cost of an operation falls as the backlog grows. The queue already existed for lookups. A device that times out and retries also keeps its position.
- **Why an intake goroutine.** With mutex A, a caller ran the protocol on its own stack before it parked. Growing 100,000 stacks took 11% of the
  profile, and page faults on them another 5%.
- **Why windows narrow.** Fixed windows assume a node that can commit thousands of writes a second. At a tenth of a core, 48 full windows were more
  than a second of work. Slots then expired, more work started, and lookups timed out.
- **Why the median.** Slots must expire, or work behind one dead node fills a window. A fixed 30 ms bounded nothing in overload. A multiple of the mean
  lets one slow peer of five stretch the timeout for all (reasoned, not run).
- **Why probes.** A sender cannot tell a queued message from a lost one by time. Tracking acknowledgements as TCP does would serve only writes, since
  another node answers a lookup. A ping behind the message serves both, and replaced the extra timeout for large values.
- **Why third copies are skipped.** No write waits for them, so nothing slowed a weak voter's input, and its own acknowledgements queued behind them.

## What still fed an overload

48 nodes on 5 cores, while other work had the guest at a load average of 100, fell to a quarter of their goodput and did not drain. The profile showed:

| Cause | Share of the CPU | Change |
|---|---|---|
| Leases lapsed, and each write then waited for a confirmation (H8): six more messages | 4% in the replies' handler alone | Only while nothing commits |
| The tick visited 4,096 waiting requests and keys, whatever the node's share of a core | 12% | Deadlines are in an array of their own, and waiting keys are not visited |

On 240 nodes, a backlogged node still sent one packet for each write and voter, because consecutive keys have different voters. Keys now wait in groups by peer.

## Short deadlines

Three nodes of one core on the busy guest, 25,000 devices each, 40 times the load for 2 s, deadlines of 250 ms and no back-off. A call that timed out cost
19 µs, nearly all of it cache misses in the caller, its context and the scheduler. 25,000 callers thus needed two cores only to fail, and the poller ran
once for each pass over them.

| Design | Goodput in the backlog | Result |
|---|---|---|
| No deadline, for comparison | 53,000 to 88,000/s | Drained in 5.4 s |
| Only refusals that take no time are paced | 250/s | Never drained |
| **Every retryable failure is paced, in batches that must have run before the next** | 21,000 to 60,000/s | Drained in 8.4 s |

The price is that a failure can return after its deadline, but only beyond 32,768 failures, when the run queue would delay it as much.

## 240 nodes on 120 machines

Four times the load for 20 s, 2 million operations/s offered, with a crash in it. Each row used other machines, whose slowest sets the last column.
No run left an operation unfinished.

| Build, cumulative | Goodput, million/s | False expulsions | Backlog drained after, s |
|---|---|---|---|
| Windows, probes and the first demotions | 1.76 to 1.90 | 2 | About 20 |
| Groups by peer, proxied writes, longer waits before an expulsion, demotions that move only homes | 1.66 | 0 | 33 |
| Writes batch for a slow proxy (B9), a spare even if two voters are late, a window of 1,024 that narrows later | 1.76 | 0 | 24 |
| Writes wait for a congested quorum, and lookups are repeated later | 1.81, 1.82 | 0 | 19, 10 |
| A voter with a backlog becomes the spare (B10), on the same machines as the row above | 1.83, 1.82, 1.88 | 0 | 8, 18, 7 |

- The first demotions changed 154 times in a minute and copied replicas in the middle of the overload.
- In the second row a quarter of the CPU was idle. The probable cause is the narrowing: at a median of 130 ms it left 196 slots, or 1,500 commits/s of the 4,200 offered.
- B10's gain is within the spread of these runs.
- What remains is the CPU of the slowest machines. Their profile is flat.

## Not solved: a backlog of takeovers

Takeovers share no commit, and each waiting call holds about 10 KB of stack, payload and request. While the generator builds up its 131,072 goroutines
in a process, page faults and stack scans take the goodput to a third of the peak, and to a tenth with deadlines of 250 ms. It rises again once memory
stops growing, but some runs at ten times the peak had not drained when the benchmark stopped waiting. `measurements.md` has the figures.

One cause was ours: `rate.Limiter` in the failure path doubled each caller's stack. Three nodes of one core, 210,000 takeovers/s offered for 2 s, single runs:

| Callers | Unfinished after 21 s with `rate.Limiter` | With a counter |
|---|---|---|
| No deadline | 45,768 | None; drained in 16.5 s |
| 250 ms | 72,117 | None; drained in 16.8 s |

Next to try: allocate a waiting acquire's handle and origin only when it starts, and keep a timed-out call's position for its retry.
