# K1860: an external checker once rejected a history as not linearizable

State: open

- **Found by** a model, with an external checker of real processes, at 4c110e3d on starved cores. The cluster had three stable and three ephemeral nodes.
- **Symptom.** One key of 11,297 had no linearization. The first call that the longest partial one lacked was an increment by handle, which returned its delta plus 1. Only an `Update` of that workload sets the counter to 1.
  The key was under a second old. Judging by a rerun of the seed, random links were broken, an ephemeral node was overloaded and paused, and every disk had returned `ENOSPC` until about 0.7 s before the key's first use. **The history was deleted by mistake.**
- **Cause.** Unknown. It may be in the product or in the checker.
- **Not reproduced** in 43 runs of that seed, nor in 95 runs of that workload on four saturated cores (77 at 4c110e3d, 18 at 23616543). The latter had 1.5 million operations and 1,286 faults, of which 303 were that `ENOSPC`.
- **Ruled out.**
  - The disk's reserve (R27), unless the host's file system was nearly full. The fault fails writes and leaves the free space as it is, so no node changed its level in those 95 runs. Also, 1,500 simulator seeds with frequent changes of levels passed.
  - Rewrites after a loss (R24): the faults before the call damage no disk and stop no process.
  - An `Update` that deletes the last field keeps the expiry, as the checker's model does (by reading).
- **Not ruled out.**
  - The checker's fallback search, which runs when its first one times out. It rejected none of 19,871 histories that the first one accepted, but those were the easy ones.
  - A short error in a node's estimate of cluster time (T2) that the checker did not sample, since it allows an expiry 3 ms beyond the sampled spread. Other runs sampled up to 75 ms, just after a join.
  - An `Update` that was applied although it reported otherwise.
- **Wrong guess.** A rerun seemed to keep a dead holder in the change feed. The stored copies name a process that was still running, and had acquired the key twice within 0.6 s. The checker keeps the handle that it stores last, even if that is the older one.
  With a delay before that store, 2 of 2 runs gave the same report, and 0 of 3 once it kept the higher token.
- **Test.** None. It has no known trigger.
