# K791. On the Unix socket, go-redis resends a pipeline after many short pauses

State: fixed

**Found by** a model, as a tester of the fix of [K780](k780-short-pauses-hide-long-one.md). A node on one core ran for 2 ms between pauses of 20 or 30 ms, for 2.8 s. Of 1,000 pipelines with an `INCR` and three blocked writes, up to 612 incremented twice, in 4 of 8 rounds. TCP had none in 6. Writes with `ROAM.ONCE` are safe.

**Cause.** Pauses of under 200 ms are not detected, and a Unix socket does not report the age of its input. The budget so starts at the read.

**Fix** (H23). A budget starts when its socket was last seen empty, and the node polls all sockets every 50 ms. That replaces the detection of pauses. See [the design](../design/input-age.md).

**Cost.** The first command after an idle time has up to 50 ms less. A starved poller overstates the age, which can only cause `TRYAGAIN`.

**Tests.** `TestBudgetIncludesAnyDelayBeforeRead` and `TestBudgetOnUnixSocketIncludesDelayBeforeRead`.
