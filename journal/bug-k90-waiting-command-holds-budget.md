# K90: replies behind a waiting command hold the clients' budget

State: open

- **Found by:** a model, as a tester.
- **Symptom:** 300 connections send `ROAM.DEPARTURES` and a `GET` of 1 MB. Another client's `SET` of 100 KB waits 57 s, and nobody is disconnected.
- **Cause:** `usage.hasStalled` is consulted only in socket reads and writes, not while a connection waits for its calls.
- **Tried:** no fix has been built. Since reads are confirmed by default (K4), those steps show it only with `lease_reads`.
- **Test:** `TestRepliesBehindWaitingCommandBlockNoOtherClient`, an expected failure.
