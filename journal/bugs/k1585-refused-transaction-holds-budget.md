# K1585: a refused transaction stays charged to the memory budget

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** One connection sends `MULTI`, 600 commands of 1 MiB, and then a `PING` every 0.3 s. Another user's read and write of 100 KB have no reply after 15 s, while the node has 47 MiB resident.
- **Cause.** `queueInTransaction` keeps adding to `transaction.size` after the invocations were dropped. `Conn.updateUsage` charges that size.
- **Fix.** The abort sets that size to 0, and later commands add nothing. It costs nothing.
- **Test.** `TestAbortedTransactionIsNotCharged`.
