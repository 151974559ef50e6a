# K791. On the Unix socket, go-redis resends a pipeline after many short pauses

State: open

**Found by** a model, as a tester of the fix of [K780](k780-short-pauses-hide-long-one.md). A node on one core ran for 2 ms between pauses of 20 or 30 ms, for 2.8 s. Of 1,000 pipelines with an `INCR` and three blocked writes, up to 612 incremented twice, in 4 of 8 rounds. TCP had none in 6. Writes with `ROAM.ONCE` are safe.

**Cause.** Pauses of under 200 ms are not detected, and a Unix socket does not report the age of its input. The budget so starts at the read.

**Tried.** K780's fix removed this case for TCP on Linux, and for input that a poll after a detected pause finds. It fails here, since nothing starts a poll.
Polling every go-redis socket periodically would bound the age, but a starved poller might charge idle connections for its own delay. It was not tried.

**Test.** `TestBudgetOnUnixSocketIncludesDelayWithoutDetectedPause`, an expected failure.
