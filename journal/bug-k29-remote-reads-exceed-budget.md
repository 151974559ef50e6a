# K29: pipelined reads of remote values exceed the clients' budget

State: open

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** after one small read, two connections that pipeline reads of 1 MB values took 2 GiB, against a budget of 256 MiB.
- **Cause:** `estimateResultBytes` reserves the size of recent results.
- **Tried:** no fix has been built. A forwarded read could carry its reserved size, and the owner refuse a larger result.
- **Test:** `TestPipelinedRemoteReadsStayWithinBudget`, an expected failure.
