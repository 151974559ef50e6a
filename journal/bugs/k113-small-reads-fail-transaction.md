# K113: five small reads of a large hash failed a transaction

State: fixed

**Found** by a model, by review. Five `HMGET`s of one byte on a hash of 1 MB failed with `the results of one step exceed`.

**Cause.** The result of `HMGET`, `HKEYS` and `MGET` was the whole record, from which the front end chose the reply.

**Fix.** The owner returns only the selected fields, only the names, or nothing for a hash under `MGET` (`record/read.go`, with K52).

**Test.** `TestSmallReadsOfLargeHashFitInTransaction`.
