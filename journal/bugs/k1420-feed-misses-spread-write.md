# K1420. The change feed misses an uncommitted write that a copy has spread

State: open

**Found by** a model, in the [independent check](../measurements/independent-check.md). After a cut zone and several crashes, a scan of the source had three records that its followed backup and its standby lacked.
The two that were traced had each been created by one acquire with an unknown outcome, and never used again. The histories have no state of the voters, so the cause below is from the code and the simulator.

**Cause.** The write reaches one voter's disk, and its owner fails. That voter is down during the round that covers the write's time, so the round returns nothing, which is correct then.
The voter returns and keeps its copy (R6). A copy or a repair (R9) gives it to the other voters, with its old time (F1). A scan then takes it for committed (R16), but every cursor has passed that time.

**Effect.** The feed, a followed backup and a standby keep the state from before that write, until a read or a write of the key gives it a new time. A spread deletion can stay missing after its tombstone is purged.
The write's client never got an acknowledgement, and its retry ends the difference. So does a scan between the voter's return and the repair, for which the key is doubtful.

**Partial fix (F8).** A voter hints at each version that it holds and a read quorum of the others lacks, and at each that it fetches in a repair. One crash no longer suffices.
The bug remains if all those hints are lost, if a shard has over 4,096 orphans at once, if the write is under a second old at the comparison, or if its voter is the only source of every later voter before it has compared. A voter that copies from a single source cannot tell such a copy from a committed one.

| Option | Why not |
|---|---|
| A voter gives each copied version a new time | Every replaced voter would repeat all records in the feed |
| A cursor returns to the time of a failure when a node joins | It would repeat all changes since then at each step of a roll. A node can also become a voter again long after its join |
| The copy does not finish until the hints have succeeded | Redundancy, drains and readiness would then depend on loads, which a blocked log or a full memory can stop |

With three hints a second apart, the independent check's harshest mix of faults still differed in 2 of 4 runs, against 2 of 5 without F8. So the hints now go on for a minute.
With that, 1 of 4 such runs differed after 75 s, in five keys, and 1 of 21 other runs in one key. In both, all nodes had lost power twice within about 15 s of the write.
That fits hints that were lost with their processes, but the histories cannot tell it from the other exceptions. No acknowledged write was missing.

**Wrong guess.** The first version ignored the orphans of a node that had just restarted: it has no cluster time yet, so every write seemed recent.

**Tests.** `TestFeedAgreesWithScanAfterOrphanAndRoll` and `TestFeedReturnsOrphanThatRepairHasSpread`. `TestFeedReturnsOrphanWhoseHintsAreLost` is the expected failure.
