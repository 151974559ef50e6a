# K227: a drain soon after a restart left two copies

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** on a healthy cluster that had just restarted, `drain` left a quarter of the partitions with two copies, and blamed a node that was not down.
- **Cause:** a new leader reserves the third slot of each partition with two voters. A drain ended only its own node's reservation, so the partition shrank to the two other slots. The slot of a node that had just failed did the same.
- **Fix:** no reservation holds in a partition that a decommissioning member stores.
- **Cost:** a node that restarts during a `drain` of another can lose the slots that they share, and is copied to again.
- **Test:** `TestDecommissionKeepsThreeCopiesDespiteReservations`.
