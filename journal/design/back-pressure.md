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

## A backlog of takeovers

Takeovers share no commit, and the generator keeps up to 131,072 of them waiting in each process. With the design above, ten times the peak left
36% of the goodput, and 7% with deadlines of 250 ms. On 8-core guests, goodput stayed near zero for ten seconds and the backlog did not drain.

Three nodes on such a guest, 240,000 to 320,000 takeovers/s offered for 2 s, deadlines of 250 ms. The guests' speed varies by a third, and each figure is one run.

| Change | Goodput in the backlog, thousands/s | Kept |
|---|---|---|
| None | 0 to 5 | |
| No paced polling in a backlog | 0 to 9 | No |
| A window of 1,024 acquires | 0 to 6: an acquire in flight outlasts its deadline | No |
| Failures paced by their CPU time, and acquires that wait without an origin | 15, against 20 without deadlines | Yes |
| Both, with a window of 1,024 | 0 to 2 | No |
| A smaller share for failures, windows that narrow to fit timeouts, and begun work that finishes; every acquire has an origin | 23; 2 during the burst | Yes |
| The same, and acquires wait without an origin | 28; 9 during the burst | Yes |

- **A fixed rate of failures was wrong.** It assumed 15 µs for a failure and its retry, and a takeover's costs more. The pacer now measures how long a batch runs.
- **Failing work that has begun is pure loss** while its caller would be held by the pacer anyway. Such work now continues for up to a second.
- **Narrowing alone covers few callers.** 500 callers with deadlines of 250 ms never reach the pacer, yet on a node that completes 900 takeovers/s
  a full window takes 284 ms (reasoned, not run).
- **Without an origin, a retry loses its position**, and a first-in, first-out queue then serves only callers that are about to give up. So abandonments
  let the newest go first. A first version did that for 100 ms after each one, which would have starved callers with long deadlines.
- **The burst of 32,768 prompt failures** cost half of the goodput of a 2 s overload: 25,000 and 35,000 writes/s, against 60,000 and 46,000 with a burst of 1,024, and
  59,000 and 65,000 without deadlines. An outage keeps the large burst, since it has no useful work to displace.
- `rate.Limiter` in the failure path doubled each caller's stack, and left 45,768 operations unfinished where a counter left none.

### What remains

During the burst itself, the callers take the CPU. Each waiting call holds about 8 KB, most of it the goroutine's stack and the payload, and the collector
then lets the heap double. In a profile of that phase the store's goroutines had a quarter of the CPU, and page faults in the callers most of the rest.
Go has no priorities. Two attempts to imitate them gained too little for their complexity. Commit 670329c has the second as a patch.

| Attempt | With | Without |
|---|---|---|
| An arriving caller starts a goroutine that polls the sockets, which the scheduler runs next: writes/s in the burst | 27,700; 32,100 | 20,200; 30,000 |
| The same, takeovers/s | 22,600; 34,400 | 23,100; 30,300 |
| The window of acquires narrows above twice its idle latency: connected devices' median write in a storm, ms | 9.2, 7.6, 12.1 | 11.3, 11.9, 24.8 |
| The same, takeovers/s | 34,800; 40,800; 27,600 | 42,400; 42,700; 27,200 |

## Redis clients with timeouts

The server does not know a client's deadline. 8,000 connections each sent one `ROAM.ACQUIRE` at a time to a node of one processor, and reconnected after
250 ms without a reply. Without that timeout the node served 30,000 a second.

| Design | Goodput per second |
|---|---|
| None: the node accepts, serves and refuses connections whose clients have left | 0, for as long as the clients retried |
| A listen queue of 511, as Valkey has | 0 |
| **While clients abandon a backlog: a queue of 16, and 1,000 connections a second (B11)** | 30,000 from the fourth second |

With `INCR` and a timeout of 100 ms, goodput was 4,000 to 17,000 a second, against under 600 before. Valkey served 46,000 to 70,000 there.
A queue that is always short would delay a large pool's first connections by seconds of retransmitted SYNs.

The benchmark's own client also collapsed, for a reason that no server can see: rueidis waits for room in its ring regardless of the deadline, and then sends
the expired command. The benchmark now begins that deadline when the command can be sent.

## Handshakes

1,000 nodes ran three times on only 120 machines, up to nine to a machine. In two runs the final read of every record overloaded the slowest machine, whose nodes were
expelled, and in one of them 6,329 records were left unread because reads got no answer for a minute. Peers open a control connection to a node that answers late,
so each of those nodes faced up to 1,000 handshakes, and 7,000 of them timed out. Each step of a handshake waited behind all the others.

A test gave one acceptor 30 ms of work for each handshake, and 1,000 dialers that retry:

| Order | Connected after 10, 20, 30 and 40 s |
|---|---|
| Each step joins the end of the queue | 159, 159, 159, 159 |
| **A handshake that has begun goes first, and none begins near its timeout** | 303, 594, 897, 1,000 |

The 120 machines were not tried again. Three runs on 200 were clean. The three crowded runs resumed in 0.80, 1.28 and 1.01 s, and the first
expelled three nodes of a machine whose host took half of its CPU for a second.
