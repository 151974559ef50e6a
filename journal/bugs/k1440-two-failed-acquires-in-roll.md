# K1440: during a roll from v0.4.0, a loss event can name a failed acquire

State: open

The regression against v0.4.0 is fixed. What remains is a limit of format 5 that v0.4.0 has too.

- **Found by** two simulated schedules, during the rise of the format. It was first stated as a limit. A second model found that it is a bug, since v0.4.0 handles this case (its `TestRaceTwoFailedAcquiresAreWithdrawnInEitherOrder`).
- **Symptom.** The cluster is in format 5. An acquire with a loss event replaces the token T0 with T1 and fails, and its node loses the record before it can discard T1. A second acquire loads the record, and fails too.
  One loss event followed, with the token and the data of T1, in place of that of T0. In a second form, T1 was delivered, a chain of v0.4.0 was collapsed to its oldest event, and that named T0.
- **Cause.** This is [K923](k923-overtaken-discard-renames-event.md), whose fix (H25) needs format 6 three times: the record names the unproven token, a discard carries the events that its token had inherited, and every owner holds the event until the proof.
- **Fix of both forms.** In format 5 the record keeps a chain of the loss events that the inherited one hides, and a chain of v0.4.0 is read as one. The discard of a replaced token removes its event, in any order.
  The elements are stored as final, live tokens, to which an owner of v0.4.0 applies discards too. A temporary test in that release's source confirmed that for both orders.
- **Cost.** In format 5, up to five more loss events in a record, until its holder's next write.
- **What remains,** only until the format rises:
  - The discard of T1 arrives after the second token's grace period, or more than five such acquires lie between. The event then names T1.
  - An acquire without `ONLOSS` commits, and its node crashes before the reply. An owner of v0.4.0 then ends the token without the previous holder's event.

| Option for the rest | Result, by reasoning |
|---|---|
| Hold the event while the process of T1 is a member | A process of v0.4.0 never proves a delivery, so a real will would wait for as long as it lives. An owner of v0.4.0 does not hold it either |
| Store the unproven token in the chain's unused fields, and move the record to the process that discards | An owner of v0.4.0 would consume a proof without applying it |
| Refuse the second acquire until the process of T1 has answered | Delays takeovers after every short expulsion in a roll, and is still wrong if that process is absent at that moment. A node of v0.4.0 does not refuse |

- **Workaround.** Finish the roll: the format rises a minute after the last node was upgraded.
- **Tests.** `TestFormat5PassesOnEventOfHolderPastTwoFailedAcquires`, `TestFormat5AppliesDiscardsInEitherOrder` and `TestChainOfFormat5KeepsEachLossEventUntilItsDiscard` show the fix.
  `TestFormat5PassesOnEventOfHolderPastLateDiscard` shows the rest, which the simulator's check of H21 allows for an acquire of format 5 whose record was loaded again.
