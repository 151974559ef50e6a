# K1470: retries with short deadlines keep a node overloaded after a burst

State: fixed

- **Found by** a model, while it [measured this release](../measurements/fifth-release-figures.md).
- **Symptom.** `dense-overload-3` offers five times the capacity, to callers with deadlines of 1 s who retry until they succeed. All six runs left 4.2 to 6.9 million operations unfinished, and one stayed near 0 operations/s. No answer was wrong.
- **It is a regression.** A model, as a tester, showed it on four cores: 1.2 million calls wait, and then the load falls to a third of the capacity. Goodput stayed at 24% to 28% of the capacity, against 62% to 73% with v0.4.0. It fell at 33ebdc4b, which removed the rule that failures get at most half of the time.
- **Cause.** Failures returned as fast as their callers could run, so timeouts and retries took most of the CPU. The pacer's weak limit also needed a success within the last second, and so ended at each long collection.
- **Fix.** Beyond 2,000 a second for each processor, a failure waits until the node has capacity for its retry, whatever the deadline (B7). [The design's entry](../design/delayed-failures.md) has the measurements. The tester's backlog now ends in 32 to 44 s, at 66% to 76% of the capacity. It had grown by half, at 16%.
- **Cost.** In an overload, a failure returns up to 20 s after its deadline. Goodput is still low [while callers pile up](../design/delayed-failures.md#what-remains).
- **Tests.** `TestFailuresLeaveBackloggedNodeHalfOfItsTime`, which now allows a tenth, and the others of `failures_test.go`. They run in simulated time.
