# Checkpoints and archive segments

## Problem

A node of the dense fleet stores five million copies of 1 KB, of which 70% belong to offline devices and never change. The log treated all alike:

- A restart replayed every segment. That is 5.5 to 13 GB, or 44 to 104 s on a disk of 125 MB/s, against a target of 20 s.
- Compaction took the oldest segment, so each pass rewrote all cold copies, inside the batches for which writes wait.
- Each repair hashed every key on all three voters, and a partition with any due deadline was searched whole each second.
- A node that had missed a purge logged one removal for each of its copies, under the voter's mutex, at the first write of each partition.

## Options

The sizes are computed for that node. Only the last option was built.

| Option | A restart reads | Why not |
|---|---|---|
| A file of keys and locations for each sealed segment | 0.6 GB or more, with the dead entries | Removals still force compaction into log order |
| Cold values in separate files, and their references in the log | The hot log, 3.7 GB | Capping that log flattens chains early, and each pass still rewrites 250 MB of references |
| A checkpoint, and skipping the segments that are mostly live | 1 GB | Relocated cold copies mix with new writes. They are at most half of such a segment, so it is never skipped |
| **A checkpoint, skipping, and archive segments** | 0.2 to 1 GB | |

Choosing victims only by their live bytes fails with patches: a segment of patches looks empty, and compacting it flattens a value of 1 KB for each patch of 100 bytes. So hot segments still leave in order.

A checkpoint is taken one partition at a time, each with its own replay start. That start is the end of the last entry, not of the pending batch: an empty batch may already lie in the next segment, which a restart does not use at once, and its later entries would have been skipped.

## Results

`BenchmarkRestart`: five million copies, then 2.5 million writes to 1.5 million of them. One run on a busy machine, from the page cache.

| | |
|---|---|
| Disk | 6,835 MB |
| Read at the restart | 450 MB, in 2.5 s of CPU |
| Written, with checkpoints | 7,885 MB |
| Rewritten by compaction | None |
| Index | 42 bytes a copy, with keys of 14 bytes and small sequences |

The replayed segments reach three times the checkpoint, so the worst restart reads about 1 GB. Checkpoints add up to a third to the bytes that a node with that many copies writes.

`dense-restart-3` on 32 idle cores, one run: three nodes with five million copies each. A killed node was ready after 5.2 s, with its files in the page cache. The first takeover of an offline record had a p99 of 8.6 ms. A cold cache and a slow disk were not measured; 1 GB takes 8 s at 125 MB/s.

The cost of compaction and checkpoints, on four busy cores: three nodes with 310 MB of live data, and 4,000 writes of 4 KB a second to 8% of it for 30 s. In alternating runs, the p99 was 13.2, 14.3 and 24.4 ms, against 13.4, 10.9 and 14.2 ms in a build without either.
The host took 0.6 cores from the worst run. This was not measured on idle cores or at full size.

## Damage

A restart no longer verifies every byte. It still finds a missing or short file, and every read verifies its entry. A scrub of one segment in 5 minutes replaces the verification that compaction gave cold data, and passes 5.5 GB in 7 hours.
A log under 256 MiB has no checkpoint, since its replay is short anyway.

## What went wrong

- The format first rose with the first checkpoint. But the disk's epoch (K970) is a mark that the previous release takes for damage, so that release renamed the replica log of an upgraded node instead of refusing it. `TestRollFromPreviousRelease` showed this. The format now rises before the first such entry.
- The crash test's new seeds found an older defect, [K971](../bugs/k971-parent-directory-not-synced.md).

## Repairs and expiry

The store keeps one digest for each partition, at two hashes of 24 bytes for each write. A repair of equal voters then visits no key (`TestRepairOfEqualVotersVisitsNoKey`). Digests for ranges of hashes would not help, because the table cannot list a range without visiting all rows.

A search for due keys also lists up to 256 that are due within two minutes. With one expiry a second, a partition is searched whole once in 120 rounds instead of in each (`TestSteadyExpiriesDoNotVisitAllRecordsInEachRound`). A heap of all deadlines would cost about 30 bytes for each offline copy.
