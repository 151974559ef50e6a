# K1520: a restore opens the cluster without the records that were lost during it

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** Three disks were declared lost during a restore. It exited with 0, the cluster served without up to 5,005 of 30,000 records, and a repeat was refused.
- **Cause.** Nothing tied the end of a restore to the state at its start.
- **Fix.** Each batch and the end name the loss epoch of the start. The node refuses them after a loss, and so does the leader (M10). A repair and an import end with an empty batch for that check.
- **Cost.** The operator repeats the command. A restore's writes are synced even with `memory` durability, so a crash of all nodes meanwhile counts as no loss (`TestRestoreWithMemoryDurabilityOutlastsRestartOfAllNodes`).
- **Test.** `TestTransferIntoClusterFailsAcrossLoss`.
