# K33: copying a partition was quadratic in its keys

State: fixed

- **Found by:** models that reviewed the project, in its journal or manual.
- **Symptom:** it showed from about 15,000 keys in a partition, in a simulation.
- **Cause:** for each page, both sides walked the whole partition, and computed digests of all remaining keys.
- **Fix:** after the first page, a request covers at most twice the range of hashes of the last page. Both sides find those keys in an index by hash, which lasts until the configuration number changes.
- **Rejected:** a sorted snapshot of the keys. In a recovery, a source that is itself copying would list its old keys under its new sync mark (R8).
- **Limits:** it needs format 5 (K40). Each page of a scan still walks its partition, within the budget of B8.
- **Cost:** 24 to 48 bytes for each key of a partition, while a copy of several pages runs.
- **Tests:** `TestCopyVisitsEachKeyConstantlyOften`, which now counts lookups too and on all nodes, and `TestHashIndexFollowsStore`.
