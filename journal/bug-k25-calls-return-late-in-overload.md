# K25: calls return after their deadline in an overload

State: open

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** with 25,000 callers that retry after 250 ms, failures came up to 4.9 s late.
- **Cause:** B7 delays failures, so that the retries leave the store some CPU.
- **Tried:** [returning on time](deadlines.md) made the goodput collapse, and shedding gained only a fifth.
- **Test:** `TestCallsReturnNearTheirDeadlineInOverload`, an expected failure.
