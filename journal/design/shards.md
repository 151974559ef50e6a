# Shards

## Problem

One mutex guarded the owner, the home and the client of the voters. A write held it for 16 to 20 µs, so a node did about 55,000 writes/s on any number of cores.
Six dense nodes fell seconds behind at 250,000 operations/s while half of the cores were idle. [locking.md](locking.md) has the earlier state.

## Who knows the count

| Option | Judgement |
|---|---|
| A cluster setting, and a shard index in each frame. Shard *i* talks only to shard *i* | A prototype did five times the writes. But nodes of different sizes must agree, and a change needs a new format or a new cluster |
| **Each node chooses alone, and routes by key** | The reader decodes and hashes each message, 1% to 2% of the CPU. No frame changes |

Two duplicate checks assumed one ordered stream from each peer. They now count for each partition, which is a change only in the receiver.
The previous release still expects one stream, so in format 5 the shards take one more mutex. Ordering only the lookups would have let them run in parallel,
but each shard would then need a second way to send, for the minutes of a roll.

The partition count is unknown until the node has joined. Requests wait in the first shard until then, and their submission queue follows from the key alone, so that none overtakes another.

## One owner log

| Option | Judgement |
|---|---|
| A log for each shard | The map would list the shards, and a holder would sync for each |
| One appender behind its own mutex | Commits, bypasses and repetitions would have to call into other shards, so the rules' single steps would become several |
| **An appender in each shard, and a sequencer for positions and pacing** | Holders, tails and stored files stay as they are. A round has one frame for each shard with writes, in one packet |

The dangerous race is between a position and the start position: a shard that has taken position 5 but not yet sent it would lose its batch to another's start of 6.
So one step under the sequencer's mutex takes the position and lowers the shard's floor.

## Limits

Dividing a limit by the count refuses early when the load is uneven: in the simulator, operations failed without any fault. Memory and pending requests are therefore sums, which each shard updates in steps.
Each shard gets half of a window, because a window's groups are what shares packets. Resumes without a caller take turns, or their pace would grow with the count.

## Measurements

An idle 32-core guest, one run each, with the voter's shards. The previous release is 596ef666. CPU includes the load generator.

| Workload | Processors a node | Previous release | A shard for each processor | **For every second one** |
|---|---|---|---|---|
| One node, thousand writes/s | 10 | 64 | 254 | 283 |
| | 16 | | 313 | 332 |
| Three nodes, thousand writes/s | 10 | 114 | 256 | 294 |
| The same, µs of CPU for a write | 10 | 63 | 62 | 59 |
| `dense-peak-6` with 600,000 records, thousand operations/s | 5 | 67 | 249 | 250 |
| The same, p99 | 5 | 13.6 s | 90 ms | 70 ms |
| `steady-24`, operations for each CPU-second | 8 | 4,930 | 3,830 and 3,950 | 3,990 |

Counts round down to a power of two. The rows of three nodes and of `dense-peak-6` include the deferred writes described below.
With 24 nodes of two processors, two shards raised the peak from 293,000 to 377,000 writes/s, so two is the least count for more than one processor.

## What remains

- **One node scales less than its processors.** At 16 it uses 11 cores. The shards' loops take 47% of the CPU, the callers 24% and the voter 11%. Contended mutexes take 1%.
- **A write costs as much CPU as before.** The profile is flat: no function has more than 7%. Dispatch, with decoding, has 3%.
- **Light load costs more.** With one shard, `steady-24` did 4,290 operations for each CPU-second, so the shards cost it up to a tenth. An earlier comparison of three runs each showed no difference.
  Its CPU goes to system calls (22%), the scheduler (16%) and the holders' syncs (10%), which shards do not change.
- **One sequential caller on three nodes does 1,550 writes/s, where the previous release did 2,130.** The loss precedes the shards. A bisection ended at the commits that added
  replica sets, whose writes wait for all three syncs.

## What did not pay

- Deferring all of a busy node's socket writes to the next paced poll saved 1% to 3% of the CPU, which is within the noise.
- A poll period of 2 ms saved 7% in `dense-peak-6`, but raised the median write from 6 to 9 ms.
