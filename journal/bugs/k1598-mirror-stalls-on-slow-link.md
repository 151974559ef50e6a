# K1598: a mirror with a backlog stalls on a slow link

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With several source addresses and 32 Mbit/s, a backlog of 48 MB should take 13 s. After 75 s and 270 MB, the standby has at most a quarter of it.
- **Cause.** `backup.Connection.attemptCall` cancels each request after 3.75 s, even while its reply arrives. Eight readers each fetch up to 4 MiB, and retry at the same size.
- **Proposed fix,** untried. Time out only without progress.
- **Test.** None. It has not been written.
