# K1800: two empty disks beside an old one reverted writes without a report

State: fixed

- **Found by** a model, as a tester of the fix of [K1509](k1509-possible-loss-unreported.md).
- **Symptom.** Empty nodes replaced two voters under their names, and the third had restarted from a recent snapshot. All keys of the set reverted under the state `healthy`, and the feed returned the old values without a gap.
- **Cause.** R23 counted only declared disks, and sets of two.
- **Fix, in format 7.** Renewals say that a process has started on an empty disk. One restarted disk beside two of those is a possible loss (R23).
- **Cost.** Such a recovery ends as `degraded`, until `roamkv acknowledge-loss`.
- **Limit.** An empty node that restarts again before that recovery looks like an old disk. Owner logs report only declarations.
- **Test.** `TestOneRestartedDiskBesideTwoEmptyOnesIsRecordedAsPossibleLoss`.
