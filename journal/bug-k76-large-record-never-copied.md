# K76: a record that needs over 4 s on a link is never copied

State: open

- **Found by:** a model, as a tester.
- **Symptom:** at 1 Mbit/s, a record of 900 kB was still not copied after 90 s, in which the link carried 11 MB.
- **Cause:** `requeueOverdueCopies` caps the timeout at `MaxCopyTimeout`, whatever the reply's size, and a later reply is discarded.
- **Tried:** no fix has been built.
- **Test:** `TestLargeRecordIsCopiedOverSlowLink`, an expected failure.
