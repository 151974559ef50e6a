# K1605: the first `backup --follow` fails if its directory's parent is unreadable

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** With a parent of mode 0711, it exits with "permission denied", and advises another directory.
- **Cause.** `recoverDirectory` syncs the parent, which needs the right to read it, and only if there is no manifest. Of the parents that it creates, it syncs only the last. `storage.makeDurableDirectory` handles all that ([K971](k971-parent-directory-not-synced.md)).
- **Proposed fix,** untried. Share that function.
- **Test.** None. It has not been written.
