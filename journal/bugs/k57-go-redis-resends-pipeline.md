# K57: go-redis resent a pipeline after one `TRYAGAIN`

**Found by** a model, as a tester.

**Symptom.** In a drain, a pipeline of `ROAM.ACQUIRE` and `INCR` incremented four times.

**Cause.** `shouldRetry` of go-redis 9.24 resends a whole pipeline if its first reply starts with `TRYAGAIN` and a space. It also resends a transaction, whose `WATCH` the first `EXEC` has ended.

**Fix.** A connection that names go-redis in `CLIENT SETINFO` gets `TRYAGAIN` with no text, and the node logs the reason. Tests for the prefix, and for the first word, still match.
Another separator would break the second kind of test. Keeping the text for single commands is unsafe, because the server cannot tell whether more of a pipeline is on its way.

**Cost.** go-redis no longer repeats a refused command by itself, `redis.IsTryAgainError` is false, and the error has no reason. K711 covers the clients that send no `CLIENT SETINFO`.

**Tests.** `TestOnlyGoRedisGetsTryAgainWithoutReason`, `TestClientLibrariesAtDefaultsSurviveFaults`.
