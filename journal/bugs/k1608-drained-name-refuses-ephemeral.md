# K1608: a drained node that has become ephemeral cannot restart after a roll

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** It exits with "is the name of a stable node" (M27). `roamkv remove` permits one start. By the code, that lasts until a day after the drain.
- **Cause.** `historyLog.recordDepartures` and `adoptHistory` delete a name from `removed` when any member has it, even an ephemeral one. The drain's departure then counts as a stable node that may return.
- **Fix.** Both functions ignore ephemeral members. It costs nothing.
- **Test.** `TestEphemeralNamesakeOfDrainedNodeCausesNoAbsence`.
