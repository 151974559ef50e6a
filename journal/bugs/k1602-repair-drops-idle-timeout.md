# K1602: a repair within the grace period recreates sessions that never expire

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** All 200 repaired records had no expiry after their grace period.
- **Cause.** The repair omitted the saved idle timeout because the token had a suspended one, which returns only if the session continues.
- **Fix.** The repair gives the record the suspended timeout (Q6).
- **Cost.** None.
- **Test.** `TestRepairAppliesSuspendedIdleTimeout`.
