# K1561: one ephemeral node gives 16 to 23 stable members owner logs permanently

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** An ephemeral node joins 18 stable ones, and drains. All 18 then keep logs (L16). After a power cut with two holders absent, every read fails ([K22](k22-blocked-log-postpones-wills.md)); without that node's visit, none does.
- **Cause.** `needsStableLogs` applies its hysteresis whenever `MayHaveLogs` is true, which an ephemeral member's log causes too. The stable members' logs then keep it true.
- **Proposed fix,** untried. Apply the hysteresis only while a stable member has an open log.
- **Test.** `TestEphemeralNodeLeavesStableMembersNoLogs` is the expected failure.
