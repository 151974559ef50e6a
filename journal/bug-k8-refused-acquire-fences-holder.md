# K8: a refused acquire fences the connected holder

State: open

- **Found by:** models that reviewed the project. A model then showed it on real processes.
- **Symptom:** an acquire ends with `UNKNOWN`, and its node is expelled for a moment. A third client's acquire with `IFTOKEN` or a lower generation is refused, and the holder is fenced although no acquire succeeded. By the code, a ninth provisional token also drops the real holder's.
- **Cause:** `refuseAcquire` makes the provisional token final as soon as its process is absent (H22).
- **Tried:** [A failed acquire withdraws its token](failed-acquires.md) has the options that lost, and the part that cannot be undone. Untried: a retryable error while the process may only be paused.
- **Test:** `TestRefusedAcquireLeavesHolder`, an expected failure.
