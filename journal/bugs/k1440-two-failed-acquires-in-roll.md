# K1440: during a roll, two failed acquires cause the first one's loss event

State: open

- **Found by** two simulated schedules, during the rise of the format. It was first stated as a limit. A second model found that it is a bug, since v0.4.0 handles this case (its `TestRaceTwoFailedAcquiresAreWithdrawnInEitherOrder`).
- **Symptom.** The cluster is in format 5. An acquire with a loss event replaces the token T0 with T1 and fails, and its node loses the record before it can discard T1. A second acquire loads the record, and fails too.
  One loss event follows, with the token and the data of T1, in place of that of T0 if T0 had asked for one. No record, token or write is wrong. It cannot begin once the cluster has adopted format 6.
- **Cause.** This is [K923](k923-overtaken-discard-renames-event.md), whose fix (H25) needs format 6 three times: the record names the unproven token, a discard carries the events that its token had inherited, and every owner holds the event until the proof.
  Without those, a loaded T1 looks like a delivered token whose client has not written yet.
- **A second form,** by the code and not reproduced: a node of v0.4.0 loads a delivered T1 whose client has not written yet, its acquire fails, and the record reaches a node of this release before the withdrawal.
  That node collapses the chain to its oldest event, which is that of T0.
- **Why it stays.** These options were compared by reasoning. None is exact, and all but the last put new states into records that v0.4.0 reads, which the simulator does not run.

| Option | Result |
|---|---|
| Keep a chain of replaced tokens in format 5, as v0.4.0 does | Fixes this case, but only if the discard arrives within the grace period. No owner can hold the event, since a process of v0.4.0 never proves a delivery. The chain is also bounded ([K393](k393-long-chain-of-unsent-acquires.md)), and an owner of v0.4.0 applies a discard only to a live token, which brings back most of the withdrawals |
| Store the unproven token in the chain's unused fields, and move the record to the process that discards | An owner of v0.4.0 would consume a proof without applying it, so an event could wait for as long as that process lives |
| Pass on the older event after a load, and write at once after each delivery | Wrong in the mirror case, in which T1 is delivered and that write is lost with the record |
| Refuse the second acquire until the process of T1 has answered | Delays takeovers after every short expulsion in a roll, and is still wrong if that process is absent at that moment. A node of v0.4.0 does not refuse |

- **Workaround.** Finish the roll: the format rises a minute after the last node was upgraded. An application that stores each session's token can ignore an event whose token it never received, but does not get the missing one.
- **Test.** `TestFormat5PassesOnEventOfHolderPastTwoFailedAcquires`. The simulator's check of H21 allows such an event only for an acquire of format 5 whose record was loaded again.
  Its check for a missing event allows nothing, so the bug fails a seed now and then, such as 4101010534 at 23de76d3, in which a full disk made both acquires fail.
