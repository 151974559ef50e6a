# K1509: a declaration beside one old disk reverted writes without a report

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Two voters were declared lost, and the third had restarted from a recent snapshot. All keys reverted, under the state `healthy`. Cursors, mirrors and owners noticed nothing.
- **Cause.** The leader recorded only the losses that need `--accept-data-loss`.
- **Fix.** It also records a possible loss (R23): in format 7 when readers come to rely on one restarted disk, and for logs and in format 6 at the declaration. Nothing can tell whether that disk is old.
- **Format 5** has no field for it, and v0.4.0 must still read each node's files. So every running node derives the loss from its maps and reports it, and passes it to the leader after the rise. It is forgotten only if all of those nodes restart before that. At first only the leader's own view counted, and a model showed that the other nodes then reported the loss for ever.
- **Wrong guess.** Recording it at the declaration in format 7 too raised a false alarm when the third voter was only cut off.
- **Cost.** Such a recovery ends as `degraded`, until `roamkv acknowledge-loss`.
- **Tests.** `TestDeclarationBesideOneRestartedDiskIsRecordedAsPossibleLoss` and `TestDeclarationBesideProcessThatKeptRunningIsNoLoss`.
