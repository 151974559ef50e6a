# K1900: in an overload, a Go call fails long after its deadline

State: open

- **Found by** a model, as the cost of its fix of [K1470](k1470-overload-outlasts-burst.md).
- **Symptom.** A Go call should return at its deadline. With 25,000 callers on two processors and deadlines of 250 ms, the slowest failure returned 4.8 s late, against 0.5 s before that fix. The limit is 20 s, and 1 s for a conditional acquire. A cancelled call is not delayed.
- **Cause.** Beyond 2,000 failures a second for each processor, a failure [waits for spare capacity](../design/delayed-failures.md) (B7). Prompt failures let the retries keep the node overloaded.
- **Tried.** No cheap signal was found that tells the callers that retry from those that do not.
- **Test.** `TestFailuresReturnAtDeadlineInOverload`.
