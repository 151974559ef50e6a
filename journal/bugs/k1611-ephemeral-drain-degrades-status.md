# K1611: every drain of an ephemeral node makes the cluster `degraded`

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** In 24 of 24 drains, the status reported the recovery of an owner log of a failed node.
- **Cause.** `placement.HasRoles` is false for an ephemeral member, so it leaves with its log still listed. That log is sealed, and the health counts every sealed log.
- **Proposed fix,** untried. Close and remove the log before its owner leaves.
- **Test.** `TestDrainOfEphemeralNodeSealsNoLog` is the expected failure.
