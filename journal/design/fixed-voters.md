# Fixed voters for each partition

## Problem

A record's live copy moves with its device, 20,000 times a second across the fleet. An acknowledged write must survive the crash of any node, the owner included. So the replicas either move with the record or stay put.

## Options

| Option | A move | A write | After the owner's crash |
|---|---|---|---|
| A. Three fixed voters per partition, 2 of 3 | No disk, no copy | 3 messages out, 2 fsyncs awaited | Read 2 known nodes |
| B. Replicas that follow the owner | Copies the record to new replicas | The same, and batches better | Search the whole cluster, also to prove a key absent |
| C. The owner's memory counts as a voter | Carries durability | 1 copy awaited | A second failure blocks whole partitions |
| D. Two fixed voters | As A | 2 messages out, both awaited | Read 1 node; one slow voter stalls writes |

Early prototypes of the write path (4 processes, TLS, 1,000 writes/s each, a busy shared VM; not this code, and repeats differed by 10 to 45%):

| Variant | CPU µs per write | p99 ms |
|---|---|---|
| A | 690-770 | 1.5-5 |
| A, fsyncs at least 2 ms apart | 480-520 | 3.7 |
| C | 490-570 | 1.5-11 |
| D | 610-660 | 2-11 |

B was rejected on paper and never built.

## Choice

A. Time to resume and takeovers per second rank above CPU, and A is the only option with moves that touch no disk, recovery that asks known nodes, and writes that ignore one slow voter. C saves about 25% of the CPU, but pacing the fsyncs saved as much in the prototype without weakening anything.

The price is batching. An owner writes to voters all over the cluster, so at 240 nodes a link carries about 13 writes/s. A write therefore asks two voters and hedges to the third (R3); the policy is `Client.appendTargets`.

## Copying by differences

Fixed voters make every crash, restart and repair a reconfiguration, so its cost matters. Sending the whole partition would make the two survivors of a crash exchange all of their data. Listing every key and version costs about 20 bytes a key from each source. A Merkle tree would put work on every write. We compute one level of digests on demand from the in-memory index instead, and list only the buckets that differ.

`go test ./internal/protocol/replication -run '^$' -bench CopyLostNode -benchtime 1x`, 75,000 records of 1 KB. The network and disks are simulated and instant, so the time shows only the throttle:

| Partitions | Survivors: traffic | Survivors: time | Empty node: traffic | Empty node: time |
|---|---|---|---|---|
| 5 | 0.10 MB | 0.07 s | 82 MB | 1.04 s |
| 50 | 0.10 MB | 0.07 s | 82 MB | 0.83 s |
| 500 | 0.13 MB | 0.08 s | 82 MB | 0.83 s |

Sources keep no cursor, so each page walks the partition's index again. That is quadratic in the size of a partition, and shows at 15,000 keys (the first row). It would need an ordered index at around ten times that.

A wrong guess: we expected under 1,100 bytes of traffic per 1 KB record copied to an empty node, and a test measured 1,106. Every voter lists its keys, although two are enough. We kept that, because the copy then never waits for a dead voter that is not yet expelled.

## Do the tests notice a missing rule?

Each rule was removed in turn with `go test -overlay`. The last column counts failures among 100 seeds of `TestRandomSchedules`. With no rule removed, 10,000 seeds pass.

| Removed | Caught by | Seeds |
|---|---|---|
| R1: acknowledge after the fsync | `TestWriteCommitsAfterTwoSyncs` | 10 |
| R1: the sender is a member | `TestRaceExpelledOwnersWriteArrivesAfterLoad` | 0 |
| R1: refuse a lower sequence | `TestLowerSequenceIsSuperseded` | 0 |
| R2: the replica checks the number | `TestRaceWriteDelayedPastPurge` | 2 |
| R2: replies under one number | `TestRaceAcknowledgementsUnderDifferentNumbers` | 0 |
| R2: discard old copy data | `TestRaceCopyDataDelayedPastCommitAndPurge` | 0 |
| R4: a read quorum | `TestLoadIgnoresRepliesToEarlierSequenceAndBadDisks` | 30 |
| R6: remove unlisted keys | `TestRaceAbandonedMemberReturnsAfterDeleteAndPurge` | 10 |
| R6: keep accepted writes | `TestRaceWriteAcceptedDuringCopy` | 9 |
| R6: never clear the disk first | `TestRacePowerLossDuringCopyWithOneOldDisk` | 0 |
| R8: ignore old sync marks | `TestRaceRecoveryWithDiskFromBeforePurge` | 3 |
| R8: read every disk | `TestRaceRecoveryWhileOnlyGoodCopyIsSlow` | 27 |
| R9: purge only after the commit | `TestPurgeWaitsForCommitAndDeadline` | 0 |
| R9: purge only what all listed | `TestPurgeNeedsExactVersionInEveryList` | 0 |
| O7: a majority of the next voters | `TestRaceLaggingFormerVotersConfirmExpelledOwnersRead` | 12 |

The first version of the test for old copy data passed without its rule. It replayed only the fetch reply, which a second check rejects because nothing asked for it. The test now replays the comparison too. Random schedules alone missed 7 of the 15, so the scripted tests are not redundant.
