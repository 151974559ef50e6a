# K1518: a backup whose user loses a prefix succeeds, and claims that prefix

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** The file had 5,500 of 10,000 records, and a repair with `--delete` deleted the others.
- **Cause.** The summary had the prefixes of the first request, but each page was filtered by the present ones.
- **Fix.** Each request for a page names a hash of the prefixes of its transfer, and the node refuses it if it has filtered by others. That also covers a fallback node with another users file, and the scan of a repair.
- **Cost.** None.
- **Test.** `TestBackupFailsIfItsUserLosesPrefix`.
