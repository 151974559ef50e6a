# K1610: damage before a checkpoint is found only hours after a start

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** A restart does not verify [cold data](../design/cold-data.md), and the scrub takes 7 hours for 5.5 GB. The repair is a restart, which the status does not say. No read is wrong.
- **Cause.** That was traded for the time to restart: one segment is scrubbed every 5 minutes.
- **Proposed fix,** untried. Scrub at once after a start, and repair without an operator.
- **Test.** `TestDamageBeforeCheckpointIsFoundSoonAfterStart` is the expected failure.
