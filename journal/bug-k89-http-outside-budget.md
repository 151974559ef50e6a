# K89: HTTP requests take memory outside every limit

State: open

- **Found by:** a model, as a tester.
- **Symptom:** 250 readers of one 1 MB record took 4 GiB. 30 invalid bulk batches of 6 MB took over 5 GiB, which the test does not cover.
- **Cause:** nothing charges a budget or limits the concurrent handlers. `DecodeBatch` checks the count after it has decoded every entry.
- **Tried:** no fix has been built.
- **Test:** `TestHTTPReadsStayWithinBudget`, an expected failure.
