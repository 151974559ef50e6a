# K300. A backup exited with 0 and lacked most records if its cluster was created again meanwhile

State: fixed

**Found by** a model that tried to break the fix of K66: the file had 2,500 of 40,000 records, and replaced a good one.

**Cause.** Only writes had been given the `CreationID`.

**Fix.** Reads of pages name it too.

**Cost.** None.

**Test.** `TestBackupFailsIfClusterIsCreatedAgain`.
