# Do the tests notice a missing rule?

## Problem

All tests passed, and so did the simulator's schedules. That says nothing about a test that would also pass without its rule. The ownership tests had never been seen to fail.

## Options

| Option | Verdict |
|---|---|
| A switch in the product for each rule | Rejected: it ships a way to lose data, and clutters the protocol |
| Mutating every operator automatically | Not tried: most mutants would concern limits and metrics, and each survivor needs a reader |
| Patching by hand, once | Done first for membership, replication and storage. It cannot be repeated after a change |
| A table of text patches, compiled with `-overlay` | Chosen: `internal/testing/mutation`. The cost is that editing a patched line fails `TestPatchesApply` until the patch follows |

## Result

Each mutation fails the tests that it names. The counts and the tables below cover the first 173, of which a few have since changed with their rules; `internal/testing/mutation` has the current list. One of M3 once survived because a newer rule covered its test; it is now tested under a new leader, where that rule does not apply. No defect in the product turned up, by mutation or by reading the code of each rule.

The simulator can reach 162 of them; the others are in the storage and transport packages, or need a cluster to be created twice. Seeds 1 to 1,500 caught 101, and the 320 seeds of the quick set caught 94. Of the 27 races below, 1,500 seeds caught 18. So a clean run of the simulator does not replace the scripts. Some survivors only cost time, or are covered by a second rule, but the schedules also miss real ones: most of M6, the confirmations of O7, and the purge (R6, R9).

The benchmark's checker was shown to fail too. In a run of 4 nodes, 200 records and 2 s with one kill:

| Build | Violations |
|---|---|
| Unchanged | None |
| Replaced handles still write | 81 applied though fenced, 129 forked, 80 stale |
| Voters acknowledge without storing | 58 lost, 51 forked, 64 stale |

## Strengthening the simulator

The survivors had two causes: a race of three or four ordered steps, which independent faults almost never produce, or a broken rule whose effect needs a second failure to show.
`simulator/sequences.go` now injects three such races with random targets and times, and new checks look at state directly. Of the 160 reachable mutations that both runs have,
seeds 1 to 1,500 caught 99 before and 105 after. The product changed between the runs too, and the changes were measured together, so the attribution is by reading.

| Change | Mutation | First failing seed, before and after |
|---|---|---|
| Replies that follow a takeover | O7 an earlier write confirms a later read | -, 141 |
| | O7 an earlier confirmation answers a later read | -, 985 |
| A delete that one next voter misses, and a check after each removal | R9 a purge does not wait for every list | -, 691 |
| A coordinator that changes sides with an old log, and one leader per term | M6 a message with another start vector is accepted | -, 1210 |
| | M6 a restarted coordinator trusts its disk | 243, 41 |
| | M6 recovery needs one report fewer | 250, 46 |
| The bootstrap node's first disk among new nodes | M7 the bootstrap node is the only first coordinator | new, 7 |
| New voters have a durable sync mark | R5 a sync is reported before it is durable | -, 1 |
| Replaced handles are told, and a stale generation ends no handle | O2 the handle is not told; an older generation takes the record | -, 1; -, 5 |
| None in particular | R4 an absent key is not written back; O5 a node ends its acquire's handle before it exists; O13 a batch runs after its origin's next one | -, 81; -, 5; -, 1010 |

Four are no longer caught. "O2 a former owner still reads from memory" is now also prevented by the removal of the entry. The others (M1 a frame from an expelled incarnation, M3 a lease table
survives another term, R4 a reply to an earlier load) had failed at seeds 194, 361 and 1119, and were not investigated; more kinds of fault make each one rarer.

The gain is small. Eleven of the 17 mutations of M6 still survive, as do two of R6, two of R9 and three of O7. Most of those of M6 seem to need a second rule to fail as well: a forgotten vote, for example,
is also voided by the start vector. "ConfirmRead trusts the lease" needs clocks outside the fault model. The scripted tests remain the only guard of these rules. The tables below keep the seeds of the first run.

## Checking rules, not only promises

The list then doubled, with many rules about availability and load, which the simulator did not check at all. 150 seeds caught 125 of 355 mutations.
The denominator is now mechanical: every mutation of a package that the simulator links, whether or not a schedule can reach it.

The guess was that the survivors needed rarer schedules. A build with a counter at each patched line showed the opposite: most of them ran in most schedules.
"A voter accepts any number" changed a decision in 97 of 150, and no promise broke. So the oracle was weak, and the steps below begin with it.

| Step | Caught |
|---|---|
| Before, 150 seeds | 125 of 355 |
| Checks of each step's frames, store and results (`rules_*.go`), together with replayed packets, bursts and keys that go idle after a failure | 232 of 359 |
| Schedules with one kind of fault, in which only its targets may be expelled or demoted, and by a deadline (`experiment_*.go`) | 284 of 359 |
| Further checks of both kinds, faults at a change of incarnation, and more seeds | 309 of 359 |
| Faults at a node that has just acquired records, second faults during a drain, and overloads | 325 of 369 |

Those rows are cumulative, since only survivors ran again, and they used the seeds that guided the work. The result below is one run at 7440e9f on unused seeds:
`go test ./internal/testing/mutation -timeout 2h -v -run Simulator -seeds 1500 -first-seed 71000000`. It took 105 minutes of CPU.

| Seeds | 15 | 150 | 500 | 1,000 | 1,500 |
|---|---|---|---|---|---|
| Caught, of 375 | 188 | 284 | 320 | 325 | 329 (88%) |

The old simulator was not run at 1,500 seeds on this list. A schedule costs about 45 ms, as before.

The figure has two limits. The checks and experiments were written with the survivors in view, so it overstates the chance of finding an unknown defect. And a rule check shows that the code
follows a rule, not that the rules suffice: only the history and the invariants test that. The experiments are close to scripts with random parameters.

Of the 46 survivors, by reading:

| Why | Count | Examples |
|---|---|---|
| Another check covers the rule, or it guards against input that no correct node sends, or against threads | 11 | M1 an incarnation is reused; O2 a former owner still reads from memory |
| It costs only time, memory or packets, and nothing checks that | 14 | B9, B10, B12, R14, R15 |
| No schedule has its set-up | 8 | Two creations at once; a declaration without a leader; a repeated acquire with a request id |
| A check exists, but the race is too rare | 13 | Three of H7; two of O13; M3 a lease table survives another leader's term |

A build for each mutation was too slow for trials. A throwaway generator put all of them into one binary behind a switch, and ran each only on the seeds that reached its line.

## After owner logs

The list grew by half, and the share of reached mutations that random seeds catch fell to 66%. The target was 85%, and it was missed.

A build for each mutation had become too slow. Now one binary has a copy of each patched function, and `ROAMKV_MUTATION` selects one; four mutations still need their own build.
Probes at the patches record which seeds reach a mutation, and only those run. The named tests catch all 641 mutations of cdfcfb4, in 3 minutes.

The first such run found seven mutations that their tests no longer caught. Four tests took a surviving handle as proof that its record had not moved, but handles now resume.
In the other three, a newer rule ended the scenario before it reached the patched line.

About 50 experiments were then added, for log holders, sessions, request ids, withdrawals, broken links, watchers and backlogs, and the odd seeds rotate through all experiments. The command is
`go test ./internal/testing/mutation -timeout 2h -v -run Simulator -seeds 900 -first-seed 73000000`, with the seeds of each row:

| Commit | Seeds | Reached | Caught |
|---|---|---|---|
| 827baf7, before | 400 from 71000000 | 530 of 560 | 350 (66%) |
| 1cbd7ba, with the fix of 696a6c2 | 900 from 73000000 | 572 of 598 | 461 (81%) |
| The survivors again, shortly before 684a8e8 | 900 more, from 73000900 | 574 | 475 (83%), cumulative |

The second run reported 471. Ten of those failed on a check that also had false positives, so they count as survivors; the third run caught five of them. It also reported a mutant that only
dereferences nil, which is not counted. The first two rows differ in their number of seeds, but the first 400 of the second row already reported 460.

As before, the experiments were written with the survivors in view, so the figure overstates the chance of finding an unknown defect. The largest groups of survivors are M8 (9), B2 (6), and H7, M6 and R17 (4 each).
By reading, most of them cost only time, are covered by a second rule, or need a rare race.

## Rules about load and links

Most survivors that seeds reached cost only time, and nothing measured that. So 28 experiments were added, for windows, saturation, slow voters, resignations, drains and queues.
New checks of every step cover the choice of the spare, sync reports, expired records in scans and gaps in the departures. Writes in format 3 now also go through proxies (R13), which no schedule had done.

| Commit | Seeds | Reached | Caught | Of the reached | Of all in the simulator's packages |
|---|---|---|---|---|---|
| 6472045, before | 600 from 1000 | 566 of 599 | 466 | 82.3% | 77.8% |
| cf213b2 | 900 from 74000000 | 586 of 604 | 509 | 86.9% | 84.3% |

The second row is one run, on seeds that did not guide the work. It includes 4 mutants that end in a runtime error and not in a check; without them, 86.2% of the reached are caught.
The 900 seeds of the previous section caught 81%. Each experiment gets only about four of 900 seeds, so several mutations that one range catches survive another.
The experiments were again written with the survivors in view. The named tests catch all 644 mutations of e944d94.

Three new experiments passed without their rules, which only the mutations showed:

| Experiment | Why | Correction |
|---|---|---|
| A leader without data links hands over (M8) | Presumably it was demoted as slow, which also moves the role | It keeps one link |
| A resume has no timeout (H17) | Presumably its load continued, and the report started another resume | The grant is delayed instead |
| Voters stay in two zones (R17) | With three nodes, the slow voter has no successor | Removed |

## What went wrong

- **Rules without a script.** 29 tests were added, 17 of them in `internal/protocol/ownership`. They cover, among others, a lease granted by a round older than its request, a write or confirmation that confirms a later read, and a change of home during a load or a transfer.
- **`TestLoadReturnsHighestVersionOfReadQuorum` passed with a quorum of one**, and when the load took the first copy. The voter with the newest copy always answered first.
- **`TestRaceAcknowledgementsUnderDifferentNumbers` passed when old replies were kept.** The missing majority of the next voters hid it.
- **`TestRaceLoadFindsNothingWhileReleasedWriteIsInFlight` failed for the wrong reason**: its set-up relied on the rule. Read why a mutant fails, not only that it does.
- **A new test of O4 was vacuous at first.** With the default timeouts, the requester has retried before the owner gives up, so it drops the faulty handover and loads.
- **The first build without fencing passed the benchmark.** The local check was gone, but the forwarded call is also marked as fenced.
- **Other rules are enforced twice too**, so their mutations remove both checks. A duplicated forward meets the relay's serial and the batch's stored result. A grant of an earlier term meets the term check and a cancelled id. An inherited expulsion is covered by the wait for an entry of the leader's own term and by the ReadIndex round.

## The races

Each of these breaks a plainer draft of the protocol. *Seed* is the first simulator seed that fails, `-` if none up to 1,500 does, at commit ca5f06d.

| Race | Mutation | Test | Seed |
|---|---|---|---|
| An owner refuses a transfer, and a duplicate of it arrives later | O2 a refused transfer is accepted later | `ownership.TestRaceRefusedTransferIsDuplicated` | - |
| A duplicate of an old transfer reaches a node that has acquired the record again | O2 an old transfer takes a newer record | `ownership.TestRaceOldTransferArrivesAfterReacquire` | 5 |
| An owner is expelled between its handover and its answer to the home | O9 an expulsion cancels the transfer | `ownership.TestRaceOwnerIsExpelledAfterHandover` | 27 |
| A report reaches the new home again after its record has moved | O8 a report applies twice | `ownership.TestRaceReportIsRetransmittedAfterMove` | 35 |
| An expelled owner fails a compare-and-swap from its memory | O7 a result needs no lease | `ownership.TestRaceExpelledOwnerAnswersFailedCompareAndSwap`, `simulator.TestRaceExpelledOwnerAnswersFromMemory` | 109 |
| The network duplicates a forwarded increment | O10 a duplicated forward runs twice | `ownership.TestRaceForwardedIncrementIsDuplicated` | 1 |
| A grant is lost, and the retry makes the home send the requester a transfer | O5 a transfer waits for any outstanding id | `ownership.TestRaceRequesterMissesGrantAndRetries` | 44 |
| Every grant has a competitor's transfer right behind it | O5 a node hands over before its load and acquire finish | `ownership.TestRaceEachGrantIsFollowedByTransfer` | - |
| A lookup waits in the queue until it is retried | O3 a retry loses its position | `ownership.TestRaceQueueWaitExceedsRetryInterval` | - |
| The directory lists a node that never took the record | O10 a node does not disown a record that it never got | `ownership.TestRaceDirectoryNamesNodeThatNeverAccepted` | 1 |
| The answer to an audit arrives during a transfer | O11 a release applies during a transfer | `ownership.TestRaceAuditReleaseCrossesTransfer` | - |
| A grant is duplicated after the record has moved on | O5 a grant or handover for any id is accepted | `ownership.TestRaceDuplicateGrantRestartsLoad` | 9 |
| A node from an abandoned reconfiguration returns with a key that has since been purged | R6 a key that no source holds is kept | `replication.TestRaceAbandonedMemberReturnsAfterDeleteAndPurge` | 66 |
| Power fails during a copy, and one disk comes back old | R6 a next voter clears its disk first | `replication.TestRacePowerLossDuringCopyWithOneOldDisk` | 97 |
| A load finds no copy, and then a former owner's write arrives | R4 an absent key is not written back | `ownership.TestRaceLoadFindsNothingWhileReleasedWriteIsInFlight` | - |
| A load runs while an expelled owner's write is accepted but not synced | R1 a load misses unsynced writes | `replication.TestRaceLoadWhileExpelledOwnersWriteAwaitsSync` | 6 |
| Replies to a copy arrive after the commit and a purge | R2 copy data of an earlier exchange is applied | `replication.TestRaceCopyDataDelayedPastCommitAndPurge` | - |
| Replaced voters, unaware of it, confirm an expelled owner's read | O7 a confirmation needs no majority of next | `replication.TestRaceLaggingFormerVotersConfirmExpelledOwnersRead` | - |
| A coordinator loses its disk with its vote in flight, and is asked again in that term | M6 recovery needs one report fewer | `membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk` | 250 |
| A coordinator returns on an old disk during a change of the coordinators | M6 recovery covers only the last configuration | `membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration` | - |
| A grant reaches a restarted node that uses the same lookup id | M1 a frame for another incarnation is accepted | `simulator.TestRaceGrantDelayedPastRestart` | 1265 |
| The commit of one set of next voters follows its replacement in the Raft log | M1 a change applies to any epoch | `membership.TestRaceCommitDecidedOnOldNext` | - |
| A home changes by a drain, with no expulsion | M4 a drain keeps the home term | `simulator.TestRaceDrainMovesHome` | 1 |
| All nodes restart before the first reconfiguration | R8 the first voters write no sync mark | `replication.TestRaceFirstFullRestartBeforeAnyReconfiguration`, `simulator.TestRacePowerLossBeforeAnyReconfiguration` | 4 |
| A node joins in the epoch in which a home changes | O8 the home waits for a member that never reports | `ownership.TestRaceJoinAndHomeChangeShareEpoch`, `simulator.TestRaceJoinAndHomeChangeShareEpoch` | 1 |
| An increment is retried after a delete | O13 a tombstone drops its stored results | `ownership.TestRaceIncrementIsRetriedAfterDelete` | 4 |
| A member asks a new leader for a lease while its expulsion is uncommitted in that leader's log | M2 a leader grants before it has applied its inherited log | `membership.TestRaceNewLeaderInheritsUncommittedExpulsion` | 151 |

## The other mutations

### Membership

| Rule | Mutation | Test | Seed |
|---|---|---|---|
| M1 | A frame from an expelled incarnation is accepted | `core.TestFramesOfOtherIncarnationsAreRejected` | 194 |
| M1 | A frame is handled before its sender's map | `simulator.TestRaceMessageOvertakesMap` | - |
| M1 | A map goes back | `membership.TestOlderFullMapIsIgnored` | 6 |
| M1 | An incarnation is reused | `clustermap.TestApplyRejectsInvalidDelta` | - |
| M2 | A lease is granted without a round | `membership.TestReplacedLeaderGrantsNothing` | 38 |
| M2 | A round that began before the request grants it | `membership.TestRaceRoundBeganBeforeRequest` | - |
| M2 | A lease counts from the reply | `membership.TestDelayedGrantCountsFromRequest` | 5 |
| M2 | A suspend does not void the lease | `simulator.TestRaceOwnerResumesFromSuspend` | 94 |
| M3 | No margin for drift | `membership.TestLeaseOnSlowClockExpiresBeforeExpulsion` | 58 |
| M3 | A member that is being expelled still gets leases | `membership.TestNodeInMostUnreachabilityReportsIsExpelledWithBackoff` | 1388 |
| M3 | An expulsion does not wait for the lease | `membership.TestNodeInMostUnreachabilityReportsIsExpelledWithBackoff` | 3 |
| M3 | A new leader assumes no leases | `membership.TestDeadCoordinatorsAreReplaced` | 1 |
| M3 | A lease table survives another leader's term | `membership.TestReelectedLeaderHonorsLeasesOfInterveningLeader` | 361 |
| M3 | Silence counts during the leader's stall | `membership.TestStalledLeaderExpelsNobody` | - |
| M3 | No wait in a mass silence | `membership.TestMassSilenceGetsAnotherLeasePeriod` | - |
| M4 | An expelled home keeps its partitions | `placement.TestRandomFaultsKeepRulesAndConverge` | 2 |
| M4 | A former home keeps its directory | `ownership.TestRaceHomeMovesWithoutExpulsion` | 3 |
| M5 | An expelled node keeps its incarnation | `membership.TestExpelledNodeRejoinsAsNewIncarnation` | 3 |
| M5 | An expelled node does not end its handles | `simulator.TestExpulsionEndsHandles` | 18 |
| M5 | A new incarnation's lease is valid for the former one | `core.TestLeaseBelongsToOneIncarnation` | - |
| M6 | A restarted coordinator trusts its disk | `membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk` | 243 |
| M6 | Recovery does not vote for itself | `membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk` | - |
| M6 | Recovery ignores higher terms | `membership.TestRaceCoordinatorVotesTwiceAfterLosingDisk` | - |
| M6 | Recovery keeps its own log | `membership.TestRaceOldDiskWhileLeaderUsesPreviousConfiguration` | 6 |
| M6 | Recovery ignores the configuration at the marker | `membership.TestRecoveryCoversConfigurationsSinceLastCommittedMarker` | - |
| M6 | A message with another start vector is accepted | `membership.TestRaceAppendFromFormerStartArrivesLate` | - |
| M6 | A change of the start vector keeps the votes | `membership.TestRaceVoteFromFormerStartArrivesLate` | - |
| M6 | A change of the start vector keeps the reports | `membership.TestRaceReporterRestartsDuringRecovery` | - |
| M6 | A coordinator runs under an exceeded start number | `membership.TestOldDiskGetsNewStartNumber` | - |
| M6 | Recovery takes the longest log | `membership.TestRecoverySelectsLogByTermAndRaisesCommit` | - |
| M6 | Recovery ignores reported commit indexes | `membership.TestRecoverySelectsLogByTermAndRaisesCommit` | - |
| M6 | Recovery commits an entry of another term | `membership.TestRecoverySelectsLogByTermAndRaisesCommit` | 21 |
| M6 | A change of coordinators does not wait for the marker | `membership.TestCoordinatorChangeNeedsCurrentMarker` | - |
| M6 | A change of coordinators applies to any marker | `membership.TestCoordinatorChangeNeedsCurrentMarker` | - |
| M6 | A wiped coordinator skips recovery | `membership.TestWipedCoordinatorDoesNotSkipRecovery` | 67 |
| M7 | The bootstrap node is the only first coordinator (replaced "a sole voter starts at once") | `membership.TestBootstrapNodeOnFirstDiskDoesNotForkCluster` | 21 |
| M7 | A join evicts the holder of its name | `membership.TestJoinNeverEvictsLiveHolder` | - |
| M7 | A second process gets the holder's incarnation | `membership.TestJoinNeverEvictsLiveHolder` | 1 |
| M7 | An empty disk founds a cluster | `membership.TestEmptyDisksNeverFoundCluster` | 1 |
| M7 | A second bootstrap node keeps the first bootstrap node's Raft ID | `membership.TestSecondCreationJoinsExistingCluster` | n/a |
| M7 | A bootstrap node starts although it knows of another | `membership.TestBootstrapNodeThatKnowsOfAnotherCreationDoesNotStart` | n/a |
| M7 | A peer of another cluster is accepted | `transport.TestOtherClusterIsRefused` | n/a |
| M7 | A disk of another cluster is accepted | `storage.TestOpenRefusalsLoseNothing` | n/a |
| M8 | Unreachability reports are ignored | `membership.TestNodeInMostUnreachabilityReportsIsExpelledWithBackoff` | - |
| M8 | A node with a failed disk keeps renewing | `membership.TestFailedDiskStopsRenewingAndCoordinating` | - |
| M9 | A leaving node keeps its lease | `membership.TestRollingRestartKeepsEveryOtherLease` | 6 |
| M9 | A leaving node accepts a late grant | `membership.TestRaceGrantArrivesAfterLeaseIsRelinquished` | 13 |

### Replication

| Rule | Mutation | Test | Seed |
|---|---|---|---|
| R1 | A lower sequence is not refused | `replication.TestLowerSequenceIsSuperseded` | - |
| R1 | A lower counter replaces a higher one | `replication.TestDelayedLowerCounterIsNotStored` | 10 |
| R1 | A voter accepts an expelled owner's write | `replication.TestRaceExpelledOwnersWriteArrivesAfterLoad` | - |
| R1 | An acknowledgement precedes the fsync | `replication.TestWriteCommitsAfterTwoSyncs`, `simulator.TestRacePowerLossBeforeAnyReconfiguration` | 20 |
| R1 | A sole voter acknowledges from memory (added later; not in the counts above) | `replication.TestSoleRaftVoterSyncsDespiteMemoryDurability` | not run |
| R1 | Any fsync releases every acknowledgement | `replication.TestAcknowledgementWaitsForItsOwnSync` | 48 |
| R1 | An acknowledgement of another version counts | `replication.TestAcknowledgementOfReplacedWriteDoesNotCount` | 4 |
| R1 | The log does not sync its writes | `storage.TestCrashKeepsPrefixThatCoversLastSync` | n/a |
| R1 | The log does not sync its files at start | `storage.TestCrashKeepsPrefixThatCoversLastSync` | n/a |
| R1 | The log retires a segment before it syncs | `storage.TestCrashKeepsPrefixThatCoversLastSync` | n/a |
| R1 | The log does not sync a new segment's name | `storage.TestCrashKeepsPrefixThatCoversLastSync` | n/a |
| R1 | The log keeps the header of a torn batch | `storage.TestTruncatedBatchCannotBeCompletedLater` | n/a |
| R1 | The log takes corruption for a torn tail | `storage.TestOnlyLastBatchCanBeTorn` | n/a |
| R1 | The log accepts missing batches | `storage.TestDamageIsDetectedOrHarmless` | n/a |
| R2 | A voter accepts any number | `replication.TestRaceWriteDelayedPastPurge` | 540 |
| R2 | A reply under another number counts | `replication.TestRaceAcknowledgementsUnderDifferentNumbers` | - |
| R2 | Replies outlive a change of number | `replication.TestRaceAcknowledgementsUnderDifferentNumbers` | 5 |
| R2 | A sync report under another number counts | `placement.TestStaleAndBlockedReportsDoNotCommit` | 225 |
| R2 | A former owner keeps retransmitting | `ownership.TestReleaseCancelsQuorumRequests` | - |
| R3 | One voter is a write quorum | `replication.TestWriteCommitsAfterTwoSyncs` | 1 |
| R3 | A write needs no majority of next | `replication.TestWriteNeedsMajorityOfNext` | 240 |
| R3 | An unsynced write commits in one zone | `replication.TestMemoryDurabilityNeedsTwoZonesAndNoSync` | - |
| R3 | A write is acknowledged before it commits | `ownership.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState` | 1 |
| R3 | A read returns state that is still committing | `ownership.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState` | 2 |
| R3 | A local read sees an uncommitted write | `ownership.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState` | 234 |
| R3 | A write that was sent is reported as rejected | `ownership.TestCloseEndsHandlesAndClassifiesRequests` | 1 |
| R4 | One voter is a read quorum | `replication.TestLoadReturnsHighestVersionOfReadQuorum` | 14 |
| R4 | A load takes the first copy | `replication.TestLoadReturnsHighestVersionOfReadQuorum` | 14 |
| R4 | A reply to an earlier load counts | `replication.TestLoadIgnoresRepliesToEarlierSequenceAndBadDisks` | 1119 |
| R4 | A loaded copy is not written back | `ownership.TestLoadedCopyIsWrittenBack` | 1 |
| R2 | A scan needs only a read quorum | `replication.TestRaceLaggingFormerVotersAnswerScan` | 264 |
| R5 | A copy reads one source | `replication.TestCopyNeedsReadQuorumOfDistinctSources` | 10 |
| R5 | One source counts twice | `replication.TestCopyNeedsReadQuorumOfDistinctSources` | - |
| R5 | A sync is reported before it is durable | `replication.TestSyncIsReportedOnlyWhenDurableAndCurrent` | - |
| R5 | One report commits a reconfiguration | `placement.TestStaleAndBlockedReportsDoNotCommit` | 6 |
| R5 | A commit keeps the number | `placement.TestRandomFaultsKeepRulesAndConverge` | 268 |
| R5 | A next with an expelled member is kept | `placement.TestRandomFaultsKeepRulesAndConverge` | 3 |
| R6 | An old local copy above the sources' is kept | `replication.TestCopyRepairsLaggingVoterAndLowersUncommittedCopy` | - |
| R6 | A copy undoes an accepted write | `replication.TestRaceWriteAcceptedDuringCopy` | 74 |
| R6 | A write equal to the old copy does not count | `replication.TestRaceWriteAcceptedDuringCopy` | - |
| R7 | A partition falls to one voter | `placement.TestTwoFailuresInSuccession` | 782 |
| R7 | The survivors do not first become the voters | `placement.TestTwoFailuresInSuccession` | 1 |
| R8 | A recovery starts before every disk is back | `placement.TestRecoveryWaitsForEveryDisk` | 27 |
| R8 | A recovery reads only a read quorum | `replication.TestRaceRecoveryWhileOnlyGoodCopyIsSlow` | 21 |
| R8 | A disk below the copied number is a source | `replication.TestRaceRecoveryWithDiskFromBeforePurge` | - |
| R8 | A recovery without a qualified disk starts empty | `replication.TestRecoveryIsBlockedWithoutQualifiedDisk` | - |
| R8 | Quorums exist during a recovery | `replication.TestNoQuorumBeforePlacementOrDuringRecovery` | 21 |
| R8 | A partly discarded disk keeps its sync mark | `replication.TestDiscardRemovesMarkFirstAfterDelay` | - |
| R8 | A restarted voter discards its former incarnation's data | `replication.TestDataIsKeptWhileNameHasReplica` | 3 |
| R9 | An abandoned reconfiguration purges | `replication.TestPurgeWaitsForCommitAndDeadline` | - |
| R9 | A purge does not wait for every list | `replication.TestLostTombstoneListPostponesPurge` | - |
| R9 | Lists match by key alone | `replication.TestPurgeNeedsExactVersionInEveryList` | - |
| R9 | A purge removes a later write | `replication.TestPurgeNeedsExactVersionInEveryList` | 6 |
| R9 | A purge ignores the retry window | `replication.TestPurgeWaitsForCommitAndDeadline` | 342 |
| R10 | Voters share a zone | `placement.TestBalanceThroughJoinAndLoss` | - |

### Ownership

| Rule | Mutation | Test | Seed |
|---|---|---|---|
| O1 | A transfer keeps the sequence | `ownership.TestAcquireFencesEarlierHandle` | 1 |
| O1 | A sequence omits the home term | `ownership.TestLossOfHomeLeavesHandleUndisturbed` | 1 |
| O1 | A replaced token still writes | `ownership.TestAcquireFencesEarlierHandle` | 4 |
| O2 | The home accepts an answer for another sequence | `ownership.TestRaceOldTransferAnswerIsDuplicated` | 18 |
| O2 | A handover does not wait for writes | `ownership.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState` | 144 |
| O2 | A former owner still reads from memory | `ownership.TestReadThatBeganBeforeHandoverFindsNothing` | 48 |
| O2 | The handle is not told | `ownership.TestAcquireFencesEarlierHandle` | - |
| O2 | An older generation takes the record | `ownership.TestOlderGenerationIsRefused` | - |
| O3 | A lookup is served during a transfer | `ownership.TestRaceOwnerIsExpelledAfterHandover` | 2 |
| O3 | A transfer is not retransmitted | `ownership.TestLostTransferIsRetransmitted` | 2 |
| O4 | A record with uncommitted writes is handed over | `ownership.TestRaceReleasedWriteHasReachedVoters` | - |
| O4 | A granted record is not loaded | `ownership.TestLoadedCopyIsWrittenBack` | 5 |
| O5 | A transfer does not wait for the outstanding id | `ownership.TestRaceTransferOvertakesGrant` | 1 |
| O5 | A node ends its acquire's handle before it exists | `ownership.TestRaceTransferArrivesDuringAcquire` | - |
| O6 | An acquire on the owner keeps the sequence | `ownership.TestAcquireFencesEarlierHandle` | 1 |
| O7 | A local read needs no lease | `ownership.TestRaceExpelledOwnerAnswersFailedCompareAndSwap`, `simulator.TestRaceExpelledOwnerAnswersFromMemory` | 27 |
| O7 | An earlier write confirms a later read | `ownership.TestRaceReadFollowsRequestThatQuorumAccepted` | - |
| O7 | An earlier confirmation answers a later read | `ownership.TestRaceReadFollowsRequestThatQuorumAccepted` | - |
| O7 | A reply to an earlier confirmation counts | `replication.TestConfirmationCountsOnlyItsOwnID` | - |
| O7 | ConfirmRead trusts the lease | `ownership.TestReadWithoutLeaseIsConfirmed` | - |
| O8 | A key is unowned before all have reported | `ownership.TestRaceLookupPrecedesOwnersReport`, `simulator.TestRaceDrainMovesHome` | 3 |
| O8 | A report of an earlier term counts | `ownership.TestRaceReportOfEarlierTermArrivesLate` | - |
| O8 | A report omits a record that is loading | `ownership.TestRaceHomeChangesDuringLoad` | 3 |
| O8 | A grant of an earlier term is accepted | `ownership.TestRaceHomeMovesWithoutExpulsion` | 67 |
| O8 | A transfer of an earlier term is accepted | `ownership.TestRaceHomeChangesDuringTransfer` | - |
| O8 | An accepted transfer outlives its term | `ownership.TestRaceHomeChangesDuringTransfer` | - |
| O8 | A node's first map causes no report | `ownership.TestRaceFirstMapFollowsHomeChange` | 225 |
| O9 | An expelled owner's entry stays valid | `ownership.TestForwardIsResolvedAfterOwnersCrash` | 21 |
| O10 | The home handles a lookup twice | `ownership.TestRaceLookupIsDuplicatedAfterLaterAcquire` | 5 |
| O10 | The owner handles a relay twice | `ownership.TestRaceRefusedRelayIsDuplicated` | 139 |
| O10 | A retried read sees a later write | `ownership.TestRetriedReadDoesNotSeeLaterWrite` | 239 |
| O11 | The home never audits | `ownership.TestRaceDirectoryNamesNodeThatNeverAccepted` | - |
| O11 | A release applies to any sequence | `ownership.TestRaceReleaseIsDuplicatedAfterReacquire` | 10 |
| O11 | An audit disowns a record that is on its way | `ownership.TestRaceAuditCrossesGrant` | 9 |
| O12 | A plain operation takes a record from its handle | `ownership.TestPlainOperationMovesRecordUnlessHeld` | 1 |
| O12 | An offer stands after the record gets a handle | `ownership.TestRaceMoveFollowsAcquire` | 2 |
| O12 | A contended record moves freely | `ownership.TestContendedRecordStaysThenFollowsDominantNodeThenCools` | - |
| O13 | A request id runs twice | `ownership.TestFencedRequestWithIDReturnsFirstResult` | 1 |
| O13 | A tombstone is purged inside the retry window | `ownership.TestRaceIncrementIsRetriedAfterDelete` | - |
| O13 | A failed conditional write leaves no stored result | `ownership.TestRaceFailedCompareAndSwapIsRetried` | 14 |
| O13 | A retried batch runs twice | `ownership.TestForwardIsResolvedAfterOwnersCrash` | 3 |
| O13 | A batch runs after its origin's next one | `ownership.TestRaceBatchIsDelayedPastItsSuccessor` | - |
| O13 | An unanswered batch is sent under a new id | `ownership.TestForwardIsResolvedAfterOwnersCrash` | 38 |
| O13 | A dropped stored result raises no floor | `ownership.TestRaceForwardIsRetriedAfterItsResultsAreDropped` | 15 |
| O13 | A purge raises no floor | `ownership.TestRaceForwardIsRetriedAfterItsResultsAreDropped` | - |
