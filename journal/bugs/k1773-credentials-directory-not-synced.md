# K1773: a power cut takes the directory of `credentials create`

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** On a file system that keeps only what was synced, 8 of 12 new directories were gone after an exit with 0.
- **Cause.** The command synced its files and their names, but not the directory's own name. `backup --follow` had that mistake for its parents (K1605).
- **Fix.** It uses the function that creates a data directory.
- **Cost.** None.
- **Tests.** `TestCreateOpensParentToSyncNewDirectory`.
