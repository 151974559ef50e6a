# K1504: declared disks that returned revived records

State: fixed

- **Found by** a model, as a tester of 581ae35d.
- **Symptom.** After an accepted loss, keys that clients had read as absent got their old values once a declared node was a voter again.
- **Cause.** A disk was erased only if it had missed a purge. Reading showed three more routes: a declared disk that returns before the copy, a former voter that still has the partition, and a substitute that had copied a part of it, which some loads asked and others did not.
- **Fix.** R23. The copy after a loss makes all other disks stale. In format 7 the loss itself does, and readers wait for every running disk that keeps its data.
- **Rejected.** Raising the purge number at the loss would also erase the substitutes, which have no sync mark yet, with the writes of their own sets. Erasing a declared disk beside one that remains would destroy the last copy if that one then failed.
- **Cost.** After a declaration, or a loss with `memory` durability, a former voter that returns copies everything.
- **Tests.** `TestDeclaredDiskThatReturnsRevivesNoRecord` and `TestLoadAfterLossAwaitsEveryDiskThatKeepsItsData`.
