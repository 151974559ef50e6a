# K1801: a loss in format 5 stayed unrecorded, and could not be acknowledged

State: fixed

- **Found by** a model, as a tester of the fix of [K1509](k1509-possible-loss-unreported.md).
- **Symptom.** Disks were declared lost during a roll from v0.4.0, and the leader was upgraded afterwards. In format 7, only the node that had been upgraded earlier reported the loss, and `roamkv acknowledge-loss` did not clear that.
- **Cause.** The leader recorded only a loss that its own process had seen.
- **Fix.** Renewals of format 7 carry the loss until a map records it (M22).
- **Cost.** Five bytes in each renewal.
- **Test.** `TestPartitionThatLostItsDisksInFormat5ServesAgain`.
