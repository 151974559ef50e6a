# K1560: with a small zone, a healthy cluster does not survive the faults stated for its size

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** All writes fail after the loss of two coordinators among zones of 6, 1 and 1 nodes, or of a large zone and another coordinator among 8, 8 and 2. Among 4, 4 and 1, they fail even after that coordinator has restarted.
- **Cause.** `Map.CountCoordinators` chooses fewer coordinators if a zone is small (M17), and the status does not say so. `hasEnoughLogs` keeps the restarted one recovering.
- **Proposed fix,** untried. None is known for a zone and a node. The status must at least report what the layout tolerates.
- **Test.** `TestEightNodesWithSmallZonesSurviveLossOfTwoCoordinators` is the expected failure.
