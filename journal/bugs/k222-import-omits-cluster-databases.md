# K222. The import of a cluster with several databases omitted all but the first, and exited with 0

State: fixed.

**Found by** a model, as a tester, with Valkey 9 and `cluster-databases 2`.

**Cause.** The import assumed that a cluster has only database 0.

**Fix.** It counts the other databases' keys in `INFO`, reports them as skipped, and so exits with 3.

**Cost.** None.

**Test.** `TestImportReportsOtherDatabasesOfCluster`.
