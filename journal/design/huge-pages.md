# A large heap gets huge pages

## Problem

The profile of a dense node is flat, and its top lines are loads that miss the cache: a slot of a table, an entry, a key, a value, or freshly allocated memory.
On the AMD EPYC guests, a C loop of dependent loads over 1.5 GB took 426 to 444 ns for each with small pages, and 257 to 287 ns with huge ones. The difference is the nested page walk.
These guests, like Ubuntu, have transparent huge pages in the mode `madvise`, and Go's runtime has given no such advice since 1.21.

## Options

| Option | Judgement |
|---|---|
| Ask operators for the mode `always` | A note is no fix, and many cannot change it |
| `MADV_HUGEPAGE` on the heap | The runtime maps each new 4 MiB just before its first use, which drops the advice, and `khugepaged` then collapses 16 MiB in 10 s. Page faults could also wait for memory compaction |
| Tables outside the heap, with that advice | They are an eighth of the memory. Values and entries must stay on the heap ([memory.md](memory.md)) |
| **`MADV_COLLAPSE` of the resident parts, in the background** | It sets no flag, so the scavenger still returns memory, and only one goroutine waits for compaction |

It affects an embedding application's heap too, since the runtime mixes both. The contents do not change, and the resident size grows by at most a 32nd.
`/proc/self/pagemap` shows what is resident. `mincore` would be cheaper, but a seccomp filter may not allow it.

## Measurements

One cluster ran a different binary on each node, so all had the same load and the same busy host: three nodes with owner logs, 500,000 devices and 15,000 operations/s each.
Figures are the CPU seconds in each node's profile.

| Run | Small pages | Collapsed | Of which the collapses | Change without them |
|---|---|---|---|---|
| 25 s | 26.1, 26.2 | 25.4 | 2.5 | -12% |
| 45 s | 57.1 | 51.0 | 3.7 | -17% |
| The same, with profile-guided optimization | | 52.5 | 3.6 | -14% |

- A collapse took 5 ms here, because the hypervisor maps each free page of the guest anew at its first use. The heap's page faults wait meanwhile. Touching and freeing a huge page just before
  moves 4 of those 5 ms out of the lock. A heap that still grows pays this for each 2 MiB, which cancels the gain for its first half minute.
- The first version began at 128 MiB and took a third of a core regardless of the load. That was 4% of `write-peak-3`, and 9% of a small cluster's recovery from a crash.
  So it now begins at 512 MiB, and takes a fiftieth of a core while goroutines wait for processors.
- **Profile-guided optimization gained nothing,** and was not kept. The time goes to memory, not to calls.

## Small heaps in a steady load

A lightly loaded node wakes thousands of times a second, probably with a cold TLB each time. Nine nodes with owner logs ran [at `steady-24`'s load](light-load.md#a-second-search), with about 115 MB each, and about half of them began to collapse after 22 s.
Each figure is a node's CPU in the next 16 s after the collapses, over that in the 16 s before them.

| Run | Small pages | Collapsed | Change of the mean |
|---|---|---|---|
| 1 | 0.968 to 0.982 | 0.918 to 0.945 | -4.3% |
| 2 | 0.975 to 0.988 | 0.916 to 0.945 | -5.0% |
| 3 | 0.973 to 1.002 | 0.933 to 0.958 | -3.5% |

So a heap is now collapsed from 16 MiB, while the node's log paces its batches. The resident size did not change. In the third run, the p99 of one 100 ms was 142 ms, soon after the collapses began. Other runs had such stalls without them.

The first version delayed the last device after a crash, among nine nodes with 25,000 records each: 1.35, 1.16 and 1.27 s against 1.19, 1.03 and 1.11. A small heap is therefore left alone while requests wait.
Seven further pairs then took 0.93 to 1.86 s with a median of 1.12, against 1.01 to 1.97 s with a median of 1.19.

A growing heap now gets its huge pages [in advance](recovery-memory.md#prefaulting-ahead-of-the-heap).
