# K451: the writes of a closed connection ran after a long pause of the node

State: fixed

**Found** by a model, from the code. A write that its client had given up overwrote the client's later one.

**Cause.** The rule of K56 counted only the time for which a connection waited for its calls. Commands that a pause had held up in the kernel ran at once.

**Fix.** For 500 ms after a pause of at least 1 s, a connection reads ahead before it runs commands, and ends if its client has closed.

**Limit.** A write that had started before the pause, or that is read later than that, may still apply, as any write without a reply may.

**Cost.** A client that closes without awaiting its replies also loses the commands that it sends in those 500 ms.

**Tests.** `TestLongPauseDropsCommandsOfClosedConnections`, `TestLongPauseIsReportedUntilResumeWindowEnds`.
