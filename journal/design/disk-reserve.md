# A reserve of disk space

**Problem.** Nothing measured free space (K1548, K1549). A substitute needs twice a voter's copies, and the log took 2.4 times its live data, so no disk of the manual's size survived a crash among six nodes. A full disk counted as failed, which copied its partitions to the next.

**Choice (R27).** Every limit is a share of the log's *capacity*: its own files plus the free space. Compaction tightens as the disk fills, so two shares fit in three. Copies stop at 75%, growth at 81%, and overwrites at 91%.

| Option | Why not |
|---|---|
| A share of the file system's size | A laptop with 20 GB left of 1 TB would refuse a cluster of 1 MB |
| A fixed reserve | Too large for a tmpfs of 64 MiB, or too small for compaction on a large disk |
| Only pausing copies, as first proposed | A substitute gets a whole value with each overwrite, so it fills without any copy. It must leave the set |
| A new reason of demotion | It would move all of a node's partitions, which is the cascade. The level moves only those without room |
| Refusing at the voter | The owner has applied the write by then, and it would block the key's delete. The voter drops only in the last MiBs |
| A new Redis prefix | Released clients take any other prefix for a final "not applied", but a delayed first attempt can still run |

**What failed on the way.**

- The level first travelled only in format 7. In a cluster that v0.5.0 had filled, one node had more room, accepted overwrites, and filled the others again within a second. An absent node can hold the format for a day, so format 6 now carries it.
- With 4 MiB of room, reads then timed out: some write-backs are sent whole, and the voter dropped those. They are now patches while a disk is exhausted.
- A node of a full cluster that stayed away beyond its reservation came back as a newcomer, and a tenth of its partitions kept two copies. It may now have as many as an equally full node.
- A burst of 240 MB at disks of 64 MiB left each full of writes that another had dropped, and their deletes waited behind them. A delete now replaces the write in flight.

**Measured** on real processes, with a tmpfs for each node, overwrites throughout, and a check of every acknowledged write:

| Case | Result |
|---|---|
| Six nodes, disks of 3.0 times 60 MiB, one crash | No error. Three copies within 10 s, with 119 MiB in 164 on the substitute |
| The same with 25 MiB and a lost zone | No error. Three copies within 10 s |
| Nine voters, two of one zone crash | No error. The third stopped at 63 of 90 MiB, and other zones took the rest |
| Six nodes with 300 MiB and checkpoints, one crash | No error. Three copies within 10 s |
| A roll of six nodes, each away for 9 s | No error |
| 200 MB in flight at three disks of 64 MiB | Some outcomes were unknown. All deletes succeeded, and made it healthy |
| Three nodes outgrow 100 MiB | Refusals from 76 MiB. All keys could be read and overwritten, and deleting 40% made it healthy at once |
| Other files fill one disk of three | No error, and three copies within 5 s of their removal |
| v0.5.0 fills three disks of 128 MiB, which get 4 MiB more | All keys could be read. Deleting 40% took 2.7 s, and made it healthy |
| v0.5.0 fills six disks after a crash, which get 8 MiB more | Healthy within 10 s, without a delete |

**Limits.** Near the reserve, compaction rewrites several bytes for each one written.
A directory that v0.5.0 has filled needs room for one of its segments unless a checkpoint fits. With records of 1 KB, 3 MiB more on 64 MiB did not suffice under load: the write-backs of refused overwrites and the tombstones used it up first. The last MiB is since kept for deletes.
Rewriting all large segments at the start was tried, and withdrawn: on a tiny disk, compaction's own segments counted as large, so it never ended.
Deleting tiny records frees little before the purge. Holder logs and other files count only by the space that they leave: those of two ephemeral nodes took 45 MiB of 100 in a burst.
