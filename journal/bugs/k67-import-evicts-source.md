# K67. An import of one very large hash field made its source evict keys

State: fixed.

**Found by** a model, as a tester: with a field of 30 MB and 16 MB free, Valkey evicted half of 30,000 keys, which were then in neither store.

**Cause.** A hash that seemed too large was measured with `HSCAN`, whose smallest page is a whole field. The source counts replies towards `maxmemory`. A sample of `MEMORY USAGE` could also miss the large field, and a source that refuses that command got a plain `HGETALL`.

**Fix.** No value is read without an upper bound on the reply. The bound is the exact `MEMORY USAGE`, or on a source without it the sum of `HSTRLEN`. Measuring also takes its share of the budget of replies. `HSCAN NOVALUES` was rejected, because Redis has it only from 7.4.

Without `MEMORY USAGE`, no command gives the length of a field's name. A name of many megabytes can therefore still cause an eviction on such a source, which the import reports as a failure.

**Cost.** On a source that can evict, a hash of over 1,024 fields costs one full `MEMORY USAGE`. It is skipped and reported if it takes over half of the free memory, or if that command is refused.

**Test.** `TestImportReadsNoFieldThatExceedsFreeMemoryOfSource`.
