# K240: an invalid stored record would have panicked each node that loaded it

State: fixed

**Found** by a model, by review. No input is known that stores such a record, and checksums exclude damage. But after any bug that did, expiry hints would have carried the panic to every node.

**Cause.** The decoders of the metadata, the request log, logged results, undo entries and a grant's log entries panicked on invalid bytes, and a load did not validate the value.

**Fix.** A load validates the value, the metadata and the structure of the request log. If that fails, or a grant's entries cannot be applied, the node logs the key, fails its requests and gives the record up.
An invalid logged result gives only its repeat an unknown outcome.

A whole batch of an owner log that does not decode is [K411](k411-invalid-batch-panics-holder.md).

**Cost.** Each load reads the value, the metadata and the request log once more.

**Tests.** `TestInvalidCopyFailsOnlyItsKey`, `TestNoStoredBytesPanicOwner` (3,000 seeded changes of one byte), `TestInvalidGrantedEntryIsError`.
