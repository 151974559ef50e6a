# Leads that were not run, and limits of fixes

Models noted these while they tested the fixes that followed 54dce99. None has a reproduction unless it says so.

## Seen once

- After random faults had ended, one node's acquires timed out for over 15 s, on overloaded cores.

## From the code

- K455 trades a rare resend for the availability of long pipelines (K510). Counting every go-redis pipeline's whole duration would be the safe rule.
- After a backward `step-time`, the MQTT example still refuses a known client's connection that is over 100 ms old, as many are in a reconnect storm (K382).
- The gateway does not remember a message id that it acknowledges because an earlier version counted it, so a further resend after 70 s counts twice (K381).

## Limits of fixes, which have no expected failure yet

- K341: beside 128 blocked reads, a pipeline takes a round trip for each read.

## Checks that are weaker than they could be

- No test fails without the call of `RequireSync` in `logBlockedCleanWrites` (K520). `TestLoggedDirectWriteIsFlushedWithMemoryDurability` reaches it, but the client probably asks for syncs by itself once voters are late.
- The simulator's check of O11 is waived while a node has an unverified handle of unknown size. Only two tests of `ownership` check how such handles count.
- Its check of R12 covers only the first three coordinators. In clusters of eight, the fourth or fifth sometimes becomes a voter although other nodes suffice, because its selection ignores a placement that is in progress. That costs only speed.
