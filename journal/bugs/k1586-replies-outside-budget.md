# K1586: pages of the feed, `HSCAN` and waiting commands are outside the memory budget

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** 500 slow readers of one `ROAM.CHANGES` each take 2.6 to 3.2 GiB, and 300 of one `HSCAN` of 120,000 fields 2.3 to 2.6 GiB. 200 connections with 1,000 `ROAM.EVENTS` each added 1 GiB, of which 128 MiB were counted.
- **Cause.** `runReadChanges` sets no `ChangeQuery.Reserve`, and its reply keeps the page. `writeHashScan` keeps a slice of all names and values while the reply waits. A waiting command is charged 2 KiB, but has two goroutines.
- **Fix.** A page is charged from before its read until its reply is written, a node reads 4 at once for Redis clients, and a connection holds one at a time. `HSCAN` keeps a byte for each field, and writes the matches in a second pass. A waiting command is charged 6 KiB.
- **Wrong guess.** The first version returned a release function beside its error, so the retry after a timeout read without a charge.
- **Cost.** While the budget is exhausted, a reader of the feed waits, and gets `TRYAGAIN` after `timeout`.
- **Tests.** `TestUnreadPagesOfFeedStayWithinBudget`. No test shows `HSCAN` or the waiting commands.
