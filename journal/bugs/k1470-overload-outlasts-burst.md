# K1470: retries with short deadlines keep a node overloaded after a burst

State: fixed

- **Found by** a model, while it [measured this release](../measurements/fifth-release-figures.md).
- **Symptom.** `dense-overload-3` offers five times the capacity, to callers with deadlines of 1 s who retry until they succeed. All six runs left 4.2 to 6.9 million operations unfinished.
  The three with a timeline had not recovered 11 s after the burst, and one of them stayed near 0 operations/s. No answer was wrong.
- **It is a regression.** A model, as a tester, showed it on four cores: 1.2 million calls wait, and then the load falls to a third of the capacity. Goodput stays at 24% to 28% of the capacity, against 62% to 73% with v0.4.0 and 123% without deadlines. It fell at 33ebdc4b, which removed the rule that failures get at most half of the time. Restoring only that rule gave 68% and 39%. Calls also return up to 4.5 s after their deadlines.
- **Cause.** By the code, `failurePacer.isOverloaded` needs a success within the last second, so the pacing of failures ends when goodput reaches zero. Not traced at full size. [At a fifth of it](../design/timeouts-in-overload.md), the timeouts, their retries and the collector take most of the CPU. The longer default timeout (B19) helps only calls without a deadline.
- **Tried.** That entry has the attempts. Refusing early in the intake, for each class, is the one left.
- **Test.** `TestFailuresLeaveBackloggedNodeHalfOfItsTime` is an expected failure in simulated time: failures take 91% of the processor. It shows that part of the cause, and not the goodput, which needs a timed run of `dense-overload-3` on 32 cores.
