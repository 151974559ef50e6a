# K106: a node without `join` cannot return to the first release

State: open

- **Found by:** a model, as a tester.
- **Symptom:** the node converts its directory and cannot join. The first release then refuses the directory.
- **Cause:** `checkSeedVersions` dials only `join`, and not the coordinators that the directory stores.
- **Tried:** no fix has been built.
- **Test:** `TestNodeWithoutJoinCanReturnToFirstRelease`, an expected failure.
