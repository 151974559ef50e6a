# K1607: the format rises while a node drains in order to go back

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Just after a roll, a node with 25,000 handles is restarted with v0.4.0. Its drain takes 60 s, the format rises meanwhile, and v0.4.0 exits with `written in a newer format`.
- **Cause.** `Coordinator.advanceFormatTimer` counts a draining member, and a node that has left, by the release that it is stopping.
- **Proposed fix,** untried. Restart the timer while a stable member drains or is absent.
- **Test.** `TestFormatAwaitsNodeThatStopsInOrderToGoBack` is the expected failure.
