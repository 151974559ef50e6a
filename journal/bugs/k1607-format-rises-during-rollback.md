# K1607: the format rises while a node drains in order to go back

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Just after a roll, a node with 25,000 handles is restarted with v0.4.0. Its drain takes 60 s, the format rises meanwhile, and v0.4.0 exits with `written in a newer format`.
- **Cause.** `Coordinator.advanceFormatTimer` counts a draining member, and a node that has left, by the release that it is stopping.
- **Fix.** A stable node in a planned stop counts as one of the former release while it drains, and for 10 minutes after it has left (M12). A day, as for an old node, would keep the new format's fixes off for too long.
- **Cost.** A node that is stopped at the end of a roll and stays down delays the format by 10 minutes.
- **Test.** `TestFormatAwaitsNodeThatStopsInOrderToGoBack`.
