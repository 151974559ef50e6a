# K1604: a mirror does not exit at a promotion that follows the manual

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** It still runs 45 s after the promotion. No data is affected.
- **Cause.** `Follower.savePositions` calls the standby only after the feed has advanced.
- **Proposed fix,** untried. Poll the standby while the source is unavailable.
- **Test.** None. It has not been written.
