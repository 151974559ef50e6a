# K1611: every drain of an ephemeral node makes the cluster `degraded`

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** In 24 of 24 drains, the status reported the recovery of an owner log of a failed node.
- **Cause.** `placement.HasRoles` is false for an ephemeral member, so it leaves with its log still listed. That log is sealed, and the health counts every sealed log.
- **Fix** (L16). The leader closes the log of a draining ephemeral member, and lists no other. The member leaves once that log is removed, or `timeout` after its period.
- **Cost.** Its writes go to the voters during its drain.
- **Test.** `TestDrainOfEphemeralNodeSealsNoLog`.
