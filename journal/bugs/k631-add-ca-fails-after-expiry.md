# K631: `credentials add-ca` failed after it had replaced an expired authority

State: fixed

**Found** by a model, as a tester. The command exited with 1 and omitted the next step, although it had written both files. An expired node certificate had the same effect.

**Cause.** Every step validates the directory afterwards, but only the next step, `renew`, can end an expiry.

**Fix.** `add-ca` accepts an expiry. Any other failed validation after a step says that the directory has changed.

**Cost.** None.

**Tests.** `TestRotationOfExpiredCredentialsSucceeds`, `TestFailedValidationReportsAppliedChange`.
