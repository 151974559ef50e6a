# K25: calls return after their deadline in an overload

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** with 25,000 callers that retry after 250 ms, failures came up to 4.9 s late. Nothing bounded the waiting callers.
- **Cause:** a failure cost about 25 µs: two or three wake-ups of its caller, a cancellation under the owner's lock, and 1.7 KB of garbage. B7 then gave failures only a fifth of the CPU, although it aimed at half.
- **Fix:** [the intake](../design/intake.md). A request that has not started is withdrawn without the core (B14), a failure in a flood wakes its caller once (B7), and the pending requests have a limit (B15).
- **Result:** with those callers on two idle processors, the median call is at most 60 ms late. The latest was 0.26 to 0.54 s late in nine runs, against 0.58 and 0.90 s in two runs before. A garbage collection of their stacks takes 0.2 s of that.
- **Limit:** N callers with a deadline D that retry at once make N / D calls a second, and a context alone costs 8 µs. Where that exceeds the processors, no store can be on time. 75,000 such callers on two processors are up to 4.5 s late, since [late failures yield to other work](../design/timeouts-in-overload.md).
- **Tests:** `TestCallsReturnAtTheirDeadlinesWhileCoreIsBusy`, `TestPendingRequestsAreBounded` and `TestFloodOfShortDeadlinesReportsOutcomesTruthfully`. `BenchmarkDelayAfterDeadline` measures the delay.
