# Replica sets

**Problem.** A write committed on two of three voters. Two failures could therefore block a partition until an operator declared a disk lost (K23, K415), or lose a write unnoticed (K5).
A recovery is sure to find a write on W disks only if W exceeds the absent disks plus the one that may be undetectably old. No change of the recovery alone could help.

## Options

| Option | Survives two failures | Cost | Verdict |
|---|---|---|---|
| **Commit on all three members of a set that the map lists** | Yes, while the third process runs | A third acknowledgement and sync, and a late voter delays direct writes | Chosen. Owner logs already had this rule, so both share `clustermap`'s predicates |
| All of four | Also after a power cut | An estimated 20% to 25% more CPU, and a third more disk | Not now. The count is `clustermap.ReplicaCount` |
| Three of five | Yes, but a zone and a node only in five zones | Two thirds more disk, and two rules remain | Rejected |
| Witnesses that store only a position | Yes | They must sync after the members, which doubles the latency | Rejected |

Majorities add nothing here, because the map already provides consensus. The rules are R2 to R9 in `docs/protocol/replication.md`.

## Decisions within the rule

- **Stale data is erased.** A majority's next voter kept only its sources' copies and a set of the writes that it had accepted since, which made every return a full rewrite and did not survive a restart.
  A member now keeps the highest version of each key, whatever its origin. That is unsafe only if it has missed a purge, so the map records the last purge, and a node with an earlier sync mark erases the partition first (R6).
  Only repairs purge. Otherwise each replacement of a late member would make its data stale.
- **A disk stores its first process.** A new member has no sync mark until it has copied, yet it holds the writes of its set. After a restart, the id tells its disk from an empty one (R8), with no report to the leader before the first write.
- **Disjoint sets need a fence.** A scan of a closed set whose members have not seen the new map would miss the open set's writes. One shared member reveals the new number, so only an owner whose sets share none reads the closed set first (R2).
- **An expelled member is discontinued.** A scan trusts a version only if every continuous member of a set has it, because any one of them can answer a load alone. After a crash every key would be doubtful until the copy.
  So the leader takes that right from an expelled member while two others run (R16). The price is that a paused process that rejoins counts only as a disk.
- **A load asks one member.** The former witness, which sent only its version, is unnecessary. A load that waits for a late member asks another.
- **Each path covers for the other.** A direct write that a late voter holds up is appended to the owner's log, as a late logged write goes to the voters (L2). `commit.Router` makes both choices.
- **Format 5 keeps its majorities, without the spare.** Its `memory` writes sync, since the rule that waited for a third unsynced copy is gone. This lasts only for the roll.

## What the simulator found

After a power cut, the first planner opened sets of two, and sets with members that it had not yet heard from and that stayed down. Such a set can hold writes, so it blocked its partition although only one node had failed. The planner now opens no set of two during a power cut.

A set whose disks were all declared lost blocked its partition for ever if it was the oldest. Readers now skip it.

A process that was expelled and joined again reported the unsynced writes of its earlier incarnation as settled (R16). It is now a voter before it has copied, so it doubts all of its keys until the next sync.

## Measurements

Each figure is the median of five alternating runs against 596ef666, on four cores of a busy machine, with 1 KB records and half of the operations writes. Single runs differ by 10%.

| Nodes, operations/s | Cores per node, before | After | |
|---|---|---|---|
| 3, 4,000 | 0.341 | 0.371 | +9%, of which the sets are 7 |
| 6, 2,000 | 0.202 | 0.240 | +19%, of which the sets are 15 |
| 24, 4,000, logged (four runs, side by side on two saturated cores each) | 0.077 | 0.078 | +2% |

The goal was 8%. The profile puts the rise in socket writes and syncs: every write and every confirmed read now has a third prompt request and reply, where the spare's copy waited for other traffic and had no reply.
That costs most at low rates, where a packet and a sync carry one write.

With each of six nodes paused for 250 ms in turn, the slowest write of a pause took 255 to 277 ms in 17 of 18 pauses, and 306 ms in one. Before, it took 245 to 270 ms, because those figures include the paused node's own writes.

The following are three alternating runs on an idle machine of 32 cores, of 596ef666 and of 13d70fa9.

| Workload | Figure | Before | After |
|---|---|---|---|
| `steady-24` | Cores | 8.60, 8.04, 8.05 | 8.31, 8.11, 8.28 |
| `slow-voter-6` | Resume | 0.34 s | 0.29 s |
| `short-pauses-24` | Slowest write | 304, 307, 326 ms | 336, 337, 344 ms |
| | Median of the pauses' p99 | 63 ms | 124 ms |
| `slow-disk-12` | Steady cores | 6.89, 6.53, 6.49 | 7.24, 7.13, 7.13 |
| | Writes' p99 in the event | 8.7, 7.5, 14 ms | 184, 181, 167 ms |
| | Slowest write | 29, 26, 101 ms | 514, 498, 454 ms |
| `burst-crash-8` | Goodput in the burst, thousands/s | 151, 231, 223 | 168, 226, 190 |
| | After the kill | 95, 199, 180 | 129, 171, 124 |

A second series there is of 9e5e7423, in which a voter reports an overdue sync at once. Nine nodes had 18,750 operations and 750 moves a second.

| Workload | Figure | Before | After |
|---|---|---|---|
| Nine nodes, steady | Cores | 5.11, 4.84, 5.35 | 5.53, 5.72, 5.86 |
| `slow-disk-12` | Steady cores | 6.27, 6.25, 6.48 | 6.93, 7.03, 7.02 |
| | Writes' p99 in the event | 8.3, 6.6, 7.0 ms | 8.5, 9.0, 8.7 ms |
| | Slowest write | 30, 27, 29 ms | 197, 183, 188 ms |
| `burst-loss-12` | Goodput in the burst, thousands/s | 173, 244, 262 | 217, 222, 205 |
| | Resume | 4.6, 2.7, 2.5 s | 2.8, 2.9, 3.0 s |
| | Until three copies | 7.2, 7.2, 7.3 s | 3.2, 3.9, 3.7 s |

With that report, a slow disk no longer moves the p99, and the bursts lose about a tenth of their goodput. The alternative with a spare, four of five voters, would cost more CPU and 67% more disk, so it was not built.

**CPU.** Direct writes miss the goal here too: by the medians of the second series they cost 12% more, which includes a sixth coordinator. In one profile of each release, with six nodes at 12,000 operations/s, `replication` itself took the same 0.98 s of about 26 s. The rise was in system calls and the Go runtime, so only fewer packets or syncs would undo it.

**Pauses.** Some pauses are unchanged, and others raise the p99 by half or more. The likely cause, not confirmed by a trace, is that the other path helps only if it avoids the paused node.
A voter also holds the logs of two other owners, whose writes to its partitions need it on both paths. With 24 members and 12 voters that adds about 2% of the writes to the paused node's own 4%. Holders that are not voters would avoid this, and were not tried.
