# K75: the bulk lane gets no relay if only new connections fail

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with new connections between two nodes dropped, a restarted third node was never filled, and the status named no broken link.
- **Cause:** the bulk lane has its own connection, but follows the path of the data lane, whose old connection works.
- **Tried:** no fix has been built.
- **Test:** `TestBrokenBulkLaneIsRelayed`, an expected failure.
