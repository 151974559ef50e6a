# K1600: a full backup disk cannot be freed by a shorter `--keep`

State: open

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** Each start of `backup --follow` exits with "no space left on device", and deletes nothing, although all but one full backup are due. The manual forbids deleting files by hand.
- **Cause.** Only `directoryWriter.SavePosition` prunes, and the append of the backlog always fails before it.
- **Proposed fix,** untried. Prune in `recoverDirectory`, and reserve space for one manifest.
- **Test.** None. It has not been written.
