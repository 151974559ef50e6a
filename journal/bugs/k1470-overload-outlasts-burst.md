# K1470: retries with short deadlines keep a node overloaded after a burst

State: open

- **Found by** a model, while it [measured this release](../measurements/fifth-release-figures.md).
- **Symptom.** `dense-overload-3` offers five times the capacity, to callers with deadlines of 1 s who retry until they succeed. All six runs left 4.2 to 6.9 million operations unfinished.
  The three with a timeline had not recovered 11 s after the burst, and one of them stayed near 0 operations/s. No answer was wrong.
- **Cause.** Not traced at full size. [At a fifth of it](../design/timeouts-in-overload.md), the timeouts, their retries and the collector take most of the CPU. The longer default timeout (B19) helps only calls without a deadline.
- **Tried.** That entry has the attempts. Refusing early in the intake, for each class, is the one left.
- **Test.** None. The workload shows it, but needs 32 cores, and a smaller test would have to time the machine.
