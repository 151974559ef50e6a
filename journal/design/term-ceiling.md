# A ceiling for the home terms

**Problem.** A second restore of a backup must issue higher tokens than the first ([K10](../bugs/k10-second-restore-repeats-tokens.md)). It knows only the backup and the clock, so the first cluster must be unable to outrun a function of time.
The numbers below are arithmetic, not measurements.

**The budget.** A token has 63 bits. A ceiling of R terms a second with a counter of B bits uses R × 2^B tokens a second. A restart of all nodes can begin two terms in a second, so R must be well above 2.

| Counter bits | Rate | Terms last | One partition at 10,000 takeovers/s uses up a term in |
|---|---|---|---|
| 40, as before | 10/s | 10 days | 3.5 years |
| 34 | 2/s | 8.5 years | 20 days |
| 32 | 1 in 3 s | 204 years | 5 days |
| 28, chosen | 10/s | 109 years | 7.5 hours |

No row with a useful rate avoids the end of a counter, so terms are renewed (M24), and the counter can then be small.

**Rejected,** by reasoning:

- *Changing the split of running clusters when the format rises.* Every partition would begin a term at once, and the meaning of a term would depend on the sender's format. The split is a setting that is fixed at creation instead.
  An existing cluster keeps 40 bits and the margin in its backups, and whatever restores those has a ceiling.
- *A ceiling that starts at each backup.* Two backups of one cluster would have different ceilings, and a restore of the newer could start below a restore of the older. One ceiling from 2020 orders all of them, and a cluster that restores nothing needs no clock.
- *Comparing terms with cluster time.* After a full restart, homes change before the cluster has a time, and a wrong clock would stall every failover. The coordinators count their monotonic time.
- *A limit for each leader term.* A leader that follows an exit notice expels its predecessor at once, and would wait 100 ms. Every coordinator counts from its own start.
- *Refusing `init --restore` without a synchronized clock.* A restore is an emergency, or a trial on a laptop. A wrong clock only forfeits the order among restores, because the backup's floor holds regardless.

**A wrong guess.** The earlier id of a backup seemed enough to carry the ceiling. But its floor is in steps of 2^40 tokens, which is 410 s of the ceiling, so two restores just after a backup would have started at the same floor.
Backups of new clusters have an id with the exact term, and the others keep theirs.
