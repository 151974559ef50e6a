# K1564: a partition that loses its disks in format 5 never serves again

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Each declaration succeeds, but the partitions stay unavailable, also after the format has risen.
- **Cause.** `Map.isAbandoned` never skips a majority set, because a declaration by v0.4.0 accepted no loss (R8). The map cannot tell that from `--accept-data-loss`.
- **Proposed fix,** untried. In a later format, let a repeated declaration with that flag abandon the set.
- **Test.** None. It has not been written.
