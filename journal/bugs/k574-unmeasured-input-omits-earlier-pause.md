# K574: without the kernel's measurement, a go-redis budget omitted the first of two pauses

State: fixed

**Found** by a model, as a tester of the fix of [K640](k640-unix-socket-budget-omits-pause.md). A node was paused for 2 s, ran too briefly to read all its connections, and was paused for 0.6 s more.
On the Unix socket, 133 to 200 of 200 pipelines of an `INCR` and a write to a blocked key then incremented twice (4 of 4 rounds). Now none does (24 rounds, four of them on one core).
TCP on Linux had the kernel's measurement ([K670](k670-second-pause-hides-first.md)), which sufficed even for pipelines of 300 KB.

**Cause.** The node forgot a pause 0.5 s after its end, even if it was paused again for that time. The budget then outlasted the client's `ReadTimeout`.

**Fix.** Pauses that are less than 0.5 s apart form a series, and the budget begins with the series. After each pause, the server polls the sockets of go-redis clients.
For one that had no input, the series counts only from that poll. The budget never begins later than it did before, and a pause between reading the input's age and the time no longer lengthens it.

**Rejected.** Merging alone, or forgetting a pause once the node has run for 0.5 s in total. On a starved node either refuses every pipeline on an idle connection, and a bound on the series lets the bug return.

**Cost.** One system call for each go-redis connection after each pause. A node that ran for 10 ms in every 310 refused none of 600 pipelines on idle connections.
With 2 ms in every 302, replies took up to 46 s, and 107 and 296 of 600 got an error in two runs, against 16 and 317 before the fix.

**Limit.** A node that does not read a connection for 0.5 s after its last pause still omitted that pause, which is [K780](k780-short-pauses-hide-long-one.md).

**Tests.** `TestPauseSeriesAgeIncludesAdjacentPauses`, `TestBudgetIncludesPausesSinceSocketWasLastEmpty`, `TestBudgetOfUnpolledSocketIncludesWholePauseSeries`.
`TestGoRedisAtDefaultsResendsNoBlockedPipeline` covers the budget on processes, with one pause.
