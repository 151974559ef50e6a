# K1605: the first `backup --follow` fails if its directory's parent is unreadable

State: fixed

- **Found by** a model that tested the release's executable.
- **Symptom.** It exited with 1, and advised another directory.
- **Cause.** It synced the parent with its own code, which lacked the exceptions of the data directory's. It did that only at the first start, and only for the last of the parents that it had created.
- **Fix.** Each start uses the function that creates a data directory.
- **Cost.** None.
- **Test.** `TestFollowerAcceptsParentThatItCannotSync`.
