# K1420. The change feed misses an uncommitted write that a copy has spread

State: open

**Found by** a model, in the [independent check](../measurements/independent-check.md). After a cut zone and several crashes, a scan of the source had three records that its followed backup and its standby lacked.
The two that were traced had each been created by one acquire with an unknown outcome, and never used again. The histories have no state of the voters, so the cause below is from the code and the simulator.

**Cause.** The write reaches one voter's disk, and its owner fails. That voter is down during the round that covers the write's time, so the round returns nothing, which is correct then.
The voter returns and keeps its copy (R6). A copy or a repair (R9) gives it to the other voters, with its old time (F1). A scan then takes it for committed (R16), but every cursor has passed that time.

**Effect.** The feed, a followed backup and a standby keep the state from before that write, until a read or a write of the key gives it a new time. A spread deletion can stay missing after its tombstone is purged.
The write's client never got an acknowledgement, and its retry ends the difference. So does a scan between the voter's return and the repair, for which the key is doubtful.

**No fix was tried.** A voter cannot tell such a copy from a committed one, if it copies from a single source.

| Option | Why not |
|---|---|
| A voter gives each copied version a new time | Every replaced voter would repeat all records in the feed |
| A cursor returns to the time of a failure when a node joins | It would repeat all changes since then at each step of a roll. A node can also become a voter again long after its join |
| A repair hints (H12) at each key for which it fetches a higher version | It would cover one crash, but not a copy between sets, and a hint can be lost. It is the cheapest way to make the bug rarer |

**Test.** `TestFeedReturnsUncommittedWriteThatRepairHasSpread`, an expected failure with three nodes and one crash.
