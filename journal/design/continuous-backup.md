# Continuous backup and repair

**Problem.** A backup was as old as its last run. A trial that corrupted 5,000 records could undo that only to the last backup, and the first `restore --overwrite` rewrote every selected record.
That delivered unchanged queues again, and had a worse fault: the command repeats a batch that got no answer, so the first attempt could run later and undo what the device had written since.
`TestRepairRunsOnceAlthoughItsFirstAttemptArrivesLate` shows that order. A standby needs the same guard, also against reordered changes.

Options without numbers were rejected by reasoning.

## Ordering overwrites (Q5)

| Option | Result |
|---|---|
| A request id for each write | Stops a repeat, but not an older change that follows a newer one |
| Read the revision, and require it | Two operations for each record. A repair would also starve on a record that its device writes often |
| Wait out a deadline after each unknown outcome | Stalls a mirror for that long after every failure, and makes safety depend on clocks |
| Store the source's version as the revision | The target's own expiry overwrites the revision, and a purge forgets it |
| A stamp in the metadata: an epoch and the source's version | Chosen. It takes about 30 bytes, and only in records that were overwritten |

The epoch is there for deletions that no change reports. After a gap, a key that the new scan lacks is deleted with the zero version in the new epoch, which loses against whatever the feed has written meanwhile.
An expired stamp joins the request floor, whose purge cutoff already outlasts a purge and a step of time. A floor of its own would have repeated O19.

A scan needs no versions, so the backup file keeps format 2: a record's revision is at most its version, and every version since has the same contents.

## The follower

The first sketch took the full copy and then followed the feed. A cursor lasts an hour, and 80 million records take half of that at the rate below, so a slower copy would end in a gap every time.
The copy therefore runs beside the feed, and sinks order by version. The mirror uses the same loop.

A follower refuses a cluster that was created again. It would otherwise save that empty cluster as the latest state, and a day later prune the backups of the real one.

## The directory

| Option | Result |
|---|---|
| Numbered files that name their predecessor | Finds a missing file in the middle, but not at the end. A truncated last file looks like a crash |
| A new file for each sync | 170,000 files a day, and still no way to miss the last |
| A manifest, replaced after each sync, with each file's length and checksum | Chosen. It costs two more syncs twice a second |
| Prune by merging old changes into the full backup | No load on the cluster, but any missed change would stay for ever |
| Prune behind a new full backup from a scan | Chosen. It begins when the changes reach four times its size, which adds a quarter to the writes and bounds a restore |

The id of a directory at first was to name one time. But it is printed before `roamkv init`, while the follower runs on, so it would be outdated by the restore.
One id for all times lets an interrupted restore be repeated with another time, which would mix states. So a directory is restored like a repair: scan the target, write what differs, and delete the rest.
That scan at first timed out, because a cluster that awaits a restore refused all scans.

A stop of under a minute at first did not count as an interruption, so a time within it looked exact. The limit is now 10 s.

A review found two more faults. A running follower did not notice a deleted file, and kept rewriting its manifest; it now checks the sizes every 2 s.
After a write that failed halfway, another reader could append behind it, and the manifest could list that. The first failure of a segment is now final.

## What a repair keeps (Q6)

A record that was created after the time stays unless the operator passes `--delete`. It may belong to a new device, keeping it can be corrected and deleting it cannot, and rsync and restic have the same default.
A queue is contents, so it returns to its saved entries. That sends commands again, and drops those enqueued since, so `--keep-queues` exists; which is worse depends on the application.

Comparing first makes the cost of a repair that of a scan, and gives the dry run for free. With a tenth of 200,000 records corrupted it takes 5.0 to 6.3 s, and a restore of all of them to a new cluster takes 9.1 to 13.8 s. The other devices get no notice.

## Measurements

`roamkv dev` with three nodes and the command on three cores of an AMD EPYC guest, whose load average was 40 to 70 on 32 cores. Ranges are over three runs, and in the last column over two or three. Other work on the machine explains most of their width.

| | 1,000 of 1 KiB | 200,000 of 1 KiB | 1,000,000 of 100 bytes |
|---|---|---|---|
| `backup` | 0.28–0.41 s | 4.1–5.1 s | 8.5–23.7 s |
| `restore --check` of the file | 0.01 s | 0.26–0.37 s | 0.3–0.5 s |
| `restore --overwrite --dry-run` | 0.30–0.36 s | 4.1–5.5 s | 10.5–12.9 s, 300 MB |
| `restore` of the file | 0.16–0.17 s | 9.1–13.8 s | 29–55 s |
| Records in the directory, after as many writes again | 1,640 | 326,000 | 1,550,000–1,630,000 |
| `restore --check` of the directory | 0.01–0.03 s | 0.67–0.84 s | 1.6–1.8 s, 134 MB |
| `restore` of the directory | 0.28–0.38 s | 14.9–17.5 s | 83–135 s |

While 7,600 to 15,400 writes/s of 1 KiB saturated those cores, the manifest was 0.6 s behind at the median and 1.0 to 1.2 s at most. The follower used 12 to 19 µs of CPU time for each write, and about 40 MB.
With 100 KiB records, it was 1.3 to 1.7 s behind at the median and 2.4 s at most, in two runs. A backup of 2,000 of those took 2.1 s, and its restore 1.9 s.
The follower exited in one run of the last column, and in a repeat that kept its log the disk was full. The first directory still passed its check and restored.

**The worst gap was JSON.** Pages carried their records as Base64, and the command spent 20 µs on each KiB. They now follow the JSON as binary. Alternating, with 200,000 records:

| | Time | The command's CPU time |
|---|---|---|
| `backup` before | 6.1, 8.9, 9.2 s | 4.4, 4.9, 5.0 s |
| `backup` after | 4.0, 7.7, 6.0 s | 0.9, 1.1, 1.1 s |
| Following 200,000 writes, before and after, one run each | | 7.1 and 3.3 s |

**What remains is in the nodes.** A scan costs them 45 µs for each record of 1 KiB: 21% of that reads values from the voters' files, one at a time, and 16% receives them. HTTP is 8%.
A restore costs them 80 µs for each record, for the lookup, load and write of a new key, and the command 8 µs.
A profile of the slowest case, the largest directory, shows no function above 2.5% outside the kernel. The 0.3 s of a small backup is one round for each of 4,096 partitions.
