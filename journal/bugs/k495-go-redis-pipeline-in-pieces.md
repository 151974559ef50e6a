# K495: go-redis resent a pipeline with a scan that arrived in several pieces

State: fixed

**Found** by a model, as a tester of the fix of K365. With two of six nodes down, an `INCR` before 10,000 `ECHO`s and a `DBSIZE` ran up to three times.

**Cause.** A scan has a deadline only behind a write. When the node emptied the socket between two pieces, it took the rest for a new pipeline and forgot the write.

**Fix.** The node cannot tell where a pipeline starts. So a scan gets the deadline if its piece arrives within the default `ReadTimeout` of the connection's latest write.

**Cost.** A separate go-redis scan in those 5 s also times out after 3.6 s.

**Test.** `TestScanInLaterPieceOfGoRedisPipelineHasDeadline`.
