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

## Owner logs, lazy resumes and withdrawals

The earlier checkers were not kept. This one is `TestPromises`, with 26 promises. A model that wrote none of the product built it and made the reviews below, so they are model-checked.
The machine was shared, at load averages of 50 to 400 on 32 cores. The benchmark's runs had reserved cores.

### Runs

Each is `go -C test test ./faulttest` with these flags. `TestPromises` uses both interfaces, and its six nodes run once with owner logs and once without.

| Flags | Commit | Calls | Violations |
|---|---|---|---|
| `-run TestPromises -promises 5m` | d19e0e3 | 2,127,815 | 0 |
| The same | 77f2820 | 5,160,485 | 0 |
| `-run TestPromises -promises 3m -promises-nodes 24` | 91d0bc2 | 1,592,207 | 0 |
| `-logs -skip TestPromises` | 4298ef4 | 961,762 | 0 |
| `-memory -skip TestPromises` | 39c0755 | 1,018,324 | **1** |
| `-race-nodes` | 39c0755 | 1,124,022 | 0 |
| `-run TestSoak -soak 15m -logs` | cf213b2 | 973,826 | 0 |
| `-run TestSoak -soak 15m` | e86fc78 | 901,654 | 0 |

The first three had 223 episodes of overlapping faults, among them overloads and power losses.

| Promise | Checks in those three |
|---|---|
| P1; P2; P3 and P4; P5 | 2,829,029; 382,566; 2,874,073; 995,363 |
| An error says whether a write was applied; a call returns at its deadline | 459,107; 253,931 |
| Tokens rise; conditions; generations | 1,589,386; 118,306; 131,546 |
| A handle ends only for a cause; an end is final; a token lasts for its grace period | 420,635; 354,263; 110,320 |
| A request id applies once; a reuse is rejected | 3,216,179; 13,074 |
| An event has a cause; it arrives | 127,568; 31,835 |
| Notices of changes; of ends; a cut-off node says so | 1,395; 11,757; 548 |
| Queues; cursors | 3,003,953; 111,269 |
| No early expiry; no late one; locks | 278,612; 127,380; 18,048 |
| Scans; backups | 975,177; 69,520 |

No run found the [idle timeout that passed just before a withdrawal](../design/failed-acquires.md#an-idle-timeout-that-passes-just-before-a-withdrawal), which the simulator found in one seed of 192,400.

### The violation

With `-memory`, `TestLostDiskAfterFullOutage` lost an acknowledged increment. Its owner was killed 18 ms after the acknowledgement, and the test then declared another voter's disk lost.
That disk's segment had the version, and the owner's ended one version earlier. The guarantees exclude this case for `memory` durability, so the test was wrong.
It now stops all commits 250 ms before the kills, and still checks the whole history. A second model checked that change.

### The check can fail

Twenty broken builds ran the fixed faults, which take about 40 s. The checker rejected 17 of them.

| Broken rules | Main violation |
|---|---|
| A write is acknowledged before its commit, a voter's sync or a holder's sync; a new home ignores sealed logs | P1 |
| A local read needs no lease | P2 |
| A sent write is reported as rejected | An error says whether a write was applied |
| A request id runs twice, or a reused one counts as a repeat | Request ids |
| An acquire stores no replaced token | A handle ends only for a listed cause |
| A release causes an event; an outage uses up a grace period | Events |
| A write by key causes no notice; an isolated node answers that nothing is new | Notices |
| A deletion restarts the numbering; a later queue accepts a cursor | Queues and cursors |
| Generations or the holders of locks are ignored | Those promises |

Two more needed 4 minutes of random faults: a resume without a condition, and the release of a dirty record, which lost only one write. **So a short run, as in CI, is not enough for a release.**
The last skips only the first of two checks of a generation, which moves a record without changing an answer.

`TestPromises` leaves these to other tests: transactions, confirmed reads, restored queues, gaps in notices and departures, the repeats of events, and the 10 minutes of a generation.
It does not time calls on a node that is paused or overloaded. Its outages kept restarting the retention of request ids, so the first two histories had 0 and 14 expired ids. A long run now has 80 s without faults.

### The faults of d015576

A script ran each reproduction once against `roamkv dev` of both builds, with default settings.

| Fault | d015576 | 6472045 |
|---|---|---|
| A voter crashes while another pauses | Still blocked after 20 s | A write after 0.4 s |
| One of three nodes crashes while another flaps | Still blocked after 25 s | A write after 0.1 s |
| A plain request id is repeated after 47 s without its partition, or its node | Applied twice | Once |
| A repeat on another node is fenced | The first attempt applies later | It never applies |
| A key with an idle timeout is deleted and set | The new value expires | It stays |
| A read during the holder's absence | The idle timeout ends early | The handle continues |
| An acquire fails while two voters pause | The holder is fenced, and the wrong will is published | The holder continues, and only its will follows its detach |
| A queue is restored under a handle | The cursor skips 5 of 6 new entries | None |
| A cursor of departures on a restarted node | An empty answer | Both departures |
| Five commands on a node without peers | All succeed | All say `TRYAGAIN` |
| One of three subscribers never acknowledges | The others get 60 of 90 events | All 90, once each |
| 10,000 events have no subscriber for 31 s | 20,000 commits | None |
| All nodes drain and restart | None of 900 sessions continues | All do |

Seven new scenarios of the fault suite fail with the executables of d015576, and so do the MQTT example's two new tests with its source. A fast subscriber got each of 300,000 events once.
The slew of a time daemon and the scan of an uncommitted write were tested only in simulation. In the earlier reproduction of that scan, the deletion now commits, so it shows nothing.

These cases remain:

| Case | Evidence | Judgement |
|---|---|---|
| A failed acquire fences the previous handle, if its changes committed or its node dies | Reasoned | Its outcome is unknown, and equals a success whose reply was lost |
| A plain id first reaches a node after its retention | Applied twice after 80 s. A timed id said `request id expired` | Inherent in bounded memory |
| A Redis client's close is delayed | A paused node with 3,000 pipelined acquires fenced 256 of their retries; with 1,200, none | No reply is an unknown outcome. The guarantees had named only the network as a cause, and were corrected |
| `step-time` forgets request ids | They outlasted steps of an hour in both directions | No such fault was found. The caveat is gone, and `TestRequestIDsOutlastStepOfClusterTime` added |
| Calls return late | In an outage, at most 0.61, 0.68 and 0.74 s for 25,000 callers on two processors | No wrong answer, but [still seconds in an overload](../design/deadlines.md#what-remains) |

### Edits to checks

The review read the whole difference from d015576 in the existing files of the fault suite, the simulator and the benchmark's generator, and each commit from c7c95df to 941fc17. The benchmark's history checker is unchanged.

| Edit | Judgement |
|---|---|
| 1cbd7ba gave the end of a demotion 100 leases in place of 5 | **Too loose.** Now 13, which adds the longest time between two tests of bandwidth; 3,000 seeds pass |
| 3e0d236 allowed any write from half of a token's limit | **Too loose.** Now no write before the preload, and no detach until a lease before the limit; 3,000 seeds pass |
| `TestRaceFlushFollowsDirectDelete` was rewritten twice, and the tests of a stalled log once | Each still fails with its mutation |
| 9914f8f exempts a node that has missed the start of logs from L13; 46cd6d4 exempts flushes from R18 | The results of scans and the history are still checked, and scripts catch all mutations of both rules |
| ef862ad restarts a drained node that still holds a log | As for voters. It applied to 4 of 50 drains with logs |
| d10e001 allows a write with logs the wait for its batch | It follows the design, and leaves the bound without logs alone |
| Pairs of faults keep each connection's frames in order | As TCP does. The other schedules reorder frames |
| 97297df extends an overload until its last batch | It excuses late calls and absences, but no stale read or lost write |
| 8a03d3d logs lone writes in the scenarios of logs | Stricter for those. `-logs` and `TestPromises` keep the default |
| The benchmark's steady figures omit restarts | They are reported separately, and their failures still count. Compare steady figures with older ones only in workloads without restarts |
| 142fbbd attributes no loss of copies to a kill if it begins over 10 s after that kill's window | Accepted. It can lower the time to restore copies, and changes no check |
| e944d94 narrows three checks | Each accepts a real but safe behaviour: a late transfer moves a held record, cluster time starts behind after a leader's pause, and a minority is expelled when all data links break |

## Promises that no history check covers

A model looked up the check of each promise that a history of calls cannot show. The tests run in CI. The figures are single runs at df19d415, on two cores of a busy machine.

| Promise | Check | Not checked, or broken |
|---|---|---|
| BR-7, a hot record is damped | `hot-writes-50` cut to 12 nodes, 1,000 records and 100 other operations/s: all 49,941 increments at 5,000/s, 0.4 moves/s, p99 83 ms, no violation | 50 nodes formed no cluster on two cores within 60 s (K31). [Their figures](../design/damping.md) predate the fixes |
| BR-9, bounded hops | The simulator fails any attempt of over 4. `move-churn-24` cut to 12 nodes, at 300 and at 1,000 moves/s: at most 4, no violation. At 1,000, 160 of 36,129 lookups were retried | 20,000 moves/s; 240 nodes |
| SE-23, wrong clocks | `TestWrongClocksMoveDeadlineOnlyBySlew`: a deadline of 10 s was seen after 10.1 and 10.2 s with one of three clocks an hour off, and after 9.57 and 10.55 s with two. The simulator checks T7 | After an outage of all nodes: K256, K494, K610 |
| AV-1, AV-8 to AV-11, AV-13 to AV-17 | The fault tests that the [guarantees](../../docs/guarantees.md#availability) name, and `TestStalledLeaderExpelsNobody` | K22 to K24, K235, K37. The drain above caused no error at 300 moves/s. At 1,000 it overloaded the cores: 22 calls failed in that run, and one took 5.2 s in the drain |
| AV-2 to AV-6, times to recover | `TestRandomPairsOfLastingFaults`, in the simulator | The worst times on real processes; K24, K34 |
| AV-7, under a second | In the run at 300 moves/s, a killed node's devices wrote again after 0.41 s | 25,000 devices, 240 nodes and a frozen machine were not run again |
| AV-12, demotions | `TestShortPauseDemotesNobody`, `TestBackoffGrowsWithEachRelapse`. Every experiment of the simulator checks the shares | |
| AV-18, what failures block | `TestManualHasSharesOfBlockingFailures`, `TestManualHasSharesOfFailuresWithoutLeader` | 240 real processes |
| AV-19, overload | `TestOverloadRefusalsAreNeverApplied`, `TestBurstOnOneProcessorExpelsNobody` | The full load; K25 |
| AV-20, bounded resources | `TestSoak`, `TestDiskUseStaysWithinThreeTimesLiveData` | The test allows 3 times the live data, and the manual says about 2.4 |
| AV-21, the memory limit | `TestMemoryCapRefusesAcquiresUntilHandlesAreReleased`, `TestMemoryLimitOutlastsPause`, `TestIdleRecordLeavesMemoryAndKeepsItsValue` | That three times the limit suffices at 1 GiB |
| AV-22, exit watchers | `TestWatcherReportsEveryKindOfExitAndEnds`, `TestKillOfWatcherTooWaitsForLease`, `TestFalseExitNoticeGivesNoStaleRead` | |
| GO-1, GO-2, contexts and errors | `TestPromises`, `TestOperationWithoutDeadlineUsesConfiguredTimeout`, `TestCancelledContextAppliesNothing` | K25 |
| GO-3, GO-4, start | `TestContextOfOpenLimitsOnlyItsWait`, `TestMisconfiguredNodesAreRefusedAndNothingIsLost`, `TestOpenRefusalsLoseNothing` | |
| GO-5, `Close` | `TestCloseEndsHandlesAndOperations`, `TestCloseLeavesNoOpenFile`, `TestCloseReturnsOnHungDisk`, and goleak | |
| GO-6, `Drain` | `TestAcquiresSucceedDuringDrainDelay`, `TestDefaultDrainSuitsHandleCountAndDeadline`, `TestDrainOfLastNodesEndsHandlesAndReportsTooFewNodes` | |
| GO-7 to GO-10, operations | `TestLocalReadAllocatesNothing`, `TestOperations`, `TestUnmetConditionFailsAllChanges`, `TestContendedUpdatesAllComplete`, `TestTurnHoldsBackOtherWritesUntilItEndsOrExpires` | Since K4, a read is local only with `LeaseReads` |
| GO-11, GO-12, the end of a handle | `TestReleaseOnClosedNodeFailsAndLeavesToken`, `TestEventsReachSubscriberOnAnotherNode`, `TestCallbacksMergeAndNeverOverlap` | K39 |
| GO-13, events and departures | `TestHandleEventsLimitsAndAwaitsItsHandlers`, `TestIsolatedNodeSaysSoAndCatchesUp`. The simulator checks the gaps | 1,024 real departures |
| GO-14, GO-15 | `TestWaitForCapacityWaitsOnlyWhileAcquiresAreQueued`, `TestStatusAndLocateNameNodes`, `TestUpdatedSettingsOverrideNodesAndSurviveRestart` | That `Status` contacts no other node |
| GO-16, no side effects | `TestClusterSurvivesCrashWhileEveryLoggerIsBlocked`, `TestLibraryLinksOnlyListedModules`, `TestCloseEndsPausedWatcher`. Only the commands call `SetGCPercent` | |
| GO-17, GO-18, other packages | `TestEmbeddedNodeServesBothPorts`, `TestCollectorJoinsRegistryOfApplication`, `TestReservedPortIsUsableAndNotReturnedAgain`. The tests of `integration` use the cluster of `roamkvtest` | |

## Kinds of fault that the first tests missed

| Kind | The simulator's experiment | Fault suite |
|---|---|---|
| A second fault just after `healthy` | Loss of a zone after the return of another | `TestZoneLossOnceStatusIsHealthy` |
| An absent coordinator; a long Raft log | Restart with a long Raft log and without one coordinator | `TestRestartWithLongRaftLogAndAbsentCoordinator`. Its 500 entries are small, so only the tests of K70 reach a megabyte |
| A declaration during a split | Declaration during a split | `TestDeclarationDuringSplitLeavesOneOwner` |
| A purge between two commands | Purge between a watch and its transaction | `TestPurgeBetweenWatchAndExecCausesConflict` |
| Wrong clocks beside timed ids | Repeat of a timed id after a step back, and the random schedules | `TestTimedIDAppliesOnceDespiteWrongClocks` |
| Records and results at their limits | Record and results at their limits | `TestLargestRecordOutlastsCrashesOfItsOwners` |
| Memory at its limit | Acquires at the memory limit, and the random schedules | `TestMemoryLimitOutlastsPause`, in `test/knownissues` |

## Long runs on the fixes

| Flags | Commit | Calls | Violations |
|---|---|---|---|
| `-run TestPromises -promises 5m` | aaeb4979 | 1,674,984 | 0 |
| The same, with `-promises-nodes 24` | aaeb4979 | 849,916 | 21, all from [a reused pid](../bugs/settled-leads.md) |
| The same | f072940c | 631,679 | 0 |
| `-run TestSoak -soak 30m` | f072940c | 1,566,401 | 0 |

Of about 160,000 simulator seeds on six commits, those that failed led to K531, K611, the undoing of a change for K34, and three corrections of checks. Seeds 910019910 and 950000518 failed with a late cluster time after clocks had stepped back. The first was traced to K494, and the second only resembles it.

## Replica sets, shards, the feed and the standby

A model that wrote none of the product made this check, so it is model-checked. Its checker is outside the repository, and uses only the Go API, the Redis protocol, the HTTP port and the command line.

### Method

- Clusters of 3 to 9 stable processes, or of 24, ran with up to three ephemeral ones behind TCP proxies. They shared five cores of a busy machine, usually two clusters at a time, and had their data on tmpfs.
  Except at 24 nodes and in the longest run, each process drew `GOMAXPROCS` from 1 to 16 at its start, so the shards differed between nodes and across restarts.
- Every client logged each call and its reply. Shared keys were searched for a linearization. In the others, unique queue entries give the order of the commits. Each node also held up to 600 idle handles, for reclaims.
- The feed had a Go reader, which was checked against each watermark, and a Redis reader, which changed its node for each page. In 12 runs a followed backup and a mirror ran too, and were killed at random, as were the standby's nodes. Each copy was compared with the history and with a final scan.
- The 65 kinds of fault overlapped in about half of the runs. Besides crashes, pauses, broken links, bad disks and overloads, they were: power cuts with closed sets, in a recovery, or with an old and an empty disk;
  the loss of two disks, or of a zone and a node; takeovers and crashes during a pause; crashes beside a `late` member; and rolls of a zone in an overload. A power cut reverts the unsynced writes, or a random part of their sectors.

### Result

On 23de76d3, 25 runs made 5,275,332 calls during 710 faults. Most had 40 to 70 s of faults, and one had 11 minutes. The calls of the overloads, and those that a client checked against its own model, are not in that count.

| Promises | Checks | Violations |
|---|---|---|
| P1: no acknowledged write is lost | 2,121,033 | 0 |
| P2: no earlier handle reads or writes | 2,231,127 | 0 |
| P3, P4: linearizable, never stale | 3,756,194 | 0 |
| P5: every record moves afterwards | 250,218 | 0 |
| An error says whether a write was applied | 1,983,232 | 0 |
| Service without an operator after two failures, or a power cut and one | 11 | 0 |
| Tokens rise | 1,538,693 | 0 |
| Acquires are final, and a handle ends only for a cause | 45,908 | 0 |
| Conditional acquires and generations | 44,640 | 0 |
| Loss and expiry events have a cause, and arrive | 17,628 | 0 |
| Planned stops give the real result | 15,152 | 0 |
| Request ids | 222,798 | 0 |
| Locks | 26,915 | 0 |
| Deletions, expiries and idle timeouts | 56,882 | 0 |
| Notices, client leases and departures | 129,121 | 0 |
| Queues and cursors | 942,744 | 0 |
| Scans, also with filters | 889,164 | 0 |
| Pipelines, transactions and `WATCH` | 57,396 | 0 |
| Users keep to their role and prefixes | 64,764 | 0 |
| Feed: committed states, in order, up to the watermark | 8,310,529 | 0 |
| Feed: the last change arrives | 379,357 | **6** |
| Followed backup and restore to a time | 1,166,337 | 0 |
| Standby and promotion | 802,879 | 0 |
| Times to recover | 161 | 0 |

All six violations are [K1420](../bugs/k1420-feed-misses-spread-write.md), which this check found: the feed lacked a write that was never acknowledged, and that a scan returned.

The bounds in time were looser than the manual's. After two lost disks the limit was 10 s, and six such faults took 0.8, 0.9, 0.9, 1.3, 2.9 and **3.4 s** to serve 300 keys, against the manual's 3 s. That probe repeats a blocked pipeline only after 2 s.

About 50 earlier runs, on four commits from 13c1487e on, made 8.6 million calls during 940 faults. One had wrong clocks, and three the race detector, which reported nothing. Besides K1420, they showed:

| Report | Cause |
|---|---|
| A pause of the leader stalled another node's handle for 1.03 s | The checker had the former bound of 1 s. The manual's is 3 s |
| A cluster with the race detector and 4,096 partitions was not healthy 110 s after its faults, and kept changing its leader | Not traced. Its cores were saturated, as in K31. Two runs with 32 partitions passed |
| 15 runs ended because a node could not listen | Another program had taken the port. The nodes now have their own loopback address |
| In one run, 15 counters of an overload differed in a backup and a standby | Probably K1420. The checker did not yet log those replies; in all later runs the copies had every acknowledged value |

### Broken builds

The checker rejected 35 of 38 broken builds of 59ab6dad, all but two after 15 s of faults.

| Rules | Rejected builds |
|---|---|
| Commits | On one copy, or on a majority; before a voter's or a holder's sync; a sent write reported as not applied |
| Loads | The value before a quorum of headers; the first header; a kept copy of any version; an empty disk as a source; a new set that replaces a closed one; a load that ignores the log; a start position that passes another shard's entry |
| Reclaims | Whoever owns the record; after a grant and a release; from any home |
| Reads | Without a lease; without a round of the barrier; with an earlier round; a scan without a barrier |
| Sessions | Half of the grace period; an event after a release; no inherited event; a close that fails its requests |
| Records | A request id that runs twice, or returns the latest record; a lock, a revision or a queue's numbering that is ignored |
| Feed and copies | No deletions; no barrier; a follower that drops changes; a restore that passes its time; a promotion that ignores the source's tokens |
| Users | A prefix that is ignored, for keys and for events |

The kept copy needed a new fault, a power cut while an ephemeral node is paused. The earlier round needed 40 s of overlapping faults. The read without a round and the reclaim from any home each caused only one stale read.

These three passed:

| Build | Probable reason |
|---|---|
| A reclaim ignores the owner's tail (H27), in two runs | The records that it reclaims were idle, and so already flushed |
| A time is closed while a write is in flight (F2), in two runs | The write arrives before the round's scan, which needs the same voters |
| A promotion ignores the source's clock and the time since the last report, and owners keep their records (M31) | The last reported term still exceeded every token |

### Not covered

- More than 25 nodes, more than about 20,000 records, and so checkpoints, cold segments and full windows of loads (B18), on which safety does not depend.
- Real disks and real power cuts, asynchronous syncs in the runs with disk faults, TLS for clients, and client libraries.
- The roll from format 5, declarations that lose data, imports, changes of the users' file, and the hour of a cursor or an event.
- That a loss event comes only once without faults, and that a node is demoted in time.
- A restore to a time was checked in 6 runs. In 6 others the command refused, with exit code 3.
