# K85: a disk with slow reads is never demoted

State: open

- **Found by:** a model, as a tester.
- **Symptom:** with reads of 50 ms on one voter, a backup wrote 1 of 33 MB in a minute, under the status `healthy`. With reads of 8 s, the voter is demoted and restored every 8 s, which the test does not cover.
- **Cause:** only syncs are timed, and `mergeScanReplies` cuts a page at the shortest reply. The late return of a hung read counts as a recovery.
- **Tried:** no fix has been built.
- **Test:** `TestDiskWithSlowReadsIsDemotedOrBypassed`, an expected failure.
