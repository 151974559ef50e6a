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
