# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores.
- With a lease of 30 s, a node that was frozen during `step-time` answered `TIME` with the old time. A timed id made from it would lie in the future.
- Without a fault, 3 of 220,000 commands got `TRYAGAIN` because the latest acquire was not known yet.

## From the code

- A failed acquire may stall a holder whose logged writes cannot reach a blocked partition.
- A mass expiry may keep a crashed node's log from being removed, which blocks scans and backups.
- A node whose own replicas have filled its disk never discards them.
- An owner log's batch that passes its checksum but does not decode panics. `hasBatchAt` accepts any tag, so a crafted value could make an intact log look corrupt.
- Repeated short outages could keep a busy record's request log full.

## Limits of fixes, which have no expected failure yet

- K7, K281: a close that the network delays, or that waits behind over 12 MiB of commands or while clients use over a quarter of their memory, still lets an abandoned command run.
- K9: an acquire that times out in its own node's queue does not restart a grace period. The crash of 200 nodes that ended 84 sessions was not repeated.
- K280: no event follows if the key is acquired on another node meanwhile, or its record stores seven replaced tokens.
- K341: beside 128 blocked reads, a pipeline takes a round trip for each read.

## Checks that are weaker than they could be

- The membership harness and the simulator's quiet settings keep three coordinators, although real clusters have five. K310 went unnoticed for that reason.
- The simulator's check of O11 is waived while a node has an unverified handle of unknown size, and missed a twofold overcount.
- Its check of M6 exempts a name for the rest of a process once that was declared lost. `restartWithWrongClocks` allows 2 s more than before.
- `TestLogsOutlastCrashOfAllNodesWithOldEmptyAndMissingDisks` declares a disk lost whenever a log is blocked, so it would accept a needless block.
- `TestCrashIsNotTakenForInvalidConfiguration` accepts `SIGSEGV` as well as `SIGABRT`, because in 2 of 288 runs the process died of it partway through the dump of its goroutines.
- A node drops a spare's background copies after a step of its clock (M20), and `TestOverviewHasTheLoadOfOtherNodes` now waits to avoid that.
- The tests of zones in `admin` retry a verdict until it passes, so they would hide an occasional wrong one.
- Not yet restored: `requireUnlessStalled`.
