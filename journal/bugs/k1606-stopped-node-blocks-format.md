# K1606: a node that was stopped before a roll blocks the format, and cannot be removed

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** One of four nodes of v0.4.0 gets SIGTERM, and the others are rolled. `roamkv remove` does not know its name, the format stays 5, and the `healthy` status does not say why. A continued `roll` exits with 0 although the node that made it fail is still down.
- **Cause.** `historyLog.getAbsenceTimes` counts the departures with the reason `left`. `Server.isKnownNode`, `Status.Absent` and so `Roll.recordNodes` omit them.
- **Fix.** The status lists such nodes as `stopped` for a day, with a problem once only they delay the format. `remove` accepts their names, and `roll` fails at its end for those of its zones, or of an unknown zone. The cost is that a node which was retired by SIGTERM needs `roamkv remove` before a roll on that day.
- **Test.** `TestNodeThatStoppedBeforeRollCanBeRemoved`, `TestProblemNamesStoppedNodeThatDelaysFormat` and `TestContinuedRollFailsForStoppedNodeOfItsZones`.
