# K1610: damage before a checkpoint is found only hours after a start

State: fixed

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** A restart does not verify [cold data](../design/cold-data.md), and the scrub takes 7 hours for 5.5 GB. The repair is a restart, which the status does not say. No read is wrong.
- **Cause.** That was traded for the time to restart: one segment is scrubbed every 5 minutes.
- **Fix.** The maintenance verifies all of those segments right after the start. The disk then counts as failed, so others copy its partitions without an operator, and the status names the restart that returns the node to use.
- **Cost.** One read of the cold data after each start, in an eighth of the disk's time. The copy still counts until that pass reaches the damage, which takes eight times as long as reading the log.
- **Tests.** `TestDamageBeforeCheckpointIsFoundSoonAfterStart` and `TestRepairOfDamagedLogIsRestart`.
