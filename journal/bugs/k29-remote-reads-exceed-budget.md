# K29: pipelined reads of remote values exceed the clients' budget

State: fixed

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** after one small read, two connections that pipeline reads of 1 MB values took 2 GiB, against a budget of 256 MiB.
- **Cause:** `estimateResultBytes` reserves the size of recent results.
- **Fix:** each read in progress counts as `max_record_bytes`. A connection submits no further command while those could exceed `max_output_bytes`, or its share of what the budget has left.
  Every connection may still await one result, so thousands of connections could exceed the budget. At twice the budget, a large result of a read without effects is therefore dropped, and the client gets `TRYAGAIN`.
- **Rejected:** repeating a dropped read, which could then see a later write of its own pipeline. Making a connection's first read wait, which lets reads of a failed node block all clients.
- **Cost:** by default a connection has at most 64 reads of values in progress, and the node about 256 plus one for each connection. In two runs on a loaded machine, one connection with pipelines of 1,000 `GET`s fell from 50,000–52,000/s to 27,000–29,000/s, and 50 with pipelines of 16 from 50,000–52,000/s to 45,000–49,000/s.
- **Measured:** the two connections added 234 MiB.
- **Corrected:** 50 connections then still held 412 MiB, because their shares began only at the whole budget, and added half of it. They now begin at half, which lowers the node's 256 reads to 128. The effect on throughput was not measured.
- **Limit:** each connection may still await one result ([K432](k432-one-result-for-each-connection.md)).
- **Tests:** `TestPipelinedRemoteReadsStayWithinBudget`, `TestLargeResultsAfterSmallOnesStayWithinBudget`, `TestOverdrawnBudgetRefusesOnlyReadsOfLargeValues`, `TestAwaitedResultsOfManyPipelinesFitBudget`.
