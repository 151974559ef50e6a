# K1594: after a step back of time, every round of the feed repeats earlier writes

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After 20,000 writes and a step back of 60 s, a new reader of the idle cluster gets 316,000 to 411,000 changes in 15 s. After a step of an hour, an idle reader costs 1.35 cores instead of 0.11.
- **Cause.** The window of `Read.scanPartitions` has each write from a minute before its time until that time. `Summary.NewestTime` stays in the future, so no survey skips a partition.
- **Proposed fix,** untried. Store the reset epoch with the time, and ignore earlier epochs.
- **Test.** `TestFeedDoesNotRepeatWriteFromBeforeStepBackOfTime` is the expected failure.
