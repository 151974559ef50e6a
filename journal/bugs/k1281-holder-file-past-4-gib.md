# K1281: a holder's file could grow past the range of its offsets

State: fixed

- **Found by** a model that reviewed the higher limit of an owner log (L2). It was not seen on a running cluster.
- **Symptom.** A file is replaced at four times its live batches, and an offset has 32 bits. With over 1 GiB of live batches, as 22 full logs have, the offset carried into the generation.
  The next appends then went to the other file, and were acknowledged although no restart could read them. The replica log and the control log already had a check.
- **Fix.** Such a write fails, so its appends stay unanswered, and a whole snapshot follows.
- **Cost.** The node reports an unusable disk until that snapshot succeeds.
- **Test.** `storage.TestHolderStoreRefusesWriteBeyondMaxFileBytes`.
