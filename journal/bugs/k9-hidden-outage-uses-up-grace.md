# K9: an outage that no map shows uses up grace periods

State: fixed

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** each read of the voters takes 1 s. The holder crashes, and its client retries at once, but gets `FENCED (expiry)` and a will. This probably also explains 84 such sessions after a crash of 200 nodes on saturated cores.
- **Cause:** a load makes up to 65 serial reads, none of which counts as a fault. `isHintOverdue` notices an outage only 10 s after the deadline.
- **Fix:** evidence replaces the guess, for this bug and [K119](k119-will-backlog-restarts-grace.md). A node remembers slow loads, failed hints and failed conditional acquires by key, and an owner restarts that record's periods after them. A waiting conditional acquire is judged by its submission (N6).
- **Rejected:** counting one record's stall for its whole partition, which would let a contended key postpone other wills. An acquire that times out in its own node's queue still tells no other owner: to them, that client has not reached the cluster ([K392](k392-unsent-continuation-loses-session.md)). The 84 sessions were not run again.
- **Cost:** a will comes one period after its record's last stall. A stall takes about 100 bytes for up to 90 s.
- **Test:** `TestSlowLoadRestartsGracePeriod`, `TestContinuationIsJudgedByItsSubmission`, `TestFailedContinuationRestartsOnlyItsOwnGracePeriod`, `TestSlowReadsLeaveGracePeriod`.
