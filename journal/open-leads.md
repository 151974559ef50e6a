# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores. It did not repeat after 59 bursts of kills, pauses, cuts and packet loss, with 5, 6 and 24 processes on four shared cores: no acquire failed later than 0.9 s after a burst.

## From the code


## Checks that are weaker than they could be

- No test fails without the call of `RequireSync` in `logBlockedCleanWrites` (K520). `TestLoggedDirectWriteIsFlushedWithMemoryDurability` reaches it, but the client probably asks for syncs by itself once voters are late.
- The simulator's check of O11 is waived while a node has an unverified handle of unknown size. Only two tests of `ownership` check how such handles count.
- Its check of R12 covers only the first three coordinators. In clusters of eight, the fourth or fifth sometimes becomes a voter although other nodes suffice, because its selection ignores a placement that is in progress. That costs only speed.
