# Backup and restore

**Problem.** A backup must run online without moving records, and a restore must keep fencing tokens rising although the old cluster went on issuing them after the backup.
The alternatives below were rejected by reasoning; only the chosen design was built and measured.

## Reading

Copying data directories would need a quorum of disks for each partition, and ties the backup to the placement. Reading through the owners would move or load every record.
A backup uses the quorum scan instead, in pages of about 1 MiB with a cursor, eight ranges of partitions at once. Pages rather than one HTTP stream let a failed read be retried
alone, and fit the HTTP server's timeouts.

The scan at first returned only records with contents. That silently lost locks on a key without contents, which is stored as a tombstone, and locks on a key whose
contents had expired. `ScanPage.Retained` now carries both.

## Writing

"Only if absent" is too weak a condition for a repeated restore: it would bring back a key that a client has since deleted, and replace a lock on a key without contents.
Each write requires the zero revision instead, which only a key that was never written has.
A purged tombstone has it too, so a restore also refuses a cluster that has records, unless the operator passes `--resume`.

## Tokens

A floor just above the backup's highest token is wrong, because the old cluster continues. A floor derived from the clock would also cover a second restore of one backup, but the 2^22 available
terms spread over 50 years give only 9 terms an hour, which a crash loop exceeds. A fixed margin of 2^16 terms allows a chain of 63 restores. The floor is a setting of the new cluster, and
not raised by the restore, so that no token is ever issued below it; the node checks it on every batch.

## Measurements

Three nodes on one shared 32-core machine, 300,000 records of 1 KiB, three runs: backup 2.0 to 2.1 s, restore 8.9 to 9.3 s, and a repeat of the restore, with the records still in memory,
1.0 to 1.2 s. So the HTTP path is not the limit; the acquire, load and write of each new key is. With 1,500,000 records the restore took 50 s and its repeat 70 s, on a machine whose load average reached 137:
most records had been released, and a load writes its record back even when the restore then keeps it.
