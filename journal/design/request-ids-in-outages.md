# Request ids outlast outages, and purges have a cutoff

## Problems

- An increment that was retried with one id through a 47 s outage was applied twice. Its log entry had expired 40 s after it ran, although it had not even committed.
- A repeat on a node without the handle got `FENCED`, and the paused first attempt was applied afterwards.
- A new key's first write had an unknown outcome if its lookup was retried across a reconfiguration, because any reconfiguration might have purged its tombstone.
- An id that the first release had stored returned its result to any write under that id.

## Retention (O20)

| Option | Outcome |
|---|---|
| Keep entries until they commit | Adopted, but it does not cover a committed write whose reply was lost |
| Drop nothing for 30 s after a load | Rejected: a cold record is loaded for every write, so its log would never shrink. A handover would also lose the timer |
| Store the end of that period in the record | Rejected: a second outage uses it up |
| Stop a clock for each partition during outages | Rejected: it needs a list of outages on every node, beside the timeline of grace periods |
| Start the window again when that timeline (N6) shows an outage | Chosen: nothing is stored, so it also works in format 3 |

Repeated outages could then retain ids for ever. So expired entries take at most half of a log, and none under memory pressure.

A recovery is a reconfiguration, and so purged the tombstones whose ids had expired in the outage. The leader therefore holds the cutoff back too.

## A cut-off caller (O21)

The record stays available and forgets the id, so no retention helps. An id carries no time, but the caller's node knows when it first received it.
The answer is unknown if the record has dropped an entry that ran at most 10 s before then, or later.

The stricter test, any entry that was unexpired at that time, was rejected at first. Nearly every busy session has one, so a write that had only waited for its node's rejoin would have failed permanently.
That left a hole inside the promise: a repeat that reached a cut-off node 10 to 30 s after the first attempt, and waited there, ran again. Both are possible if a log with room keeps entries for 70 s:
30 s until the repeat arrives, 30 s for its wait, and 10 s for clocks. That makes short logs 75% longer. The limit of 3,000 ids a second stays, because a full log still drops at 40 s.

A process also forgot an id after 65,536 other failures.

| Option | Outcome |
|---|---|
| Date every unknown id from the oldest one that was evicted | Rejected: after an overload, new ids on busy records would fail permanently, for over a minute |
| A Bloom filter of evicted ids | Rejected: the same for its false positives, and a second structure |
| Refuse new ids retryably while the table is full | Rejected: a refused id may be a repeat from another node, which then returns with a later time |
| Evict only by idle time, and make a failure final if its id does not fit | Chosen. It affects only calls that have failed anyway |

## A repeat that first arrives late (O22)

A plain id that first reaches a node after the window is indistinguishable from a new one, for any store with bounded memory. So the age must be in the request.

| Option | Outcome |
|---|---|
| Keep a record's last ids for ever | Rejected: it fails for a record with several writers, and after a purge |
| Read the time from ids that are UUIDs of version 7 | Rejected: existing programs use them for messages that are hours old when they are first sent |
| A separate argument for the time | Rejected: a retry loop that computes it again would lose the protection silently |
| Refuse every timed id that is over 30 s old | Rejected: a write that never ran could not be retried through an outage |
| The time is part of the id, and is compared with the record's floor | Chosen. Every interface passes it on unchanged, and the previous release treats it as a plain id |

Plain ids remain, because programs of the previous release use them.

## A repeat without the handle (O15)

| Option | Outcome |
|---|---|
| Answer `UNKNOWN` while the token is live | Rejected: after a crash, a front end that waits for `FENCED` before it acquires would retry until the grace period had ended its session |
| Apply the write, since the token is the record's | Rejected: a handle could then write after `Detach` or a drain |
| Log the refusal for the id | Rejected: that had [fenced current handles](request-ids.md) before |
| Log it for the id and the token | Chosen. It is appended again until the token ends, since a pause can outlast the window |

## The purge cutoff (O19)

The first design had one cutoff for the map. While one partition is down, the repairs of the others would raise it, and every waiting write to a new key there would end as unknown.
Holding it back would stop all purges instead. So each partition has its own. All changes of one delta get the same value, which keeps the delta short.

The floor of request ids takes the metadata field that held the purged configuration number, so the stored layout is unchanged. A batch of format 3 keeps the old rule after the format is raised.

## Ids of the first release

They have no fingerprint. Returning their result can acknowledge a write that never ran, and ignoring them can apply one twice. They now give an unknown outcome, for the 40 s that they last.

## Cost

`go test -run none -bench RequestIDs -benchtime 2000x`, three alternating runs with four processors of a busy machine. The second build also has unrelated changes.
The runs are too short for an id to expire or a cutoff to rise. Those add up to 10 bytes to a record's metadata.

| For each increment with an id | CPU, µs | Bytes sent | Bytes stored |
|---|---|---|---|
| d015576 | 505, 451, 439 | 350-370 | 752-754 |
| After | 570, 475, 475 | 359-366 | 779-793 |

Without an id, the CPU times were 453, 431 and 448 µs before, and 564, 466 and 439 µs after.
