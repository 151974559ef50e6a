# K411: an owner log's batch that did not decode panicked its holders

State: fixed

- **Found by:** a model, by review, as the rest of K240. No input is known that stores such a batch, and checksums exclude damage.
- **Symptom:** once the log was sealed, every node with that batch would have panicked, and again after each restart. So would a loader whose grant had invalid entries.
- **Cause:** both decoders trusted the checksums.
- **Fix:** a node logs an error and does not report that tail, so another holder's copy recovers the log. An invalid grant fails only its key.
- **Rejected:** skipping the batch, which could lose acknowledged writes silently.
- **Cost:** if every copy is invalid, the log's records wait, although the status shows no blocked log. Stopping the holders and declaring their disks lost ends that wait, and gives those writes up.
- **Test:** `TestInvalidBatchIsNeitherReportedNorObsolete`.
