# The baseline for comparisons

Commit `5890282b1493ff1b6cfbf22c429606936c517903` is the first that runs the main job end to end: all three layers, both
interfaces, TLS, the benchmark and its checker. Later versions are measured against it.

24 processes, 600,000 records of 1 KB, 50,000 operations/s with 2,000 moves/s, `disk` durability, on an otherwise idle 32-core AMD EPYC
guest with one virtual disk. `roamkv bench workloads/crash-24.json` and `leader-crash-24.json`, shortened to 18 s with the kill at 7 s.

| Run | Ops/s | Local | Ops per CPU-second | p99 ms | MB per node | Resume s | Three copies s | Violations |
|---|---|---|---|---|---|---|---|---|
| A member killed | 50,034 | 94.8% | 3,659 | 132 | 146 | 1.58 | 7.6 | 0 |
| A member killed | 50,033 | 94.8% | 3,820 | 80 | 143 | 1.30 | 6.2 | 0 |
| The Raft leader killed | 50,048 | 94.8% | 3,950 | 94 | 147 | 1.82 | 6.4 | 0 |

The member's devices reconnect over 1 s and the leader's over 0.25 s. Between 9% and 39% of records stalled during a recovery, against the
4% that the dead node owned. `recovery-time.md` and `write-path.md` follow that and the CPU cost.

On a machine with a load average of 49, an earlier commit took 4.6 s to resume after the leader's kill, still without a violation. Timings
need an idle machine.
