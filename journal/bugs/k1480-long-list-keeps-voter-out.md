# K1480: after a brief demotion, a voter stayed out of its sets while its substitute copied everything

State: fixed

- **Found by** [a power cut of twelve dense nodes](../measurements/cold-loads.md#profiles-on-twelve-machines).
- **Symptom.** A voter was `late` for 4 s after its restart, and then took no writes for the remaining minute. Its substitute, which had also replaced the node that stayed down, took every write of the cluster, and filled its disk with a copy of all records.
- **Cause.** From four closed sets on, a partition opened no set for a node that returned (R21). That limit was meant for one node that fails repeatedly, but it counted the sets that any node had caused. A restart of all nodes amid a few demotions reaches it.
  The run did not record the lists, so this cause is inferred from the planner, which shows the same symptom.
- **Fix.** A node returns even to a long list if that saves a full copy, unless the list has more than two of its incarnations.
- **Rejected.** Counting how often the node has left the listed sets. A set that is already listed is not added again, so the list does not show that.
- **Test.** `placement.TestVoterReturnsToLongListOfSets`, `placement.TestRepeatedFaultsOfOneNodeKeepListShort`.
