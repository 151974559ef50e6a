# K750: a grant from two owner logs can exceed the frame limit of an old node

State: fixed

- **Found by:** a model, by review. A test of the log's writer and of the tails then showed it. It was not run on real processes.
- **Symptom:** a record of 5.3 MiB is patched while its voters lack a quorum, before and after a change of holders, and its owner crashes before the closed log is removed. Its grant has 16.05 MiB.
  A node of 54dce99 accepts 16 MiB, so by the code it cannot acquire the record until the logs are removed or it is upgraded. Nothing is lost, and the status shows the dropped frame ([K53](k53-copy-above-frame-limit.md)).
- **Cause:** a grant has the record's entries from each log (L9): a whole value, 32 KiB of patches, and one more patch of up to half the value. Two logs exceed the limit only near those sizes, and three do with less.
- **Rejected,** by reasoning:
  - Omitting a log's entries if another log has a newer whole value. That value may be uncommitted, and missing from the tail of the holder that has its log removed (L12). The loader would then ignore it (L11), and lose the omitted writes.
  - Logging no large records before format 5. Their handles would then wait in every failure of two voters ([K415](k415-oversized-record-needs-voters.md)), which is only the first of this bug's three faults.
  - A lower limit for patches. It does not cover the request ids in an entry, nor a third log.
- **Fix:** only 596ef66 can run beside this release, and it accepts 256 MiB. The handshake refuses any earlier one, so the limit for each peer is gone too.
- **Test:** `TestFramesOfEverySizeArriveInOrder` sends 48 MiB, and `TestNodeUpgradedAloneKeepsFormatOfItsDirectory` shows the refusal.
