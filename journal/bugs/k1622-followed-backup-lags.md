# K1622: a followed backup lags more than stated

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** At 24 nodes, the [measured lag](../measurements/fifth-release-figures.md) is 4.8 to 5.2 s. While a node or the command restarts, `restore --until` is exact only to 10 s, and it warns only beyond a minute.
- **Cause.** The feed waits for the slowest member, and reads, acquires and recoveries count as changes of a record.
- **Proposed fix,** untried. Keep the time of the last change of contents, and print the real bound.
- **Test.** None. It is a target of speed, which `scripts/bench-feed` measures.
