# K1524: `changes --cursor-file` syncs its cursor before its output

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** After a power cut, the output lacked 1,000 changes that the cursor had passed.
- **Cause.** The command synced only the cursor.
- **Fix.** It first syncs its output, if that is a regular file. A pipe has no acknowledgement, so its consumer must store the cursor of its last line, as the manual now says.
- **Cost.** One more sync for each page with changes.
- **Test.** `TestChangesSyncsOutputBeforeCursor`.
