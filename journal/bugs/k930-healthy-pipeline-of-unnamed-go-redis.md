# K930: go-redis 8 resent a healthy pipeline of over 3 s

State: fixed

**Found** by a model, as a tester. At a stop, the resend reached another node, which applied 14,357 increments again. On the same node, most commands got `UNKNOWN`.

**Cause.** The pipeline of a client without a name had a deadline only after a stall, so that bulk loads would not fail. It had none if `INFO` was the connection's first command, or if it was in upper case and `timeout` was raised.

**Fix.** Every client has the budget until it shows that it is not go-redis. See [the design](../design/go-redis-resends.md).
With three nodes on four busy cores, pipelines of 100,000 and 400,000 increments by go-redis 8 ended after 2.5 to 2.9 s on their first connection, each command with a result or `TRYAGAIN` (five runs).

**Cost.** A pipeline of over about 2 s fails in part, unless its client has a handshake or is a `redis-cli --pipe` of up to 48 MiB. Finding the latter holds its input in memory.

**Tests.** `TestHealthyPipelineWithoutHandshakeIsAnsweredBeforeResend`, `TestBulkLoadThatIsNotGoRedisHasNoBudget`, `TestMultiplexedClientWithoutHandshakeHasNoBudget` and `TestFirstCommandsSelectTimeoutOfCall`.
