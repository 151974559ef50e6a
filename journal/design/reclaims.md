# A node that rejoins reclaims its unchanged records in bulk

## Problem

After a pause of 3 s, a node with 500,000 handles needed 13 to 16 s until all had written again, and over 20 s on a slower host. Each handle paid for its own lookup, load and write-back, even for a read.
An idle handle stayed unverified for up to 83 minutes, since the sweep resumes 100 a second.

## Wrong guess

The node resumed 35,000 handles a second with 11 of the machine's cores idle, which is what 256 slots allow at 7 ms each. So the window looked like the limit.
With eight times the slots the last handle wrote 24 s after the pause on five processors, and after 12 s on eight. The idle cores were other nodes'.
The paused node's own processors were full: a resume with its write took about 140 µs of that node's CPU time, spread over cache misses in every layer. No function had 6%.

## Options

| Option | Result | Kept |
|---|---|---|
| A wider window for resumes | See above | No |
| The calls of unverified handles wait in the intake | They hold no origin and no resume while they wait, and their records can still be reclaimed | Yes |
| Skip the load if the home's listing is unchanged, but resume singly | The load was 13% of the shards' time | No |
| Compare versions with the voters in bulk | It needs a grant as well. Without a write-back, a voter's record of the load would keep the key doubtful for scans (R16) | No |
| **The home confirms in bulk that nobody has owned the record since (H27)** | 4 to 6 µs for each handle at its node, and no work for the voters. All write again [10.6 to 14.4 s](../measurements/dense-operations.md) after the pause, which misses the 5 s | Yes |

The home's directory is enough evidence, because every owner passes through it. A write by key leaves the token unchanged, but not the listing.

The paused node's own partitions get new homes, whose directories never listed it. That is a sixth of the records on six nodes.
Such a home has seen every grant since the expulsion, though, so it suffices that it lists nobody and has forgotten no grant. One flag for each directory records that.

## What the rule had to exclude

- **Logged writes.** The new incarnation does not know that a record was dirty. It would answer the hint of the sealed log without a write, the log would be removed, and only its memory would have the write.
- **A delayed answer.** The home lists the node at once. If a transfer overtakes the answer, the node says that it lacks the record, and the home grants it to another. The answer would then make a second owner.
- **The listing of former handles,** which ran in the background at 100,000 a second and shard, and would have outrun the reclaims. It now waits for them.
