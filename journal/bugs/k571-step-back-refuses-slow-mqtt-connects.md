# K571: after a backward `step-time`, examples/mqtt refused known clients whose CONNECT took over 100 ms

State: fixed

**Found** by a model, by review of the fix of K382. After a step of an hour, 0 of 6 CONNECTs that followed their handshake by 0.4 s succeeded. Now all do.

**Cause.** A generation was cluster time, and only a connection that has just begun may ignore the record's.

**Fix.** A generation has an epoch above the time. Each second, a broker reads a shared record with the epoch and a recent time, and raises the epoch if that time is in the future.
A connection from before its broker adopted an epoch keeps the earlier one. Until the first step, generations are unchanged.

**Rejected.** Ignoring a generation in the future would let a delayed CONNECT replace a live session. Storing the generation in the session misses deleted records, which keep theirs.

**Cost.** One read a second for each broker, and about one write. After a step, a broker of 54dce99 cannot take a session that a later one has acquired.

**Limit.** Such connections are still refused for up to 3 s after a step. For a second, one can also replace a later connection at a broker that has not seen the epoch.

**Test.** `TestDelayedConnectionsKeepTheirOrderAfterBackwardStep`.
