# K1774: a cluster that was created first and restored second issues lower tokens

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** A spare cluster awaited a backup while another was restored from it and used. After the spare's restore, its tokens of handles and locks were below the other's.
- **Cause.** Only `roamkv init` read the ceiling of the terms.
- **Fix.** The end of a restore begins the term above the ceiling in every partition, and owners release their records, as at a promotion (M23). That needs format 7, which every cluster that this release creates has.
- **Cost.** Each home rebuilds its directory once, and the end waits for other changes of the map. The map has one more field.
- **Tests.** `TestClusterThatWasCreatedFirstExceedsTokensOfEarlierRestore`.
