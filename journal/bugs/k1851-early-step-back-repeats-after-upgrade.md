# K1851: an early step back in format 6 makes the upgraded feed repeat writes

State: open

- **Found by** a model, as a tester of the fix of [K1594](k1594-step-back-repeats-changes.md).
- **Symptom.** A new cluster of v0.5.0 was stepped back by 4,000 s, and then upgraded. From format 7 on, every round returned the writes from before the step, which format 6 had hidden. No write was missed.
- **Cause.** `hasEarlierStepBack` recognizes the step by a purge cutoff in the future. No cutoff rises in the first 75 s after a start, or before the next change of a partition.
- **Rejected.** Raising the base after any earlier reset of the feed would give every such cluster a gap, and a full backup, at its upgrade. The end of the window would bring back [K1514](k1514-feed-withholds-future-writes.md).
- **Proposed fix,** untried. Voters report a `Summary.NewestTime` in the future to the leader.
- **Test.** `TestEarlyStepBackInFormat6RaisesWriteTimeBaseLater` is the expected failure.
