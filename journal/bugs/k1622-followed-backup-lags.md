# K1622: a followed backup lags more than stated

State: open

- **Found by** a model, in the journal and the history of 581ae35d.
- **Symptom.** At 24 nodes, the [measured lag](../measurements/fifth-release-figures.md) is 4.8 to 5.2 s. While a node or the command restarts, `restore --until` is exact only to 10 s, and it warns only beyond a minute.
- **Cause.** The feed waits for the slowest member, and reads, acquires and recoveries count as changes of a record.
- **Done.** The manifest stores the highest lag of each segment, and a restore prints that as its bound (`TestHistoryStatesLagAroundRequestedTime`). Counting every lag over 3 s as an interruption would add megabytes to a manifest that is rewritten twice a second.
- **Left.** The lag itself, whose peaks have not been traced. One untried lead: the follower's readers wait for each sync of the segment and the manifest. Keeping the time of the last change of contents is untried too.
- **Test.** None. It is a target of speed, which `scripts/bench-feed` measures.
