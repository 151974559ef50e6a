# K1564: a partition that loses its disks in format 5 never serves again

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Each declaration succeeds, but the partitions stay unavailable, also after the format has risen.
- **Cause.** `Map.isAbandoned` never skips a majority set, because a declaration by v0.4.0 accepted no loss (R8). The map cannot tell that from `--accept-data-loss`.
- **Fix.** Once the format has risen, a leader that knows of the acceptance makes it an ordinary set, which readers skip. Any other leader revokes the declarations, so that the status asks for them again (R7).
- **Cost.** None. The partition still waits for the end of the roll, since v0.4.0 cannot serve it.
- **Test.** `TestPartitionThatLostItsDisksInFormat5ServesAgain`.
