# K90: replies behind a waiting command hold the clients' budget

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** 300 connections send `ROAM.DEPARTURES` and a `GET` of 1 MB. Another client's `SET` of 100 KB waits 57 s, and nobody is disconnected.
- **Cause:** `usage.hasStalled` is consulted only in socket reads and writes, not while a connection waits for its calls.
- **Fix:** that time now counts as a stall. The waiting commands then reply as at their timeout, so the replies behind them reach the socket, and a client that does not read them is disconnected.
- **Guessed wrong:** that confirmed reads (K4) had confined the bug to `lease_reads`. Their results stay charged behind a waiting command too.
- **Rejected:** disconnecting at once, which would end the handles of a healthy client.
- **Cost:** when memory is short, a waiting command can return empty before its timeout.
- **Tests:** `TestRepliesBehindWaitingCommandBlockNoOtherClient`, `TestWaitingCommandEndsWhenRepliesBehindItExhaustBudget`.
