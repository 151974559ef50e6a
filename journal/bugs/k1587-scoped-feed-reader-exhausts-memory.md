# K1587: one page of the feed takes over 1 GiB for a user with two prefixes

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Beside 800 changed records of 1 MB under another prefix, a page with one change grows the node by 1.1 to 1.2 GiB. With one prefix it grows by 2 MiB.
- **Cause.** Two prefixes have no common part, so the voters send all values. `pageBuilder.addEntry` discards them without counting them, and `planScans` grows to 512 partitions at once.
- **Fix.** A batch has only as many partitions as had about one page of discarded entries so far. The voters still send those values, and such a reader now needs more batches.
- **Test.** `TestBatchOfScansIsLimitedByValuesOutsideScope`.
