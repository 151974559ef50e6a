# K645. An `Update` that reads its key times out at a saturated owner

State: open

**Found by** a model, as a tester: expensive transactions spent the owner's work budget, its holder wrote a record of 200 KB, and four goroutines on the updating node read it. At most 2 of 17 to 19 attempts committed.
It is what remains of K215 and K532. Nothing is lost, and the error is retryable.

**Cause.** By the code, the closure's read waits behind the others, each batch of which waits for a refill of the budget. The turn's 250 ms pass meanwhile, and the holder's write conflicts again.

**Partial fix.** The first 4 MiB of work in a turn do not wait for the budget, which each turn can therefore exceed by that much. In the case above, 9 of 18 attempts now commit, and no `Update` fails (`TestTurnHasLimitedWorkBeyondBudget`).

**Why it stays.** The reads before the closure's can need more, as those of 200 readers of a 300 KB record do, and the node cannot tell them apart.
Exempting them all from the budget would let readers stall the owner (K78), and stopping the turn's timer for them would let readers hold the handle back without a bound. Neither was built.

**Workaround.** Read from the draft, not through the node.

**Test.** `TestUpdateThatReadsItsKeyCommitsAtSaturatedOwner`, an expected failure.
