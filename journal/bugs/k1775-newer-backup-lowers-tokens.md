# K1775: the restore of a newer backup of a cluster from v0.4.0 lowers the tokens

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** With a `--token-floor` in Unix nanoseconds, a restore of the newer of two backups issued lower tokens than the preceding restore of the older.
- **Cause.** Such a cluster has no ceiling. Each backup derived one from its own floor and start. Floors below about 6e17 all gave the same.
- **Fix.** The ceiling is derived from a fixed time, and from the floor rounded up to 65,536 terms (M23). It is never below the one that v0.5.0 derived.
- **Cost.** Such a restore skips up to a year of terms, and those since 2026. The ceiling still rises once in 65,536 changes of a partition's home, so restore the backups from across that in their order, or pass `--token-floor`.
- **Tests.** `TestBackupsOfClusterWithoutCeilingShareOne`.
