# A long backlog of loads widens its windows

## Problem

After a lost zone, the survivors of `dense-zone-loss-6` were not saturated, yet a mean takeover waited for seconds in its first queue.
A log of one shard's windows showed why: its 128 slots for loads were always full, at a latency of 15 to 35 ms, while the window of writes was a tenth full.
In `dense-6` the writes wait too, so the loads already had 512 slots ([admission-shares.md](admission-shares.md)).

Unless stated, runs are scaled down to five cores of a busy guest, with `--gomaxprocs=4`: six nodes, 400,000 to 720,000 records and 14,000 to 24,000 operations/s.
Runs of one build differ by up to a third there. The builds alternated, except for the first run before the change in each of the rows for a lost zone and a power cut. No such run had a violation, an unfinished operation or a false expulsion.

## The windows of takeovers (B2)

| Option | Outcome |
|---|---|
| Four times the slots, always | Not built. A short crash would pay with the connected devices' latency, which follows the slots |
| Slots in proportion to the waiting acquires | Not built. `WaitForCapacity` hides that backlog from the node |
| **An eighth more for each tick with a backlog, while the loads stay prompt** | Chosen. The limit by latency is that of a large cluster |

| 99% resume, s | Before | Widened |
|---|---|---|
| A lost zone | 11.1, 9.5 | 7.5, 7.9 |
| That on a later build: a skew of 0.8; deadlines of 5 s; another seed | 10.4; 11.6; 9.7 | 7.9; 11.1; 10.0 |
| The connected devices' p99 in those five pairs, s | 1.4, 1.1; 1.3; 1.1; 1.5 | 0.8, 0.8; 1.3; 1.3; 2.8 |
| A power cut | 24.8, 28.3 | 19.2; 25.8 with a change that was dropped |
| A crash of 10,000 devices | 0.37, 0.33, 0.31 | 0.31, 0.26, 0.31 |
| The connected devices' p99 there, ms | 67, 59, 65 | 75, 38, 59 |

So it gains up to a quarter while cores are idle, and nothing once they are not.

`dense-6` ran at full size on a guest of 32 cores, with this change and that of B18. In the one pair without steal, 99% took 7.7 s before and 6.4 s after.
The host withheld 9 to 14 cores in the other two: 19 against 15 s, and 24 s against a run that ended first. The latter pair left 324,000 and 755,000 operations unfinished, with a third of the machine missing.

## The window of a set (B18)

On a saturated machine, some sets' windows fell to their 8 slots with thousands of loads waiting, although their disks were idle. A reply now carries the time that its read has waited.
These are simulated times of the slow set's last device after a power loss, from `slow_set_test.go` with 3,400 records or, where marked, 1,700.

| | Replies are delayed by 150 ms | Reads take 20 ms | Retransmissions, with 1,700 records and slow reads |
|---|---|---|---|
| Before | 3.4 s | 5.8 s | 450 |
| The oldest load always starts first | 3.4 s | 5.5 s | 428 |
| And no load is late before 500 ms | 1.2 s | 6.2 s | 1,580 |
| **The oldest first, and only a slow read is late before 1 s** | 1.2 s, with 2,550 records | | 357 |

The last row also starts a set's median at its first sample. It had risen from 0, so the first loads were all hedged and repeated: 3,478 reads for 871 delayed loads, and now 1,279.

## Waiting once

- **A skipped acquire starts when the backlog ends (B3).** In one run of about twenty, 99% resumed in 10.3 s and the last 300 devices in 13.8 s, beside empty windows. A stall had raised the estimated latency just as their turn came, and they waited for their deadlines.
  A test shows the fix. Three pairs with deadlines of 5 s had no such stall, and so no difference: 8.9, 7.2 and 11.9 s against 8.6, 9.5 and 10.3 s.
  One later run still had 1.4 s between 99% and the last device, which was not traced.
- **One window of granted loads waits, not four.** After a power cut the first commit is slow, and the windows grow sixteen times as if for distance. On 24 machines, 34,000 to 40,000 granted records then waited on each node.
  The mean time from a grant to its value fell from 1.0 and 1.2 s to 0.4 and 0.7 s, and repeated lookups from 7,000 and 5,500 to 900 and 3,800. The time to resume did not change measurably.

## What failed, and wrong guesses

| Idea | Result |
|---|---|
| Newest-first was thought to starve old loads | Removing it gained 5%. It is gone because it had no use |
| Hedged loads were thought to double the reads | The counter includes writes, whose hedges send nothing. 1.5% of the loads were hedged after a lost zone |
| Copies and hints were thought to compete | They yield. A shard fetched 900 records a second during the takeovers, and 26,000 afterwards. Compaction took 3% of the CPU after a power cut |
| Loads also measure the round trip, so that no slow first write widens the windows | No effect: the first load is as slow |
| With owner logs, a grouped write-back is a direct patch, and is logged only if a voter is late | Some voter was always late, so nearly all were logged: 9.4, 9.3 and 13.0 s against 9.3, 8.7 and 10.3 s |
| That write-back is always direct | Worse: 10.3 and 10.0 s against 7.6 and 7.1 s |
| A load after a restart asks for its value together with the headers (R22) | Not built. It saves 2 of about 14 messages, and only for the sets of a node that stays down |
| An acquire of a local record skips the queue | Not built. With a short queue of loads, few callers should time out after their grant |
| On saturated nodes, widen up to four times the latency | 9.6, 11.1 and 8.9 s against 10.5, 10.3 and 9.9 s. The connected devices' p99 was 2.4, 2.4 and 1.5 s against 1.8, 1.7 and 1.8 s |
