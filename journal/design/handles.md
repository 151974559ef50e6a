# Handles that outlast their incarnation

## Problem

One lease decided both how soon a dead node's records were granted again and when a live node lost its sessions. A pause of 700 ms
ended all 25,000 handles of a node, and its devices' reconnects then loaded the next server. A front end whose node had died could
not tell a device that it still had from one that had reconnected elsewhere.

Separately, sessions leaked in six ways: a takeover that failed after the handover, a cancelled acquire, a release with an ended
context, releases beyond the limit of pending requests, a record that was empty for a moment, and an idle timeout that was set before
the contents. In the first four, "held" was a fact in one node's memory, and nothing stored said that it had stopped being true.

## Decision

The record stores its last token and that token's state. The rules are in [handles.md](../../docs/protocol/handles.md). Expulsion is unchanged.

| Question | Chosen | Rejected |
|---|---|---|
| Who starts the idle expiry after a failed takeover? | The former owner hints after 5 s, unless the new one reports its commit. That is one message per takeover. | A write by the former owner at each handover: a second commit in series with every takeover. |
| Where do voters see a grace deadline? | In the header's holder field, with a flag bit. The stored format is unchanged. | In the header's deadline: a scan omits a record whose deadline has passed, so it would miss live records. |
| How does the sweep resume a handle? | With an empty call through it, so that a resume always begins at the head of its key's queue. | A resume of its own, which can queue behind a call that waits for it. |
| When do voters hint at a dead node's records? | One round later, when most of its devices have reconnected. | At once, as before. Every held record now has a holder, so up to 1,600 loads a second per voter would compete with the takeovers. |
| Is a forwarded release remembered? | Only if it ended the token. | Never: a retry would report `FENCED` for its own success. Always: the deferred release of every replaced handle would cost a write. |
| How does a closed connection end its handles? | Without a request, so that it cannot fail. The writes follow 128 at a time. | A release for each, which put 150,000 writes in front of other traffic. |

The rejected options were reasoned about, not built.

Two rules were added to the first design, so that a call after a pause waits instead of failing:

- A woken node does not yet know that it was expelled, so its first writes would be sent and then fail as unknown. Without a lease it now confirms first. That costs a round trip per write while a majority of the coordinators is down.
- Requests that were certainly not applied pass to the next incarnation.

## What failed

- Passing on requests broke the order of a pipeline. A confirmed read waited, the plain read behind it returned, and the first then ran again and saw a newer state. The first version had considered only later writes. The simulator found it, in none of the first 4,000 seeds.
- Three older mutations survived, because the new rules hid their effect. For example, a handle that a mutation dropped simply resumed. Their tests now assert the step itself.

## Cost

Three nodes in one process with `GOMAXPROCS=4`, on a shared machine with a load average of about 20, alternating three times:
`go test -run '^$' -bench 'LocalRead|Move|Takeover' -cpu 4 .`

| | Before | After |
|---|---|---|
| Takeover with a generation and a write, CPU | 60, 79, 75 µs | 64, 74, 76 µs |
| Takeover with neither, CPU | 28, 30, 35 µs | 61, 80, 75 µs |
| Takeover with neither, latency | 0.10, 0.11, 0.11 ms | 1.5, 2.8, 2.6 ms |
| Local read through a handle, as an object of its own | 514, 555, 623 ns | 677, 776, 761 ns |
| The same, inside the public `Handle`, in a later series | 626, 531, 486 ns | 540, 606, 480 ns |

So a takeover that wrote already costs the same, and one that did not now costs as much as one that does. A handle used to share its
memory with the record's entry. As an object of its own it added a cache miss to each read, so it now lies inside the public `Handle`.

`BenchmarkResume` resumes 25,000 handles with 1 KB each in 1.3, 1.6 and 1.5 s, on four nodes that share those four processors. Writes
through random handles meanwhile took 5 to 6 ms at the median and at most 27 ms.
On one processor for all four nodes it took 3.5, 3.1 and 3.1 s, with writes of 13 to 14 ms and at most 141 ms.

`BenchmarkMemory` rose from 1,516 to 1,641 live bytes per record, in one run each, with other changes in between. The handle accounts for
64 of them, and the token for about 24.

## Scripted races

The tests are in `ownership`, unless stated, and a name without `Test` follows `TestRace`.

| Rule | Tests |
|---|---|
| H1 | `LockIsTakenDuringExpulsion` |
| H2 | `ChangeOfAcquireFails`, `RefusedAcquireLoadsIdleRecord` |
| H3 | `ReleaseCommitsBetweenTransferAndHandover` |
| H4 | `LoadSeesUncommittedTokenAndIsAbandoned`, `OwnerWithoutLeaseSeesNewerToken` |
| H5 | `ConditionalAcquireLosesItsReply`, `FirstAttemptArrivesAfterRetry` |
| H6 | `SweepAndFirstUseCoincide`, `SecondExpulsionDuringResume` |
| H7, H8 | `RequestIDWithUnverifiedToken`, `WriteIsOnOneVoterAtExpulsion` |
| H9 | `ConditionalAcquireFollowsDrain`, the simulator's `NodeIsExpelledWhileDraining`, `resp.TestFailoverWithIfToken` |
| H10 | `ConditionalAcquireFollowsRelease`, `IdleExpiryPrecedesResume` |
| H11 | `EventMissesQuorumBeforeResume`, `EventPrecedesDeletionAcquireAndCrash` |
| H12 | `AcquirerCrashesAfterHandover`, `OwnerAbandonsUncommittedRelease`, `replication.TestOtherVotersHintIfFirstMissedWrite` |
| H13 | `HeldRecordWithoutContentsPassesPurge`, `OldTokenMeetsRestoredRecord` |

## Mutations

The scripted tests catch all 42 mutations of these rules. Random schedules caught 20 of the 41 that were tried, within 600 seeds each.

## A fast clock shortened the grace period

In seed 40,128,058 an unverified handle ended after 1.563 s of a grace period of 1.6 s, because its node's monotonic clock was 2.4% fast. A node outside the
cluster has no other clock, so the deadline now includes the leases' drift margin. Ending late is harmless, since the record's own deadline decides a resume.

## An acquire that took effect twice

`TestFaultDuringCopy` failed once with a history that was not linearizable. An acquire with generation 21 committed, and its node was cut off before the
acknowledgements arrived. Others were then refused for generation 16, and acquired the record three times. The node rejoined 1.6 s later, ran the same call again,
and returned the newest token. No single moment explains both the early refusal and the late token.

One flag, `inDoubt`, had decided two things: the class of a failure, and whether a request may move to the next incarnation. An acquire without changes or a condition
fails as `ErrUnavailable` although it may have been stored, which the guarantees state. So it had no flag, and was replayed against H8.

Setting the flag for every acquire would have changed the error that released programs retry. An acquire now records separately that it has run, and fails at the expulsion
with the same class as before. The other requests without the flag only read.
