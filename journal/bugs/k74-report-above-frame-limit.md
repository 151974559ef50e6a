# K74: a rebuild report above the frame limit blocked partitions

**Found by** models, as a tester and by review.

**Symptom.** With keys of 8 KiB, one crash left partitions without a directory permanently, under the status `healthy`.

**Cause.** `sendDueReports` tested `MaxKeysPerMessage` after it had added a page, so a report had up to 2,047 keys and exceeded 16 MiB.

**Fix.** A report ends before the page that would exceed the limit. It then has at most 8.4 MB, which older releases and `wire.Compressed` accept too. [K53](k53-copy-above-frame-limit.md) raised the frame limit.

**Cost.** None.

**Test.** `TestReportOfSeveralPartitionsStaysWithinMaxKeys`.
