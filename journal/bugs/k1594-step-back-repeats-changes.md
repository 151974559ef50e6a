# K1594: after a step back of time, every round of the feed repeated earlier writes

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After 20,000 writes and a step back of 60 s, a new reader of the idle cluster got 316,000 to 411,000 changes in 15 s. After a step of an hour, an idle reader cost 1.35 cores instead of 0.11.
- **Cause.** The window of `Read.scanPartitions` had each write from a minute before its time until that time. `Summary.NewestTime` stayed in the future, so no survey skipped a partition.
- **Fix.** Each step back raises a base that write times include (F7), so they never go back.
- **Rejected.** Storing the reset epoch with each copy would change the format of every disk, and its 64 bits do not fit beside the time.
- **Cost.** It needs format 7. After a step back, a write time takes one more byte. A cluster that was stepped back in format 6, and has yet to reach the earlier time, gives its readers one gap after the upgrade.
- **Tests.** `TestFeedDoesNotRepeatWriteFromBeforeStepBackOfTime`, `TestFeedOmitsWritesFromBeforeStepBack` and `TestStepBackInFormat6RaisesWriteTimeBaseLater`.
