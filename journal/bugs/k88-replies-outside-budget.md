# K88: transactions and `KEYS` build replies outside the budget

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** one transaction of 420 KB from a read-only client took 1.7 GiB. 60 concurrent `KEYS *` took 3 GiB.
- **Cause:** the reply of `EXEC` is written into one buffer without a check of the budget, and `scanKeys` charges nothing.
- **Fix:** the reply writer applies back-pressure between the elements of every reply. Scans charge each page of keys. At most 32 run at a time, of which two may exceed 256 KiB, and those first wait for the budget.
- **Rejected:** refusing a large `EXEC`. The size of its reply is known only after its writes are applied.
- **Cost:** further scans wait for their turn. `KEYS` now always fails above `max_output_bytes`; before, its last partitions could exceed that.
- **Measured:** the transaction added 77 MiB, and the 60 `KEYS` 610 MiB, garbage included.
- **Large partitions:** a `SCAN` page at first had at least one whole partition. Its cursor now also has a hash bucket, so a page fits `max_output_bytes`. Each such page reads the whole partition again, and a node of 54dce99 refuses that cursor.
- **Tests:** `TestTransactionOfMultiGetsStaysWithinBudget`, `TestReplyLargerThanBudgetIsSentInParts`, `TestKeyScansAreChargedAndAllComplete`, `TestScanSplitsPartitionThatExceedsPage`.
