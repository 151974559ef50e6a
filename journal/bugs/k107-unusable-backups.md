# K107: some clusters wrote backups that could not be used

State: fixed

- **Found by:** a model, by review and as a tester.
- **Symptom:** after `init --token-floor` near 2^62, no new cluster accepted the backup. A hand-made batch could store a queue at sequence 2^63, whose trim made every backup fail, or a field twice.
- **Cause:** a backup's floor is 65,536 terms above the cluster's, but had the limit of `--token-floor`. `Record.Validate` checks only the encoding.
- **Fix:** a backup may have a floor up to seven eighths of all terms. Beyond that, `backup` and `restore --check` say so and exit with 3. Batches that are not part of a restore are checked for both faults, and a failing backup names the key. `Validate` is no stricter, because stored records and old backups must stay readable.
- **Cost:** an import checks the field names of each hash once more.
- **Test:** `TestBackupOfClusterWithHighestTokenFloorIsAccepted`, `TestSummaryOfBackupWithoutFurtherTokensFails`, `TestBatchWithRecordThatNoOperationProducesIsRefused`.
