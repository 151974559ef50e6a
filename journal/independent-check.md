# An independent check of the promises

Resuming handles, conditional acquires, events, cluster time, request ids and back-pressure had been tested only by their authors.
This check used a client and a checker that share no code with the repository's tests.

## Method

- Clusters of 3 to 12 processes ran behind TCP proxies. Half were `roamkv serve`, and half embedded a node. A build overlay of
  `time.Now` gave each process its own wall clock.
- Each write incremented its own base-4 digit of a field. Every result therefore names the exact set of writes before it, which shows a lost,
  repeated or reordered write, or an applied refusal, without a search.
- Further checks covered token order, a cause for each `FENCED`, early and late expiry, lock exclusion, events and change notices.
  At the end, every key had to move.
- The faults overlapped: kills with a live, dead or late exit watcher; pauses; one-way and two-way cuts; delays; drains; empty, old and full disks;
  clock steps from 2 s to 40 days; and bursts of 40,000 writes.
- One run used the race detector, and one `memory` durability. Two lowered the member count for proxied writes from 96 to 3.

Sixteen runs, on successive commits, made 10.3 million calls during 398 fault episodes. None showed a lost write, a stale read, a second owner, an applied refusal
or a data race.

The checker rejected all eight builds that were broken on purpose, each after about 15 s of faults: an endless lease, deadlines by the wall clock,
an unconditional resume, a replaced token that writes, a release that keeps its token, a forgotten request id, an unknown outcome reported as not
applied, and a missing event.

There were also 22 scripted scenarios for clocks, damaged disks, request ids, limits, imports, the upgrade, I/O errors and duplicate processes.
Thirteen were run on the first release too, and twelve of those failed there.

## Findings

| Finding | Outcome |
|---|---|
| `Release` on a closed node returned nil, and `IfToken` then accepted the token. The fault suite's embedded node hid that result. | Fixed; `TestReleaseOnClosedNodeFailsAndLeavesToken` |
| One voter missed writes and all three crashed. A second lost its segments, and the third's active segment was truncated. The cluster recovered the old values without waiting. | Open. It takes two bad disks, and the truncation reads as a torn write. After a clean shutdown it is detected. Recording the log's end in the manifest every second would narrow the window, for one more sync |
| A conditional acquire ended the handle that it named, then lost to a concurrent takeover and returned `FENCED`. | The promise now says that a refusal disturbs no *later* holder |
| A write that is forwarded just after its node's clock steps has no creation time. If that attempt goes unanswered, the retry is below the record's floor, and the outcome is unknown. | Left: the answer is permitted |
| One second after a burst on another node, an isolated node was expelled only after 3.2 s. | Left: probably the extension in overload (M3) |

## Mistakes in the check

- The first scenario with two bad disks passed on the first release too, probably because the lagging voter had been expelled before the crash.
  Pausing that voter instead made the first release fail, and exposed the truncation.
- Four kinds of reported violation were the checker's errors. It expected a record to be gone at its holder loss event, although `Abandon` or the grace
  period can precede the idle timeout. It lost a change notice with a timed-out reply. It awaited `healthy` while a clock was still wrong.

## The finished code

The fault suite later found an acquire that took effect twice, because its node replayed it after an expulsion. This check had missed it: it used no generations, and few
commits were in flight when it cut off a node. It gained a fault that delays acknowledgements before the cut, and checks of generations, queues, `Apply`, `WATCH`, deletions,
pipelines and scans. It then found four such acquires in 25 s before the fix, and none after it.

Ten runs on 91cf2ba recorded 10.4 million calls during 329 fault episodes, 45% through Go and the rest through the Redis protocol. One run lowered the member count for proxied writes.
Nine passed. The one with the race detector failed for the first finding below.

| Promise | Recorded calls | Violations |
|---|---|---|
| P1, no lost write | 2,638,973 acknowledged writes | 0 |
| P2, one owner; rising tokens | 944,189 acquires, and 808,842 fenced reads and writes | 0 |
| P3 and P4, linearizable and never stale | 3,317,472 reads | 0 |
| An error says whether a write was applied | 540,680 retryable refusals, 447,595 of them in bursts | 0 |
| P5, every record moves afterwards | 494,786 keys | 0 |
| Conditional acquires | 49,955 granted, 49,801 refused | 0 |
| Generations | 215,157 granted, 134,479 refused | 0 |
| Request ids | 255,821 repeats, 50,979 rejected reuses | 0 |
| Locks | 14,177 grants | 0 |
| Deadlines, with 71 wrong or stepped clocks | 8,117 expiries | 0 |
| A handle ends only for a listed cause | 2,983 handles used after their node's absence | **116** fenced calls |
| Idle timeouts | 35,208 expiries | **37** early |
| Events | 74,554 deliveries | **47** without a cause, none missing |
| Change notices | 191,886 polls | 0 |
| Queues, deletions and transactions | 223,610 enqueues, 45,175 trims, 80,089 deletions, 38,346 commits of `WATCH` or `Update` | 0 |
| Order in a pipeline | 485,964 commands | 0 |
| Scans | 1,642 scans, with 1,606,946 keys that had to be present or absent | 0 |
| A pause of 250 ms expels nobody | 36 pauses without other faults | 0 |
| A drain causes no error on other nodes | 52 drains without other faults, during 2.1 million calls | **1** unknown outcome, and **1** timeout on shared cores |

The runs cut no power, and were too short for the retention of generations and events.

| Finding | Outcome |
|---|---|
| In an overload, a node was expelled for under 1 s, and some of its handles had not resumed 10 s later. Their grace period and idle timeouts passed. Resumes waited in the queue of new acquires. In a scripted cluster with default settings and twice the acquires that it can complete, 1,424 of 2,000 handles had not resumed after 45 s | Fixed in part; see below |
| An acquire timed out, and its delayed lookup then ended a handle that was acquired after it. `IfToken` could continue that token | Open, and in the guarantees |
| A drain can change a partition's home and voters while a write to a new key is on its way. The owner cannot tell that key from a purged one, so the outcome is unknown (O13). A scripted test shows this; the run did not keep the key | Open, and in the guarantees |
| One of three nodes was demoted as flapping, and so was ready but no coordinator. An 8 s pause of the leader then failed thousands of calls on the other two | Left, and in D1 |
| A write that a restarted node forwards before it is ready can have an unknown outcome, probably because it has no creation time | Left: the answer is permitted |

The checker rejected 15 builds that were broken on purpose. The endless lease passed once on overloaded cores, where the expulsions came only as the short cuts ended, so its cuts are now longer.
The 22 scripted scenarios passed again.

Clusters of three, five and nine nodes of the first release were drained, stopped and killed, and then upgraded by the changelog. Each held 10,509 records of every kind. All 16,508 reads were right after the upgrade,
a crash, a second restart, and a restore of the old backup. That release's examples ran with the current library, and the README's commands and `scripts/check-install` worked in a fresh clone.

The review of the benchmark and the fault tests found no check that cannot fail. One new benchmark test depended on speed; its replacement fails without its fix. Several simulator checks were
narrowed after false positives. The one for cluster time still rejects a slew that aims 100 ms ahead as often as before, and none of 1,500 seeds skipped the waits for deadlines.

## Resumes in overload

| Change | Effect |
|---|---|
| A window for resumes alone | All 2,000 scripted handles resumed as fast as without overload |
| A resume lasts until its handle's deadline | None on that script by itself. It keeps a slow resume from losing its position and its handover |
| The sweep's call ends with the resume | The sweep no longer waits for the window of writes |
| The two windows do not narrow | The sweep's had narrowed to 16 slots |

The benchmark then paused one of eight nodes, each with 50,000 handles and 3,000 operations/s, for 3 s, and throttled it for 47 s. The cluster shared four cores. Each figure is from one run.

| Throttled node | `cpu_fraction` | Lost handles before | After |
|---|---|---|---|
| No voter | 0.4 | 0 | 0 |
| No voter | 0.25 | 36,980 | 29,851 |
| A voter | 0.12 | 49,326 | 49,051 |

So a node that is starved of CPU still loses handles. At 0.25 it made 63,000 commits in 45 s, a third of them resumes. The voter had under a tenth of a core, and made under 500.
Holding back writes for resumes was not tried: it would also stop them when disks are merely slow.

Four runs on 3c4cfe3, which has these changes, passed with 3.5 million calls during 97 fault episodes. One repeated the failed run's faults under the race detector. The upgrades and installations passed again.
The changes have the same author as the check.
