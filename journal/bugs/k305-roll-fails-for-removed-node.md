# K305. `roll` failed for a node that had been removed meanwhile

State: fixed

**Found by** a model that tried to break the fix of K99: a dead node was removed during the first batch. The roll restarted every member, exited with 1, and advised removing that node.

**Cause.** The fix of K99 kept every node that any status had listed.

**Fix.** The latest status decides which nodes are absent. Its list comes from the oldest member, and so outlasts the restarts.

**Cost.** None.

**Test.** `TestRollOmitsNodeThatIsRemovedMeanwhile`. `TestRollCoversNodeThatWasAbsentAtItsStart` had dropped its node from the list and still expected the failure; the node now stays listed until it returns.
