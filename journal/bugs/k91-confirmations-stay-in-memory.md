# K91. Without a leader, each confirmed read at an owner with a dead holder stayed in memory

State: fixed.

**Found by** a model, as a tester: with two coordinators dead, an owner grew by about 55 bytes for each read, without limit.

**Cause.** An owner without a lease sends its confirmations in batches. Every batch was retained until all holders had synced a later start position, which a dead holder never does. The log's limit counts only the bytes of entries.

**Fix.** A batch is retained from its first entry, so one with only confirmations never is. Two costs of the same state were removed with it: a batch whose entries are obsolete no longer references its records, and searches for a live batch skip the obsolete ones. The list stays bounded by the log's 16 MiB.

**Cost.** None.

**Test.** `TestDeadHolderRetainsNoConfirmationOrFlushedRecord`.
