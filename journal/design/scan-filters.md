# Scans filter at the voters, and read many partitions at once

## Problem

To find the devices with one firmware, or the connected ones, a client had to transfer every record. And a scan took one round trip for every 8 partitions in Go, every 16 on the Redis port,
and every single one on the command line, however few keys they had.

## Round trips

Ten keys in 4,096 partitions, on three nodes behind a proxy that adds 80 ms to each round trip between them. Three cores of a busy AMD EPYC guest. The old build ran once, and the new one three times.

| Scan | 02d6eba2 | b389af65 |
|---|---|---|
| `valkey-cli --scan` | 26.7 s | 1.46 to 1.52 s |
| `DBSIZE`, which uses the iterator of Go's `Scan` | 42.2 s | 1.05 to 1.09 s |
| `roamkv scan` | 338 s | 1.05 to 1.38 s |

| Option | Outcome |
|---|---|
| A message that names many partitions | Not built. Each partition has its own voters, number and quorum, so the reply would need all the logic of a page once more. The transport already sends the requests of a round together |
| A fixed window of 512 | Rejected by calculation: full pages would take 200 MB for each scan, and 512 partitions of 20,000 keys keep a voter busy for 13 s, beyond the timeout |
| A window that follows the bytes and the duration of the last round | Chosen. It takes 11 round trips for empty partitions, and stays at 8 partitions for full ones |

Two first guesses were wrong. Scaling by the whole duration of a round counted the round trip as work, and took 13 rounds. And a whole scan that began with one partition waited for one hung disk read,
before it had asked for any other (`TestBlockedReadsAddReaders`).

The floor is two round trips. What remains is the limit of 512 partitions, half of a voter's queue.

## Filters

| Option | Outcome |
|---|---|
| The scanning node filters | Correct, but three voters send every value. It remains for changes of sets and for format 5 |
| Voters list every key, and mark the matches | Needs no new argument, but the replies still grow with the cluster's keys |
| Voters omit every copy that does not match | Wrong: all three may hold a write that a power loss undoes, and the record has then matched throughout |
| Voters omit the settled copies that do not match | Chosen. It is still wrong beside a closed set, whose silent member may be alone with the last commit, so voters do not filter then |
| An index on fields | Not built: every write would pay for it |

"Held" is read from the header that voters keep in memory for deadlines, so it needs no disk read. A token that is attached to a departed process counts as unheld at once, as for `Locate`.

## A crash that the new schedules found

The simulator's filtered scans shifted its seeds. One then scanned a partition whose first set had no voters yet. No reply at all counted as a quorum, and the merge divided by zero (`TestScanWaitsForFirstPlacement`). No release had that defect.
