# K9: an outage that no map shows uses up grace periods

State: open

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** each read of the voters takes 1 s. The holder crashes, and its client retries at once, but gets `FENCED (expiry)` and a will. This probably also explains 84 such sessions after a crash of 200 nodes on saturated cores.
- **Cause:** a load makes up to 65 serial reads, none of which counts as a fault. `isHintOverdue` notices an outage only 10 s after the deadline.
- **Tried:** no fix has been built. One would judge a conditional acquire by when the load began. It belongs with [K119](bug-k119-will-backlog-restarts-grace.md), the opposite error of the same guess.
- **Test:** `TestSlowReadsLeaveGracePeriod`, an expected failure.
