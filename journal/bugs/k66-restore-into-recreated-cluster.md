# K66. A restore opened a cluster that lacked records if the target was created again meanwhile

State: fixed.

**Found by** a model, as a tester: the restore exited with 0, and the cluster served 43,000 of 60,000 records.

**Cause.** Batches and the end of a restore named only the backup. Imports named nothing.

**Fix.** Every bulk write names the cluster in which its transfer began. The cluster's id was not enough, because an operator who repeats `init` usually keeps the credentials, so creation now draws a random `CreationID` (format 5).

**Cost.** None.

**Tests.** `TestTransferFailsIfClusterIsCreatedAgain`.
