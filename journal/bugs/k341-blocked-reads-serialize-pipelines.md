# K341: reads that wait for a failed node make other pipelines serial

State: fixed

- **Found by:** a model, as a tester, on real processes. The fix of K29 caused it.
- **Symptom:** beside 300 connections that waited for a paused node, a `SET` behind 8 `GET`s of that node ran after 8 timeouts.
- **Cause:** each read in progress counts as `max_record_bytes`. 256 blocked reads filled the budget without using memory, and above 128 connections one read exceeds a connection's share.
- **Fix:** a connection that has had no reply for 0.5 s no longer counts the reads of other connections, if less than half of the budget is in use and large results arrive at less than 16 MiB/s.
  Its own limit of 64 reads remains, and so does the refusal of large results at twice the budget. A result that cannot be refused, such as that of `GETDEL`, still waits for the connection's share.
- **Failed:** waiting only 0.1 s, without the rate. Connections that were queued behind large results then submitted all their reads, and 50 of them held 513 MiB.
- **Measured:** the `SET` runs after 0.53 s instead of 8.05 s. K29's case with 50 connections held 281–397 MiB in four runs, and 295–412 MiB without this fix.
- **Cost:** when a node recovers, more large results can arrive at once, so more of them can be refused with `TRYAGAIN`.
- **Limit:** while 256 reads are blocked and more than 128 connections are open, a pipeline of reads of healthy nodes still takes one round trip for each read.
  Blocked commands still take one timeout each if they are writes that return a value, if `timeout` is 0.5 s or less, or if the conditions above do not hold.
- **Tests:** `TestPipelineConcurrencyBesideBlockedReads`, `TestConnectionBehindLargeResultsIsNotBlocked`.
