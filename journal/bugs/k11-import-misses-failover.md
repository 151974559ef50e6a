# K11. An import omitted keys after a failover of a source without `run_id`

State: fixed.

**Found by** a model, by review, and then behind a proxy that hid `run_id`: 17,036 of 20,000 keys, with exit code 0.

**Cause.** A cursor of `SCAN` has a meaning only in one process, and two empty ids counted as the same process.

**Fix.** Such a source is scanned again until a scan finds no key that the earlier ones missed. Restarting after a reconnect would not do, since a proxy can fail over without closing the connection. Nor would a comparison with `DBSIZE`, which ignores the pattern and counts expired keys. An omission now needs two successive scans that failovers make miss the same key.

**Cost.** One more scan of the names, and about 40 bytes of memory for each key. The import fails if writers add keys during four scans.

**Test.** `TestImportAfterFailoverOfSourceWithoutRunID`.
