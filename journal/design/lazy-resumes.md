# A handle resumes when it is needed

## Problem

A rejoined node had one grace period to resume all of its handles, because other owners detached their tokens at the expulsion. A node that was
[starved of CPU](../measurements/independent-check.md#resumes-in-overload), or whose partition was down, lost them although it was a member.

A transfer also ended the handle before any successor had committed. So an acquire that had timed out, was cancelled or was later refused could fence a newer handle.

## Decision

A token is attached to a process, and stays attached while that is a member. A handle whose record has left is only unverified, whatever the cause (H17 to H20).
The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| How is a late acquire made harmless? | The handle ends on the next owner's report of a commit. That replaces the former report, so a takeover has no more messages | A deadline in each lookup, which depends on clocks and misses cancellations |
| Which tokens enter the detach queue? | That of every handle that ends locally. A release pays for one more empty local call | A list of causes. A forwarded release whose write is abandoned was missing from it |
| Which handles resume at once? | Those whose limit the absence may have reached. Tokens of format 3 have the limit 0, so an upgrade needs no other rule | None: after a long partition, ended handles would appear alive for minutes |
| How is the sweep paced? | One handle a tick, so it slows down with its node | A rate limiter and its constant |
| When do kept reports leave? | After the rejoined node has answered a probe | With the map of the rejoin, when the connection may still be broken |
| Does a drain detach its tokens? | Only if it is slow to leave | Always, which is a write for each handle |

The sweep no longer takes short grace periods first. That order now matters only for tokens of format 3.

## Result

`scripts/bench-variant roamkv workloads/starved-rejoin-8.json --gomaxprocs=2` pauses a node with 50,000 handles for 3 s, and then lets it run for 12% of the next 55 s.
The machine had 32 shared cores, at load averages of 5 to 80. The first two rows alternated. The third ran an hour later, with other changes and less stolen time.

| Build | Lost handles | The backlog drains after the fault, s | The cluster's operations/s during it (21,000 without that node) |
|---|---|---|---|
| d015576 | 49,242; 49,865; 49,360 | 14.1, 20.6, 6.7 | 21,016; 20,977; 21,014 |
| Lazy resumes | 0, 0, 0 | 6.1, 7.4, **never** | 21,023; 21,000; 20,998 |
| The same, and cheap ticks | 0, 0, 0 | Before its end, in all three | 24,137; 24,137; 24,136 |

## The races

The tests are in `internal/protocol/ownership`, except where the table names another package.

| Rule | Race | Test |
|---|---|---|
| H14 | The idle timeout is shorter than the absence | `TestIdleTimeoutCountsFromAbsenceWithOrWithoutReads` |
| H15 | A node has not installed the rejoin when the limit passes | `presence.TestRaceRejoinIsNotInstalledWhenLimitPasses` |
| H15 | A node skips the map between two absences | `presence.TestRaceMapBetweenTwoAbsencesIsSkipped` |
| H15 | The voters restart during an absence | `simulator.TestRaceVotersRestartDuringAbsence` |
| H16 | A write by key loads the record, and the sweep outlasts the grace period | `TestRaceRecordIsLoadedLongBeforeResume` |
| H16 | The same, with an idle timeout that outlasts the absence | The same test |
| H17 | The reporter crashes after its commit | `TestRaceReporterCrashesAfterItsCommit` |
| H18 | A token loses its handle just before or during an absence | `TestRaceTokenLosesItsHandleAroundExpulsion` |
| H18 | A failed acquire's detachment meets an older token | `TestRaceDetachmentOfFailedAcquireMeetsOlderToken` |
| H19 | A takeover or a write happens during an absence | `TestRaceRecordChangesDuringAbsence` |
| H19 | A takeover's write never commits | `TestRaceAcquirerCrashesAfterHandover` |
| H19 | The report of an older token follows an expulsion | `TestRaceReportOfOlderTokenFollowsExpulsion` |
| H20 | A failed acquire's lookup follows a newer acquire | `TestRaceLookupOfFailedAcquireFollowsItsRetry` |
| H20 | A transfer finds a queued call | `TestRaceTransferFindsQueuedCall` |
| O19 | A reconfiguration commits during a key's first write | `TestRaceReconfigurationCommitsDuringFirstWrite` |
| O19 | A duplicate batch follows a purge, after a fast clock or a backward step | `TestRaceBatchOfFastClockFollowsPurge` |

Three runs of a38ca3f on 12 reserved cores of another machine lost no handle either. They served 21,934, 21,848 and 21,813 operations a second during the fault, and drained 3.3 to 4.5 s after it.
The build of the third row served 21,635 there in one run, so the difference from that row is the machine's: its starved node cannot keep up.

## What failed

- **The node kept its handles and served nothing.** In one run it stayed that way with all of its CPU back, and left 200,175 operations unfinished. Each tick polled every key whose calls
  awaited a resume, which took 1.7 s of CPU in a profile of another run, against the 6.6 s that the fault allows. Once a tick outlasts its interval, ticks presumably leave the mutex to one frame each.
  Such keys now wait for an event, and a whole interval followed a slow tick. The latter [gained nothing alone](../measurements/back-pressure-ablation.md#removed), and is gone.
- **Reports hid a mutation.** With the resume's condition removed, its tests passed, because the report ended the handle first. They now lose the report.
- **The simulator's new rules first failed in 20 of 135 seeds.** It cannot see a commit whose record leaves in the same step.
