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
A purged tombstone has it too. The first design therefore refused a cluster with records unless the operator passed `--resume`, which still brought back
a key that was deleted and purged between two attempts. It also let early clients read restored keys as absent.

| Option | Result |
|---|---|
| Resume from a checkpoint | Rejected on paper. It protects only the restored prefix, not the batches in flight or later keys. |
| Suspend purges during a restore | Rejected on paper. It needs the same flag in the map, and early clients still read wrong answers. |
| A marker record that nodes read at start | Rejected on paper. Every start would depend on one partition. |
| The awaited backup's id in the map, from creation until the restore ends (M10) | Chosen. Clients and the restore never overlap, so `--resume` and the scan for an empty cluster went away. |

An import still runs beside clients, as a write of each key that is absent.

## Tokens

A floor just above the backup's highest token is wrong, because the old cluster continues. A floor derived from the clock would also cover a second restore of one backup, but the 2^22 available
terms spread over 50 years give only 9 terms an hour, which a crash loop exceeds. A fixed margin of 2^16 terms allows a chain of 63 restores. The floor is a setting of the new cluster, and
not raised by the restore, so that no token is ever issued below it.

A second restore of one backup repeated the first one's tokens unless the operator added 2^56 by hand. The backup's id now carries the floor and the time, and `init` adds a term
for each minute of the backup's age. That spends terms only on the age, not on the calendar. It is still an assumption, since no cluster can know of another.

## Measurements

Three nodes on one shared 32-core machine, 300,000 records of 1 KiB, three runs: backup 2.0 to 2.1 s, restore 8.9 to 9.3 s, and a repeat of the restore, with the records still in memory,
1.0 to 1.2 s. So the HTTP path is not the limit; the acquire, load and write of each new key is. With 1,500,000 records the restore took 50 s and its repeat 70 s, on a machine whose load average reached 137:
most records had been released, and a load writes its record back even when the restore then keeps it.

Restored records stayed owned until idle, and that restore peaked at 2.4 GiB under a cap of 1 GiB. A batch now releases its records once they commit.
With 300,000 records, at a load average of about 80, alternating:

| | Peak resident memory of the receiving node | Time |
|---|---|---|
| Before | 811 and 801 MiB | 18.3 and 16.2 s |
| After, with unrelated changes | 96 and 97 MiB | 17.9 and 18.2 s |

### Time by size

Records of 1 KiB, on `roamkv dev` (3 nodes, 4,096 partitions, disk durability). The nodes, the command and Valkey 9.1 shared one 32-core AMD EPYC virtual machine
and its disk with other work. The source was filled by `DEBUG POPULATE N device 1024`. Ranges are over three runs; the last row is one run.

| Records | File | `backup` | `restore --check` | `restore` | `import` |
|---|---|---|---|---|---|
| 1,000 | 1.1 MB | 0.16–0.19 s | 0.01 s | 0.10–0.11 s | 0.06–0.08 s |
| 300,000 | 317 MB | 2.0–2.1 s | 0.3 s | 8.9–9.3 s | 11.0–11.6 s |
| 1,500,000 | 1.6 GB | 16 s | 1.8 s | 50 s | 63 s |

The command stayed under 100 MB of memory. In a restore of 300,000 records, the receiving node peaked at 97 MiB of resident memory and the others at 67 MiB.
