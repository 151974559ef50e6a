# K645. An `Update` that reads its key times out at a saturated owner

State: open

**Found by** a model, as a tester: expensive transactions spent the owner's work budget, its holder wrote a record of 200 KB, and four goroutines on the updating node read it. At most 2 of 17 to 19 attempts committed.
It is what remains of K215 and K532. Nothing is lost, and the error is retryable.

**Cause.** By the code, the closure's read waits behind the others, each batch of which waits for a refill of the budget. The turn's 250 ms pass meanwhile, and the holder's write conflicts again.

**Partial fix.** The first 4 MiB of work in a turn do not wait for the budget, which each turn can therefore exceed by that much. In the case above, 9 of 18 attempts now commit, and no `Update` fails (`TestTurnHasLimitedWorkBeyondBudget`).

**Why it stays.** The reads before the closure's can need more, as those of 16 readers of a 300 KB record do, and the node cannot tell them apart.
Stopping the turn's timer for them would break the promise that a turn holds others back for at most 250 ms.

**Failed attempt.** A build exempted all reads of a turn from the budget. With 16 readers of a 300 KB record it helped: 4 of 8 attempts committed in place of 0 of 12, in one run each.
With 200 readers every `Update` still timed out, as it does there even if its closure reads nothing, because its own read waits behind theirs before any turn begins.
The exemption also has no bound: 100 reads ran 20 MB of work on a spent budget, so any client with a turn could stall the owner again (K78). `TestTurnHasLimitedWorkBeyondBudget` and the test of K532 failed, and the change was dropped.

**Workaround.** Read from the draft, not through the node.

**Test.** `TestUpdateThatReadsItsKeyCommitsAtSaturatedOwner`, an expected failure.
