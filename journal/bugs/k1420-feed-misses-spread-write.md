# K1420. The change feed misses an uncommitted write that a copy has spread

State: fixed

**Found by** a model, in the [independent check](../measurements/independent-check.md). After a cut zone and several crashes, a scan of the source had three records that its followed backup and its standby lacked.
The two that were traced had each been created by one acquire with an unknown outcome, and never used again. The histories have no state of the voters, so the cause below is from the code and the simulator.

**Cause.** The write reaches one voter's disk, and its owner fails. That voter is down during the round that covers the write's time, so the round returns nothing, which is correct then.
The voter returns and keeps its copy (R6). A copy or a repair (R9) gives it to the other voters, with its old time (F1). A scan then takes it for committed (R16), but every cursor has passed that time.

**Effect.** The feed, a followed backup and a standby keep the state from before that write, until a read or a write of the key gives it a new time. A spread deletion can stay missing after its tombstone is purged.
The write's client never got an acknowledgement, and its retry ends the difference. So does a scan between the voter's return and the repair, for which the key is doubtful.

**First, partial fix.** A voter hinted at each version that it holds and a read quorum of the others lacks, and at each that it fetches in a repair. One crash no longer suffices.
The bug remained if all those hints are lost, if a shard has over 4,096 orphans at once, if the write is under a second old at the comparison, or if its voter is the only source of every later voter before it has compared. A voter that copies from a single source cannot tell such a copy from a committed one.

| Option | Why not |
|---|---|
| A voter gives each copied version a new time | Every replaced voter would repeat all records in the feed |
| A cursor returns to the time of a failure when a node joins | It would repeat all changes since then at each step of a roll. A node can also become a voter again long after its join |
| The copy does not finish until the hints have succeeded | Redundancy, drains and readiness would then depend on loads, which a blocked log or a full memory can stop |

With three hints a second apart, the independent check's harshest mix of faults still differed in 2 of 4 runs, against 2 of 5 without F8. So the hints now go on for a minute.
With that, 1 of 4 such runs differed after 75 s, in five keys, and 1 of 21 other runs in one key. In both, all nodes had lost power twice within about 15 s of the write.
That fits hints that were lost with their processes, but the histories cannot tell it from the other exceptions. No acknowledged write was missing.

**Wrong guess.** The first version ignored the orphans of a node that had just restarted: it has no cluster time yet, so every write seemed recent.

**Fix (F8), in format 7.** A copy stores such a version with a reserved time instead of its own. That needs no new field on the disk, and makes every round read the key through an owner until a write-back replaces it.
Reading found two routes without any evidence. A round's survey asked one voter, and so passed the orphan of another that kept running; it now asks all. And a copy could finish from the orphan's holder alone; it now waits for a voter that is in all sets. If every disk that the rounds have read is gone, cursors get a gap.

**Cost.** An idle round sends a survey to every voter, not to a third of them, and scans the partitions of a late one. A copy can mark a write in flight or one that an old disk lacks, which costs one load and one write. That rare gap makes a mirror copy everything.

**Limit.** The original holder stays unmarked if the others have fetched its version before it compares. The mark is lost only if both are then replaced from that holder, while no round runs and no hint succeeds.

**Tests.** `TestFeedReturnsOrphanWhoseHintsAreLost`, `TestFeedReturnsOrphanAfterPowerLosses`, `TestFeedReturnsOrphanWhoseVoterIsOnlySource`, `TestRoundFindsOrphanOnAnyVoter` and the others of their file. Each round of the simulator's reader must now also return every record that all voters hold.
