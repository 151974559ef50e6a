# K25: calls return after their deadline in an overload

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** with 25,000 callers that retry after 250 ms, failures came up to 4.9 s late.
- **Cause:** B7 delays failures, so that the retries leave the store some CPU.
- **Tried:** [returning on time](../design/deadlines.md) made the goodput collapse, and shedding gained only a fifth. [Shedding without pacing](../design/deadlines.md#shedding-without-pacing-failed) was at most 0.43 s late with 25,000 callers on two processors, but with 75,000 it was 3.3 s late and kept 4% of the goodput.
- **Reviewed again:** no wait in `failurePacer` can hang, and none outlasts the run time of the batches before it by more than as much again, or a millisecond for each. Each waiting caller is a goroutine of the application, which the node cannot limit.
- **Check restored:** `TestPromises` again excuses late calls only during the injected fault. It had been extended because the test began batches after its overload should have ended, which it no longer does.
- **Test:** `TestCallsReturnNearTheirDeadlineInOverload`, an expected failure.
