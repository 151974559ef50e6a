# K89: HTTP requests take memory outside every limit

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** 250 readers of one 1 MB record took 4 GiB. 30 invalid bulk batches of 6 MB took over 5 GiB.
- **Cause:** nothing charges a budget or limits the concurrent handlers. `DecodeBatch` checks the count after it has decoded every entry.
- **Fix:** a request reserves its worst case before it allocates (`admin/budget.go`): one pool is for bodies and what is read from the cluster, another for decoding, encoding and unsent replies.
  Each has a quarter of `max_client_memory_bytes`. That also covers `/v1/keys`, `/v1/hot-keys` and bulk reads. A batch's count and a body's declared length are checked first.
  The write timeout of one minute now starts with the reply; before, it also cut off a request whose `timeout` was longer.
- **Rejected:** one reservation for the whole request. It would admit about five reads, so reads of a failed node would block all others.
- **Failed:** refusing without reading the body. The reset of the connection destroyed the reply, so a refused body is now read and discarded, up to 6 MiB.
- **Cost:** by default 64 record reads are in progress at a time, and two replies of 1 MB are encoded at a time. A request that gets no memory within `timeout` fails as `unavailable`.
  While others wait, a client that transfers nothing for 1 s is disconnected.
- **Measured:** the node's peak was 136 MiB with the readers, and 77 MiB with the batches. With 240 clients of bulk reads it was 152 MiB, and 740 MiB before.
- **Tests:** `TestHTTPReadsStayWithinBudget`, `TestRequestWithoutMemoryIsRefusedAndAppliesNothing`, `TestStalledClientReleasesItsMemory`, `TestBatchWithTooManyEntriesIsRefusedBeforeDecoding`, `TestWriteTimeoutStartsWithReply`.
