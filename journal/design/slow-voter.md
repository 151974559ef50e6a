# A slow voter leaves the quorums at once

Rule R17 served majorities of three. [Substitutes](substitutes.md) have replaced it.

## Problem

A demoted voter kept its replicas for 32 s. If a fellow voter crashed or drained meanwhile, their partitions shrank onto the slow one, which then had to copy all that it had missed while it served every write.
At 1 Mbit/s, the displaced devices did not resume while the fault lasted. `safe-to-stop` had called that stop safe.

After a crash, no design can avoid the slow survivor: it may hold the only live copy of a write. So the options either act before the crash, or make that one comparison cheap.

## Options

`roamkv bench workloads/slow-voter-6.json`, with the second event moved. The machine had 32 cores and a load average of 20 to 80, so only large differences count.
The demotion comes about 1.4 s into the fault. Figures are `resume_s`, which is 0.1 to 0.2 s without the slow node. "Never" means not before the fault ended, after 12 to 58 s.

| Design, each added to the previous | Crash at 1.05 s | At 1.9 s | At 3 s |
|---|---|---|---|
| d015576's rules | Never | | Never, 3 of 3 |
| **Replace the voter at its demotion** | Never, 3 of 3 | 2.1, never | |
| **Shrink to two healthy nodes, not to the survivors** | 8.7 to 16.5 | 3.9, 5.8 | 1.9, 3.6 |
| **Drop the slow voter before its successor copies** | 7.9 to never | 1.2, 1.3 | 3.7 |
| **Encode a delta in 2 bytes a partition, not 11** | | | 0.51, 0.51, 0.52 |

Below their first row, the first two columns already have the smaller deltas. Some runs also had the first and third of the rejected changes below.

Two more changes concern the crash at 1.05 s:

- **A copy fetches equal versions from the source that answered first.** Every prototype had that stable sort, and I left it out of the first commit as irrelevant. Alone, it gives 11 to 20 s instead of never (43 s), in six runs each.
- **A member without a lease repeats its sync reports only after a reply.** When Raft's quorum needed the slow node, renewals with thousands of reports grew to 110 KB/s there, and no map committed until the fault ended. That showed in three traced runs, and in none of 27 afterwards.

With all four, a drain at 3 s took 0.55 to 0.60 s, against 1.3 to 1.4 s before and 0.10 to 0.14 s without the slow node.
A crash at 3 s took 0.11 to 0.17 s beside 400 ms syncs, and 0.15 to 0.21 s beside 5% of a CPU.

### The slow member's report

What remained was its report (O8) of 25 KB, on half of its link. For 1,000 such keys, a model of the message had 12.4 KB with shared prefixes and split sequences, and 7.8 KB with DEFLATE. With random ids as keys, it had 44 and 28 of 57 KB.
So a slow member now compresses it. Holding back its own writes would gain nothing, because they are already queued on its other connections.

`taskset -c 0-5 scripts/bench-variant ./roamkv workloads/slow-voter-6.json`, with `duration_s` 8, the fault until then, and the second event as below. Three runs each; the last two columns alternated, at a73f21d:

| `resume_s` | Uncompressed | Compressed | Without the slow node |
|---|---|---|---|
| A crash at 3 s | 0.58, 0.59, 0.63 | 0.29, 0.37, 0.75 | 0.20, 0.21, 0.22 |
| A drain at 3 s | | 0.33, 0.38, 0.42 | 0.20, 0.25, 0.25 |

An earlier series had 0.31, 0.35 and 0.40 s for the crash. In the run of 0.75 s the slow node installed the map 0.55 s late, and its report took 0.15 s.

[Moving every slow member's replicas at once](demotion.md#what-failed) had cost saturated machines 7% of their goodput, with 154 changes a minute. Hence the limit of one every 6 s, and none in an overload. That run was not repeated.

## What failed

These aimed at the crash at 1.05 s. None is in the code.

| Change | Result |
|---|---|
| A load asks the slow voter only for its header | 7.7 to 15.6 s. Its link is full of replies to earlier loads |
| Among equal versions, a copy prefers the healthy source to the first that answered | 5.5 s to never |
| The new voter first copies from the healthy source alone | 9.4 to 10.6 s |
| 128 partitions are copied at once, not 16 | Never, 4 of 4 |
| Owners send the slow voter nothing until the copy ends | 6.4 s to never, median 9.4 s, against a median of 16 s; nine runs each |
| That, with the first copy from the healthy source | 6.1 to 11.8 s in nine runs. It adds a phase to R6, and stops the writes beside a voter that is only a little slow |

- **I first blamed the copies.** They took 0.3 to 0.5 s. With the slow node out of every quorum, devices still waited 3 s: new homes need its report (O8), and it received 600 KB of repeated map updates.
  Fewer retries of the fetch changed nothing (3.2 s), and gained nothing beside the smaller deltas.

## Limits

- **A crash in the 1.6 s before the demotion misses the target of three times.** It cost 11 to 20 s at 1 Mbit/s, and 6.9 s in a later run. Another took 22 s, under a [rule](health.md#what-failed) that expelled the slow voter and is gone.
  The new voter must compare each of 4,096 partitions with the slow survivor, which lists 630 KB of keys (computed): 5 s of its link. Copying from the healthy source first leaves about 200 KB, which is still 1.6 s.
  Less would need voters that know which of their writes the others have.
- A slow voter that no other node of its zone can replace stays. Only the refusal of `safe-to-stop` and `roamkv drain` helps there.
