# K223. An import made its source evict keys if the source had long keys

State: fixed.

**Found by** a model, as a tester: with 1,000 keys of 60,000 bytes and 16 MB free, 100 ordinary keys ended in neither store.

**Cause.** Every `SCAN` asked for 512 keys, and the budget of replies ignored their length.

**Fix.** A page has only as many keys as fit the free memory at 64 KiB each, or at the longest length seen. Pages begin at one key and double. Keys of megabytes that appear among short ones can still cause an eviction, because no command gives their length in advance; the import then fails.

**Cost.** More round trips on a source with under 270 MB free: 30 keys a page at 16 MB.

**Test.** `TestImportScansLongKeysInPagesThatFitFreeMemoryOfSource`.
