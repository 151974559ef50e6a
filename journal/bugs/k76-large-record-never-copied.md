# K76: a record that needs over 4 s on a link is never copied

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** at 1 Mbit/s, a record of 900 kB was still not copied after 90 s, in which the link carried 11 MB.
- **Cause:** `requeueOverdueCopies` caps the timeout at `MaxCopyTimeout`, whatever the reply's size, and a later reply is discarded.
- **Fix:** a task remembers the page of a fetch that timed out, and uses a late reply under the same configuration number.
  A late comparison cannot be used, so it extends the timeout beyond `MaxCopyTimeout`, up to 32 times that.
- **Rejected:** a higher cap. A source that has stopped would hold its copies as long, and each attempt would still waste a transfer.
- **Cost:** a task that has timed out keeps one list of keys for each source.
- **Tests:** `TestLargeRecordIsCopiedOverSlowLink`, `TestLateComparisonsExtendCopyTimeout`.
