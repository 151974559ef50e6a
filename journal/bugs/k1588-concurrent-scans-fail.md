# K1588: concurrent scans or readers of the feed fail each other

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With eight clients on a node of four processors, 31 to 34 of 40 iterations of `SCAN MATCH rare:*` end with `TRYAGAIN … MaxScans is 1024`. With one processor, three clients suffice. 32 readers of the feed that catch up together need 3 to 5 times the CPU, and lagged by up to 18 s.
- **Cause.** Each command and each page starts up to 512 scans, but `replication.Client.Scan` refuses more than 1,024 in a shard. A command does not retry, and the feed discards its page.
- **Fix.** The scans beyond `MaxScans` wait in order, until their own timeout. Only 32,768 waiting ones cause a refusal, which is above what all ports together start.
- **Cost.** None below the limit.
- **Test.** `TestScansBeyondLimitWaitForTheirTurn`.
