# Simulator

The design's models covered each layer alone. The simulator runs the real code of all layers together, and must be cheap enough for a million schedules in a quarter of an hour. Costs below are from a shared 32-core AMD EPYC virtual machine with other jobs running.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Parallel runs | Worker processes, because etcd raft draws election timeouts from `crypto/rand`; or goroutines | Goroutines. Membership runs its own election timer, so Raft's draw has no effect. The process version was written first and deleted. A test compares the digests of repeated runs. |
| Cost | Production timeouts, or scaled ones | A 200 ms lease and at most 6 partitions and 10 keys: 15 to 22 ms of CPU a schedule. Handling membership frames was 31% of the first profile, and porcupine 7%. Scripted scenarios use the production settings. |
| Unknown outcomes in the checker | Leave them open for ever; or bound them | Left open, a run of 15,000 schedules finished 6,100 in 103 s, because some searches were exponential. Every operation now reads the state that it replaces, so an unknown write of a unique value is either closed at its first observer or dropped. The other unknown writes are capped at 6 a key. Then 10,000 schedules took 16 s on 12 cores. |
| Where core installs a map | On the goroutine that received it; or at the next data tick or data frame | The latter. It adds up to 10 ms on an idle node, but no lease waits for a data mutex. Not measured against the alternative. |
| Which sends arm the peer monitor | All; or those that expect an answer | The latter. Otherwise every acknowledgement on a quiet link costs a ping and a reply. |

## The first version was too weak

It passed 10,000 schedules at once, which proved little. Removing one safety rule at a time (`go build -overlay`) showed that 600 schedules missed 13 of 21 removals, among them acknowledging before the fsync and reading without a lease. Three causes:

- About five faults were active at a time, so the cluster was mostly unavailable. Most runs now allow one to three.
- A lost write shows only if its owner fails before the next write. The simulator now inspects the voters' stores at every commit and map change, and has cold keys.
- A stale read needs a read at the former owner at the right time. Each write is now followed by one.

| Rule removed | First version, 600 schedules | Second version |
|---|---|---|
| O7: lease check of a local read | missed | 3 failures in 54 |
| O7: confirmation | 1 failure | 3 in 134 |
| R1: acknowledge after the fsync | missed | 3 in 213 |
| R6: remove unlisted keys | missed | 3 in 132 |
| R6: keep accepted writes | missed | 2 in 2,500 |
| R8: read every disk | 2 failures | 3 in 98 |
| R2: check the number | missed | 2 in 2,500 |
| M1: drop frames for another incarnation | missed | 1 in 2,500 |
| O8, O10, O13 (stored result, floor), M3, M6 | 3 failures each, in 12 to 184 | not repeated |

Seven removals still survive 2,500 or more schedules. A scripted test catches each:

| Rule removed | Test |
|---|---|
| O2: keep refusing a sequence | `TestRaceRefusedTransferIsDuplicated` |
| O2: ignore an old transfer | `TestRaceOldTransferArrivesAfterReacquire` |
| O11: ignore a release during a transfer | `TestRaceAuditReleaseCrossesTransfer` |
| O13: the floor of a purge | `TestRaceForwardIsRetriedAfterItsResultsAreDropped` |
| R1: refuse a lower sequence | `TestLowerSequenceIsSuperseded` |
| R9: wait for every list | `TestPurgeNeedsExactVersionInEveryList` |
| M1: install the sender's map first | `TestRaceMessageOvertakesMap` |

## Defects found

| Defect | Frequency | Fix | Test |
|---|---|---|---|
| **Wrong answer.** A scan used a read quorum. Lagging former voters, or one cut-off voter of two, returned data older than an acknowledged write. A load is safe with a read quorum only because it writes back. | 6 in 6,100 | A scan needs a write quorum, as a confirmation does | `TestRaceLaggingFormerVotersAnswerScan` |
| A node outside the map never found a leader whose address had changed, although it was among the leader's seeds | 2 in 100,000 | The leader announces itself to one seed per lease | `TestLeaderFindsNodesWithStaleSeeds` |
| A restarted coordinator had every report, but all from before the newest marker, and never asked again. A drain had meanwhile left it one of two voters, so no leader was ever elected. | 1 in 60,000 | It repeats its requests until the highest log has the marker | `TestRecoveryRequestsReportsThatPrecedeItsRegistryAgain` |
| With one coordinator, the leader admitted no third member until it had promoted the second. A draining second member was never promoted and could not leave. | 1 in 150,000 | Draining members do not count | `TestNodeJoinsWhileSecondMemberDrains` |
| Records without a handle that were read between any two sweeps were never evicted, and refused every acquire on a full node | 1 in 150,000 | From 85% of the limit they are evicted regardless | `TestBusyRecordsDoNotStarveAcquires` |
| That fix exposed another: the newest record fills a released position, so the sweeper evicted only new records | 2 in 140,000 | An eviction skips that position | `TestEvictionReachesIdleRecords` |

After these fixes, 138,111 fresh schedules (seeds from 2,000,001, commit 758da5c) ran without a failure in 271 s on 12 cores. The slowest took 8.7 s.

One more was found while writing the model: outside membership, core answered `ErrFenced` to a retry with a token and a request id, although its first attempt might have run. It now waits for the owner's answer (`TestTokenOutsideMembership`).

## False positives

- The store check failed 20 of 2,404 schedules at first. A delete can reach the voters and be purged although its owner died before it saw the commit. The check now tracks the tombstones that voters store.
- With `MaxPendingRequests` at 12, the final phase's own 10 requests and the expiry hints were refused, as documented (1 in 150,000). The small limit is now 24.

## 1,000 nodes

`simulate -fleet 1000`, production settings, 4,096 partitions, nodes started over 5 s. Times are simulated and include no CPU cost. The run took 46 s.

| Event | Lost node's record written after | Full redundancy after | Epochs |
|---|---|---|---|
| Formation | | 5.3 s | 59 |
| One node lost | 1.06 s | 7.3 s | 4 |
| The Raft leader lost | 1.38 s | 7.6 s | 4 |
| A zone of 10 lost | 0.99 s | 7.3 s | 12 |

No other node was expelled.

## Defects that took a million schedules

Seeds 10,000,000 to 11,039,999 gave nine failures, of two kinds. Shorter runs had shown neither.

| Kind | Cause | Fix |
|---|---|---|
| No leader, for ever | A restarted coordinator collected its reports, and then learned of a configuration that none of them contained. It never asked again | It drops reports that lack the known marker |
| Two maps for one epoch | The bootstrap node came back on its first disk while every other node was unreachable, and took new, empty nodes for the initial ones | Its witnesses must be its seeds |

The second cannot be closed by the bootstrap node alone: a first start among initial nodes that have moved looks exactly like an old disk among new
nodes. Waiting for every seed was tried, and blocked clusters that list nodes which do not exist yet. The rule as built prefers waiting
to forking, and assumes that the bootstrap node's join addresses name initial nodes or members. The simulator now gives the bootstrap node only such
addresses, and plays the operator who updates them when it reports that it waits. A first version of that left a lone node that moves
with no seed in common with its first peer, and failed about 200 schedules by itself.

Seeds 20,000,000 to 21,039,999 then ran without a failure. `creation.md` describes the rule that later removed the assumption.

## Unknown writes that nobody saw

Seeds 30,000,000 to 31,039,999 ran at f2e06e9, on 40 machines of 8 cores, in 67 to 107 s each. One failed, and it was a false positive.

In seed 30,170,115 a record had an idle timeout and an expiry. Two writes of unknown outcome removed the expiry, and an acquire of unknown outcome replaced their value before anyone read it.
The record later expired as idle, rightly. The checker drops unknown writes that nobody saw, so in its model the record had to expire first, which removes the idle timeout.
The trace shows both writes committed without a deadline. The comment that the shortcut "can only reject more histories" was true; that it rejects no legal one was a wrong guess.

| Option | Verdict |
|---|---|
| Keep every unknown write | Rejected before: the search is exponential |
| Exempt unknown writes from the expiry | Not built: it accepts a missed expiry when no such write exists |
| **On a failure, search again with the dropped writes** | Chosen, for keys with an idle timeout. The model is unchanged, and a search that takes 10 s counts as a violation |

The second search runs only after a failure, so no other seed's result changes. `TestSpecification` has the history, with and without the unseen write.

## Stuck at the memory limit

At 6df19c7 about 1 schedule in 20,000 failed P5, among them seeds 40,007,044, 40,011,647, 40,067,791 and 40,083,630. Each had ten keys and a limit of 3,000 bytes.
The final phase acquired all records at once, which took a node past 100%. Its increments were refused, it kept the handles, and every further acquire was refused too.
The first guess, that event timers kept the sweeper from evicting, was wrong: the entries had handles.

| Defect | Fix | Test |
|---|---|---|
| The limit was checked at submission only, so a backlog of 500 acquires took 121,390 of 20,000 bytes | It is checked until the first lookup. Only the acquires in flight can exceed it | `TestBacklogOfAcquiresStaysWithinMemoryLimit` |
| A full node refused to replace its own handle, which takes no memory | Such an acquire is exempt | `TestFullNodeReplacesItsOwnHandle` |
| With no handle at all, reads refilled the node after each sweep, and every acquire was refused | Before a refusal, the newest 64 entries are candidates for eviction | `TestReadsSinceLastSweepCauseNoRefusal` |
| The simulator expected a node to grow a record while its own handles filled that node | It releases the handle after a failed increment. Every node must still complete every step in the same time | |

A check after the transfer would be exact, but was not built: the refusal would already have ended the former holder's handle.

Seeds 1 to 3,000, forced to one node, ten keys, the low limit and a request id on every write:

| Build | Stuck |
|---|---|
| Before | 36 |
| First two fixes | 8 |
| First two, and the simulator's | 1, which showed the third defect |
| All three, without the simulator's | 55: more acquires succeed, and none of the refused writers releases |
| All four | 0, and 0 in the next 17,000 |

## Defects that the rule checks and experiments found

[Mutations](mutations.md#checking-rules-not-only-promises) describes both. None of these gave a wrong answer.

| Defect | Fix | Test |
|---|---|---|
| No leader for 20 s, with a round trip above the election timeout. Each winner stepped down before its first acknowledgement. Its follower had reset its back-off, so it won next and failed alike | A follower resets it only when an entry of that term commits | `TestLeaderThatCommitsNothingResetsNoBackoff` |
| All links were equally slow and traffic was sparse. The only member with two observers was compared with nobody, and demoted | It is compared with the others' single observations | `TestSoleMemberWithTwoObserversIsComparedWithTheOthers` |
| With the other two voters expelled, a spare got the owner's previous request from a reused buffer. It showed as a retransmission by a former owner | The request is built for the spare too | `TestSpareGetsItsOwnWriteIfNoOtherVoterIsMember` |

The checks' false positives each came about once in 5,000 to 30,000 schedules:

| Check | What it overlooked |
|---|---|
| N6, the grace deadline | A suspended owner undercounts the time since a departure |
| H6, the cause of a handle's end | An expelled node can still acquire through expelled voters, and its grace period counts from the expulsion |
| M6, one process for each start number | A pruned ID has the start number 0 again |
| R1, the sync before an acknowledgement | A tombstone from before a restart was purged and stored again |
| T4, the poll after a jump | A leader whose only member has left has nobody to poll |

One more, at 1 in 130, restated that a refusal first evicts records, just as eviction moved into the sweep. A check that repeats the implementation changes with it.

Queues are hashes whose enqueue also sets a field. Five enqueues of unknown outcome took the checker 5 s, because each order is another state, so each counts twice towards the limit on unknown writes.

## Stale reports and the slew's lead

At c8ed32f, seeds 80,000,000 to 80,179,999 gave five failures of two kinds.

**A sound node was demoted for a broken link** after two of its peers had paused (seed 80,028,938, and also 3,761 and 52,052,217). A node withdraws a report of silence only at its next check of its peers,
and sends that with its next renewal. The leader ignored the report while the peer was paused, but counted it from the peer's first renewal on. Two pauses that ended 95 ms apart added up to `DemotionDelay`.
M8 had the same defect, which no seed showed: after a long pause in an overload, the report was already old enough to expel one end at once.

| Option | Verdict |
|---|---|
| The sender withdraws its report sooner | Not built: the report is still a renewal old |
| Ignore reports about a member for a lease after it resumes | Too short, and the scripted test failed. The lease is 400 ms, and a report can be 450 ms old |
| **Ignore them for a lease plus `DemotionDelay`, which is scaled like the interval of the checks** | Chosen. M8 still counts a report that preceded the pause, so a member that is always late can be expelled |

The tests are `TestPausesOfPeersAreNoBrokenLink` and `TestReportFromPauseExpelsOnlyIfItOutlastsThePause`.

**Cluster time was 1.0 to 2.4 ms ahead of exact clocks** in the other four. That is a false positive: the leader measures wall clocks against the members' estimates, and slewed forward because most of those lagged.
In three seeds they lagged by less than a grant's delay, so no grant moved them (T2). In 80,042,623 they lagged by 42 to 490 ms after suspends, and a new leader had the exact time.
The check now accepts the lead of a grant only if a lagging renewal preceded it and a slew of 5% can have caused it. Random seeds still catch all eight mutations of T1 and T8 from c8ed32f.

Later seeds gave more false positives:

| Seed | Check | Evidence | Correction |
|---|---|---|---|
| 80,345,203 | H11, a missing event | Its first delivery was lost. A full restart with slow clocks then set cluster time back by 5.4 s (T6), so the next was not yet due | The timeout begins when cluster time has regained its maximum |
| 80,401,473 | N6, the grace deadline | A resume reached one voter and never committed. The next owner loaded the former holder, whose departure it had not seen | The check is skipped if the last commit gives the token another holder |
| 80,423,624 | P5, an expiry | All nodes lost power 102 ms after cluster time was first set, and before its commit. It restarted at a clock that was 23 minutes slow (T6) | No deadline is awaited after a setback of a minute |
| 91,179,549 | B2, the window of acquires | One of two lookups was a resume, and resumes had just got their own window | Resumes do not count |

The profile is flat, at about 60 ms of CPU a schedule with 32 workers. Profile-guided optimization gained 7%, and smaller heaps lost 13% or more. Neither is used.

Seeds 90,000,000 to 90,435,690 then ran without a failure at 9708c93.

## An overload that one node reported

Once outstanding pings were kept (ff66785), seed 85,156,044 did not expel a cut-off node within 40 leases. It was the only member with two observers, so it was compared with the single observations, which were all its own.
The leader took those for an overload, in which M8 waits. Now only members with two observers can show one (`TestRoundTripsOfCutOffMemberShowNoOverload`).

The one failure hid a frequent delay. With every seed forced to that experiment:

| Build | Expulsions | Later than 10 leases |
|---|---|---|
| 9708c93 | 2,239 | 0 |
| 96854f3 | 2,239 | 96 |
| With the fix | 4,482 | 0 |

## Owner logs and lazy resumes

The experiments about logs, sessions and request ids are described in [Mutations](mutations.md#after-owner-logs). These failures were real:

| Defect | Frequency | Fix | Test |
|---|---|---|---|
| **A lost write.** A late batch answered a confirmation that the voters had been asked for too, and their request kept running. The record left and returned, the voters refused the old sequence, and the owner dropped the entries of the new one | 2 in 500, minutes after 852675f | The first answer cancels the other request, and a refusal names its sequence | `TestRaceLateBatchAnswersConfirmation` |
| A scan's page was read before a write-back and sent after it, so the replaced copy counted as settled (R16) | 14 in 800 had the state, and none a wrong answer | A voter also lists a copy whose stored sequence has risen since the page was read. See [Scans](scans.md) | `TestRaceWriteBackArrivesWhilePageIsRead` |

These were false positives:

| Check | What it overlooked |
|---|---|
| M6, one leader for each term | A status has the term of the latest known leader. A paused leader resumed, and learned of its own replacement, which had the same name |
| O11, a refusal at the memory limit | The record that is being acquired counts as retained, since its handle would keep it |
| H20, the wait for a report | The check saw reports only for the six handles that a simulated client retains |
| D3, a demotion in an idle cluster | The simulator shortens the back-off, but not the time between two tests of bandwidth |
| R18, the number of a write-back | A flush can precede the batch that holds a logged write-back |
| M3, the time to an expulsion | A node has no watcher before its first heartbeat |
| H17, the pace of the sweep | The recovery of a log hints at its records, and each report then starts a resume |

The profile is still flat: rule checks take 28%, membership 24% and allocation 13%, and fault pairs 14% although they are 1% of the seeds. Nothing was changed for speed.

## Failures in 360,000 schedules

A schedule now costs 0.12 s of CPU, so a million take 33 core-hours. No check takes over a tenth of the profile, and nothing was changed for speed.

| Commit | Schedules | Failed |
|---|---|---|
| 6472045 | 19,207 | 1 |
| ab2d906 | 41,900 | 1 |
| d3d600b | 67,458 | 1 |
| 855f5bc | 192,400 | 6 |
| e944d94 | 18,286 | 0 |

Another 24,150 ran while the experiments of ab2d906 were written. Seed 301,905,412 of 855f5bc gave a wrong answer, which [Failed acquires](failed-acquires.md) explains.

**One defect remains (M15).** In seed 301,309,107, a coordinator lost its links to both others. It had a relay after 0.30 s, but its next renewal left 65 ms later, and it was expelled for 0.1 s.
[K34](../bugs/k34-working-nodes-expelled.md) has the fix.

The others were errors of a check or of the schedule:

| Seed | Check | Trace | Correction |
|---|---|---|---|
| 1,282 | L2, the limits | An expelled owner logged the key between an entry and its repetition, which then counted as a new write | It is compared with the same owner's last entry |
| 202,022,604 | B2, the window of acquires | Logged writes waited, so that window was twice as wide, as B2 says | None: logged writes have since lost their wider window |
| 203,046,869 | M8, no expulsion if all links fail | Two members had reported five failing links and the others four, so a majority remained | No expulsion once all have reported every link, and always a majority |
| 301,400,834 | H3, the handover of a held record | The transfer had stopped waiting for a resume (O5), which committed while the dirty record awaited its flush | Such a transfer is exempt |
| 301,506,462 | T1, a lag of 1.19 s | The first leader stalled for that long, and then read a wall clock from a queued message (T6) | The check allows the age of the reading, and the docs state this effect |
| 301,508,295 | M3, two faults | The second target had become a fourth Raft voter 20 ms earlier, beside the first, so Raft had no quorum | The target is drawn again |
| 301,808,508 | P5, a node never rejoined | Both other nodes moved while it was paused and replaced, so neither side had an address of the other (M7) | Seeds include the paused process |

One experiment showed a weakness of D2. An outstanding ping counts with its age, so a round trip longer than the span of the nine samples is reported as a sawtooth: about 620 ms read as 88 to 567 ms.
In an overload, 2 of 400 such nodes were only `saturated` after ten leases, and not `slow`. The product is unchanged, and the experiment uses twice the threshold.

## A suspend beside a short retry window

Seed 400030628 at 8035a88 applied a timed id twice. A node was suspended for 0.83 s, which is below the 1 s that it notices (T3), and a new leader continued from its estimate.
Cluster time thus went back by twice that schedule's retry window of 0.4 s, and a request floor in the future refuses nothing. The product's window is 40 s, so such schedules now pause a node instead of suspending it.

That also removes long suspends from those schedules. Two cases could set cluster time back far enough at the product's settings. Both are reasoned, and neither has been run:

- All nodes restart while most coordinators' clocks are behind.
- One of three nodes is suspended for minutes while another is down. It resumes, the third drops the id and restarts, and the new leader has only the suspended node's estimate (T4).
