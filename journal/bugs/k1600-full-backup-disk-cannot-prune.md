# K1600: a full backup disk cannot be freed by a shorter `--keep`

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** Each start exited with 1, and deleted nothing.
- **Cause.** Only a saved position pruned the directory, and the append before it failed.
- **Fix.** The start prunes. If even the manifest does not fit, it deletes the files first; after a crash in between, the next start prunes the same files before it checks for them. The error of a full disk names this remedy.
- **Cost.** None. A directory with one full backup has nothing to prune, and needs a larger disk.
- **Test.** `TestStartPrunesDirectoryEvenIfDiskIsFull`.
