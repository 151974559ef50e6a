# The change feed is a scan by the time of each write

## Problem

A reader needs the last state of every record that has changed, through any failure that the records survive. Its work must follow the changes, and not the 5 million copies of a node.
An offline record may cost 200 bytes over its three copies, and the write path is the product's main job.

## Where the order comes from

| Option | Outcome |
|---|---|
| Each voter keeps a journal in memory, and a cursor has a position for each | Rejected: a restart or a change of voters is a gap, and the cursor has thousands of positions |
| The voters' disk logs are the journal | Rejected: compaction reorders them, and they include writes that never commit |
| Each voter stamps what it stores | Rejected: a new voter knows nothing of its predecessor's promises, and each copy would flood the feed |
| The owner stamps the write, and the copy keeps the time | Chosen. It costs 6 bytes in each index row. A cursor is a time, and so depends on no node |
| A coarse or wrapping time in the index | Rejected: it saves 3 bytes, but a voter's index and its disk would disagree about the window |

## When a time is complete

A fixed delay is wrong whenever a write, a flush or the merge of a crashed owner's log takes longer. So each round asks every member to close a time, and then runs the scans' barrier.
That makes the feed wait for the slowest member, and for any unavailable partition. Closing each partition apart would need a time for each in the cursor.

With owner logs a barrier forces a flush. Rounds therefore begin at the multiples of one second, which is the interval of flushes, and all readers share one.

## What went wrong

- **A window that ends at the closed time** never has a key that is written every few milliseconds, since only its latest copy exists.
- **Every changed key was doubtful while a voter was down**, because a copy that arrives beside a closed set was unsettled. Reading an offline key through an owner writes it back, which is another change, and so on for ever.
  Such a copy now counts for the open set, which helps ordinary scans too.
- **A page that was read again could go back.** The first read got a logged version from the owner, and the second the voters' earlier one. A barrier for each page on another node did not cover a repeat on the same node.
  The owner now flushes before it answers.
- **A holder's name stayed empty** if its record was read while that node was paused, since its return writes nothing. The fault test found that, and the simulator checked no names.
  Nodes now remember the names of absent processes. A name in the record would be exact, but long ones would make every write decode the metadata.
- **The command line took 70 µs for each change**, and fell behind 24,000 changes a second. A binary reply, cheaper JSON and reading the next page meanwhile made it 14 µs.

Write-backs are not filtered, although most repeat a state. Nothing records whether the loaded version had committed, and so whether any reader has had it.

The tombstone of a mere read at first had a time too, which kept it for an hour and made rounds scan its partition. It now has none.

The retention of tombstones is a floor in the map, and not part of their deadline. A reader can then be told exactly whether a purge may have passed it.

## Measurements

`scripts/bench-feed ./roamkv workloads/steady-24.json 21000 duration_s=24 --gomaxprocs=8` at 77094af4, on 32 cores of an AMD EPYC guest. The reader runs during the middle third. The host stole CPU in the first two runs.

| Run | Changes per second | Lag: median, p99, maximum | Cores of the nodes without and with the reader | Mean p99 of the clients |
|---|---|---|---|---|
| 1 | 22,034 | 1.09, 1.85, 2.04 s | 13.39, 13.91 (+3.9%) | 20.7, 22.0 ms |
| 2 | 20,822 | 1.03, 1.71, 1.82 s | 11.84, 12.98 (+9.6%) | 16.0, 17.5 ms |
| 3 | 23,751 | 0.99, 1.71, 1.90 s | 10.38, 11.51 (+10.9%) | 14.0, 15.4 ms |

The reader's process took 0.3 to 0.4 cores. In the nodes, the largest part is the voters' reads of the values from their disks, at about 0.3 cores.
At 7360cb21, with the flush before an owner's answer, three more runs added 13.0%, 5.9% and 10.0%, and the lag was at most 2.06 s.

A small, lightly loaded cluster pays more, since it has five rounds a second. Three nodes on four busy cores, at 4,000 operations a second, added 0.06 cores (5.6%) with 20,000 records in one run,
and 0.3 cores (24% and 28%) with 200,000 further offline records. A profile of the latter has no pass over an index, and attributes only about 0.1 cores to scans and pages. The rest is unexplained.

Without a reader, e6b5cc52 against 560c59ee, in operations per CPU-second:

| Workload | Change in each pair of runs |
|---|---|
| `steady-24` for 15 s, alternately on those 32 cores | +7.9%, −2.8%, −4.3%. The host's speed drifted by 36% meanwhile |
| The same mix on 3 nodes at 8,000 operations a second, both builds at once on four busy cores | −0.4%, +3.0%, −2.3%, +0.4%, −1.0% |

Neither resolves a cost of 2%. The second, in which every write goes to three voters, has a mean of −0.1%.
