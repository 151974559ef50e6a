# K442: after a power loss, a crafted value makes an intact holder log look corrupt

State: open

- **Found by:** a model, as the rest of [K412](bug-k412-value-imitates-batch.md). A unit test shows it.
- **Symptom:** after a power loss during or just after a holder's snapshot, the node renames its holder log and starts with an empty one. It needs a client's value that imitates a batch of that generation at a block boundary of the file's former contents.
  That loses one of three copies, and L8 never takes the empty one for a tail. If it hits all holders of a log, its records wait for an operator.
- **Cause:** the end marker is not synced, so it can lag behind the snapshot. Recovery then searches the file for later batches under any tag, because only those would reveal a damaged tag (K46).
- **Rejected:** omitting the search, which would let a damaged tag drop acknowledged batches silently. Syncing the marker after each snapshot is not enough: earlier releases leave it lagging, and recovery cannot tell their files from its own without a new format.
- **Test:** `TestValueThatImitatesBatchIsNoCorruptionAfterPowerLoss` is an expected failure.
