# K971: the name of a new parent directory could stay unsynced

State: fixed

- **Found by** a new seed of `TestCrashKeepsPrefixThatCoversLastSync`. A process is killed between creating a parent of its data directory and syncing that name. The next process finds the parent, and never syncs it, so a power loss could take the whole directory.
- **Fix.** A node that creates its directory also syncs the name of the first parent that exists. `TestOpenSyncsParentThatKilledProcessCreated`.
