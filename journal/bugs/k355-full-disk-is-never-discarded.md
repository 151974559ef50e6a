# K355: a node whose replicas had filled its disk never discarded them

State: fixed

- **Found by:** a model, by review. Another then showed it on real processes, as a tester.
- **Symptom:** the node was demoted and its replicas moved, but its disk stayed full until an operator deleted `replicas`.
- **Cause:** a voter discarded nothing while its store was backlogged. Removals also need space in the log before a compaction can free any.
- **Fix:** a node with a failed disk and no replica discards despite the backlog. A log that is empty and cannot commit for lack of space then switches to an empty segment, by one update of the manifest in place, and deletes the others.
- **Wrong guess:** at first every failed commit of an empty log reset it, so a disk that other files had filled seemed to recover after each probe.
- **Limit:** the reset needs a free inode. A node that must keep any partition frees nothing.
- **Cost:** a disk that is too small for its share now fills again, and is demoted again, at most every 5 minutes. It used to stay demoted.
- **Tests:** `TestFailedDiskIsDiscardedDespiteBacklog`, `TestEmptyLogFreesFullDisk`, `TestInterruptedResetKeepsPrefix`, `TestDiskThatStaysFullKeepsFailingAfterReset`.
