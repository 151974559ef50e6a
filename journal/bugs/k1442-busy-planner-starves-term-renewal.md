# K1442: a planner that changed the map in every pass starved the renewal of a home term

State: fixed

- **Found by** the simulator, in seed 4100000390 at 13c1487e with the changes of K1441. It had counters of 5 bits, and no check of safety failed.
- **Symptom.** Without faults, a home used all sequences of its term, and its partition's acquires timed out for 15 s. With production's counters, 2^27 sequences remain when the renewal is due.
- **Cause.** The leader renewed terms only in a pass that planned nothing else. Each pass had new sync marks of owner logs, since the schedule spaced its maps further than those marks.
- **Fix.** A renewal that one change has preceded goes first in the next pass, unless that removes a member (M24). Always going first was rejected, because frequent renewals could then starve the planner.
- **Test.** `TestTermIsRenewedWhileEveryPassChangesMap`.
