# K429: `WATCH` of absent keys stored tombstones without a limit

State: fixed

- **Found by:** a model that read the code, as a tester.
- **Symptom:** a node at its memory limit stored them, and so did a client with the read-only password, at the rate of writes. No release has this regression.
- **Cause:** `retainWatchedRevision` (O23) ran before the check of memory, and `WATCH` is no write command.
- **Fix:** a full node refuses that `WATCH`. The read-only clients of a node may watch 100 absent keys a second, after a burst of 1,000.
- **Rejected:** no tombstone for a read-only client. Its `EXEC` would miss a write and a deletion that a purge has followed.
- **Cost:** above that rate, every `WATCH` of those clients can get `TRYAGAIN`.
- **Tests:** `TestFullNodeStoresNoTombstoneForWatch`, `TestReadOnlyClientsWatchAbsentKeysAtLimitedRate`.
