# K430: `ROAM.DEPARTURES` with an unknown cursor loaded other nodes

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** 100 connections with pipelines of 1,024 such commands made writes on other nodes time out.
- **Cause:** each command sent a query to the three oldest members, whose handlers take the control mutex.
- **Fix:** commands with one cursor share their queries, and a node asks about at most 16 cursors at once.
- **Cost:** a further cursor gets `TRYAGAIN`.
- **Test:** `TestUnknownCursorsCauseFewQueriesToOtherNodes`.
