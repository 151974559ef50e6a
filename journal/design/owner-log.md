# The owner log

Rules L1 to L14 apply from 24 members. Other entries have [what the log costs and replaces](../measurements/owner-log-costs.md), and [its behaviour in an overload](../measurements/fleet-overload.md).

## Problem

At 240 nodes an owner writes to 120 voters over links that are too quiet to batch, so the cost of a write grows with the cluster ([voter-subset.md](voter-subset.md)).

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Copies of a log | Three, all of which sync | Two: after a power loss of all nodes, one that stays down blocks every key |
| A late holder | The batch's writes go to the voters too | Retransmission, which needs the payloads and contiguous positions. An unavailable partition could then keep a holder behind a gap for ever |
| When a record is dirty | While it has any entry | Only after a commit, which needs a second copy of the record and a rule for abandoned entries |
| Removing a sealed log | A recovered record is written back directly, so an ordinary hint suffices | A hint that waits for a flush |
| Scans without logs | The map announces logs before it lists any | A barrier over all members, which would let one dead node block the scans of a small cluster |
| The batch interval | Only while waiting collects more writes | A fixed 5 ms, which a sequential caller would pay on each write |

## The first run at 240 nodes

`roamkv bench workloads/fleet-events.json --clock-uncertainty 50ms` on 120 virtual machines of 4 cores, with logs from 24 members. There was one run of each, the new build first.
The host took 0.6 cores from a typical machine, and about half of all time from the slowest. The new build also has the new health and admission rules, and printed the writer's counters every 2 s.

| | d015576 | 29c73d3 |
|---|---|---|
| Steady write p50; p99, ms | 21.5; 220 | 13.3; 171 |
| Busy cores of a machine before the first fault | Not reported | 1.38 |
| Loading the records, s | 86 | 117 |
| A voter crashes: last device, s | 0.49 | 0.76 |
| 4x burst, million operations/s | 1.86 | 1.88 |
| A crash in the burst: last device, s | 10.6 | **Never**; 99% in 8.3 |
| Storm, takeovers/s | 307,000 | 363,000 |
| A rack is lost: last device, s | 11.0 | **Never**; 99% in 10.5 |
| Unfinished operations | 0 | **225,540** |
| Peak memory of a process, MB | 494 | 1,358 |
| Violations, unreadable records, false expulsions | 0 | 0 |

The backlog of the burst never drained. I suspected flushes that ignore B5, and the new health rules. Counters from every node showed another cause: one late holder made all of an owner's writes direct,
which made more holders late. A stalled log now goes on appending, and bypasses in rounds (42dba96). With that, 120 nodes served 96% of the burst, and a crash in it took 12.9 s.

## Tuning

72 nodes on separate machines, with a crash in a burst. Each cell has two runs, and each row is one change alone.

| Change | Last device, s | Verdict |
|---|---|---|
| None | 8.7, 1.9 | |
| A holder may be four times as late as the voters | 2.1, 1.7 | Kept |
| Flushes skip third copies | 6.7, 1.9 | Kept only for a saturated voter |
| A wider window for logged writes | 0.6, 1.2 | [Later removed](../measurements/fleet-overload.md#what-failed) |
| Token reports (H19) in the background | 0.7, 2.4 | Rejected: the old connection would close later |
| Every node a voter | 5.2, 1.8 | Rejected: 1.92 busy cores instead of 1.65 |

| At the steady load | Busy cores of a machine | p99, ms | Verdict |
|---|---|---|---|
| Three holders, and batches 5 ms apart | 1.63 | 27 | Chosen |
| Two holders | 1.50 | 21 | Rejected for its [availability](../measurements/owner-log-costs.md#two-holders-or-three) |
| 10 ms | 1.44 | 28 | Rejected: on one machine a write's p99 already exceeds 10 ms |

On eight cores, 64 nodes in closed loop wrote 75,000 times a second with two holders against 62,000 with three, and 73,000 with a flush every 4 s against 55,000. The longer interval lengthens the tail
and makes more handovers wait for a flush, and gained nothing on separate machines. Spacing batches by three quarters of their latency took the p99 of 60 nodes from 212 to 132 ms, and was kept.

## Power loss

`workloads/power-loss-24.json` cuts the power of 24 nodes on 12 virtual machines twice, at the fleet's load per node. One node returns with an old disk, and then one with an empty disk.
No run lost a write or had an unreadable record.

| Build | Last device, s from the first attempts, which are spread over 5 s |
|---|---|
| 42dba96 | 17.3, 17.2 |
| 2782a21, whose loads wait in groups by voters | 12.3, 13.9 |
| The same, with `paced_accepts` | 8.1, 8.6 |
| 91d0bc2, on other machines ([reports](../measurements/reports)) | 10.7, 7.6; 7.0, 9.3; 13.0, 15.4 |

## Faults in recovery

Two lost acknowledged writes, and each now has a test. A paused process that rejoined after its replacement had held a log reported its own empty copy as the tail.
With `memory` durability, a sealed log was removed before any voter had synced the write-back.

A second reading of L1 to L14 against the code confirmed three suspected faults, and found no other that loses a write.

| Fault | Effect | Fix |
|---|---|---|
| With `memory` durability, a merge accepted two restarted copies from one zone | A zone's power loss lost writes if the third holder was paused | A merge needs two zones. With `disk` durability it does not, since that would only block more keys |
| The status took a rejoined process for the holder that its replacement was | A blocked log was not reported | A log names each holder's process |
| A barrier without logs ignored the next voters | A cut-off node could begin a scan without the logged writes | It needs a write quorum |

The test of "L10 a home ignores the log of an unreported member" had crashed the new home too, so another rule covered it. `TestRaceFlushFollowsDirectDelete` waited
exactly as long as the drain that caused its flush, and now causes it with a transfer.

One more gap needed `memory` durability. A repetition (L6) into a new log committed before its sync, and the closed log was then removed. A power loss of all holders within that sync
lost a write that had long been on their disks, as `TestRaceRepetitionIsNotSyncedAtPowerLoss` showed.

| Option | Verdict |
|---|---|
| A flag on the batch that has a repetition | Not built: it costs a byte in every batch and in the file, for a case that needs an unavailable partition |
| **Holders sync first while the owner has a closed log** | Chosen. It is one condition, and a closed log usually lasts for one flush and one change of the map |

## The races

Each race of the design has a script in `internal/testing/simulator`, except where the table names another package.

| Rule | Race | Test |
|---|---|---|
| L2 | A logged acquire follows the load of an uncommitted version | `TestRaceWriteBackOfUncommittedVersionIsLogged` |
| L2 | A logged write follows a purged tombstone | `TestRaceLoggedWriteFollowsPurgedTombstone` |
| L3 | An append or a confirmation follows a holder's report, or its restart | `TestRaceAppendFollowsTailReport`, `TestRaceAppendFollowsRestartOfHolder` |
| L3 | All holders lose power just after a commit | `TestPowerLossOfAllNodesKeepsLoggedWrites` |
| L4 | A write commits during a flush, or a flush reaches one voter | `TestRaceWriteCommitsDuringFlush` |
| L4 | A flush follows a direct delete | `TestRaceFlushFollowsDirectDelete` |
| L5 | A dirty record is handed over, released or drained | `TestRaceDirtyRecordIsAskedToLeave` |
| L6 | The owner crashes during a repetition or a change of logs | `TestRaceOwnerCrashesWhileChangingLogs` |
| L6 | The voters are unavailable for 80 flush intervals | `TestUnavailableVotersDoNotFillLog` |
| L7 | An append to a closed log is acknowledged late | `TestRaceAppendToClosedLogIsAcknowledgedLate` |
| L8 | A holder returns with an old disk | `TestOldDiskAloneIsNoTail` |
| L8 | That disk has an entry of a purged key | `TestRaceOldDiskHasEntryOfPurgedKey` |
| L8 | One holder pauses and the others die | `TestPausedHolderRecoversLogAlone` |
| L8 | All holders return empty | `TestEmptyHoldersAwaitDeclarations` |
| L9 | The first loader gives up | `TestRaceFirstLoaderOfTailCrashes` |
| L10 | A transfer or an audit precedes the tail | `TestGrantWaitsForTail` |
| L10 | The home crashes too, or changes during a load | `TestGrantWaitsForTail`, `TestRaceOwnerIsExpelledBeforeItsReport`, `TestRaceHomeChangesDuringLoadOfTail` |
| L10 | All holders die, and other records are served | `TestLogWithoutTailBlocksOnlyItsOwnersRecords` |
| L11 | An entry is older than a direct write | `TestRaceDirectWriteFollowsEntry` |
| L11 | A grant follows the log's removal and a purge | `ownerlog.TestRaceGrantIsDelayedPastRemovalAndPurge` |
| L11 | An expelled owner's direct write follows its successor's load | `TestRaceDirectWriteFollowsSuccessorsLoad` |
| L13 | A scan follows a logged write, which is repeated or recovered | `TestScanWaitsForLoggedWrite` |
| L13 | A logged write removes a deadline that passes during a scan | `TestScanReturnsRecordWhoseExpiryIsRemovedInLog` |
| L14 | A purge is due before a former owner has truncated its log | `TestRacePurgeIsDueBeforeTruncation` |
