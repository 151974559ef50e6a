# K106: a node without `join` could not return to the first release

State: fixed

- **Found by:** a model, as a tester.
- **Symptom:** the node converted its directory and could not join. The first release then refused the directory.
- **Cause:** `checkSeedVersions` dialled only `join`.
- **Fix:** it also dials the coordinators that the directory stores. If none of them runs, the node cannot tell the mistake from an upgrade of all nodes, and converts the directory.
- **Cost:** an unreachable coordinator delays that one start by the timeout of the check.
- **Test:** `TestNodeWithoutJoinCanReturnToFirstRelease`.
