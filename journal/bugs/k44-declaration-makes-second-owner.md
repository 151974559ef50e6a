# K44. `remove --disk-lost` for nodes that were only cut off made a second owner

State: fixed.

**Found by** a model, as a tester. It cut off the three holders of a log, or two voters, and followed the status's advice. The majority granted the keys again, while the old owner acknowledged 1,000 of 1,000 further writes, all of which were lost.

**Cause.** Only a voter or holder that installs the newer map ends an expelled owner's commits, and a declaration waives exactly those.

**Fix.** Rule M20. A member drops data messages 5 s after its last contact with the leader or with most members, and a declaration waits until that must have happened. K291 extended both to the former formats.

**No fix works without clocks, short of consulting most nodes for every write.** Let a group G acknowledge a write after an exchange within G alone. Run 1: G is dead, and the declaration must end the wait. Run 2: G is cut off, and paused with its clocks stopped until the declaration has ended. The others see the same in both runs, so they go on. G sees the same as in run 3, a moment's split without any declaration, so it acknowledges. A limit on the number of writes would only bound the loss. To avoid this, every acknowledgement would have to await a set that every declaration must also reach, that is most coordinators or most members. So the timeout stays, and the owner, the voters and the holders each enforce it: the clocks of all of them must stop.

**A side with most members cannot be stopped.** It cannot tell a split from the crash of most coordinators, through which it must serve. So the declaration is refused until half of the peak member count runs. An operator who starts that many further nodes while the others still run looks exactly like one who replaces dead ones. Likewise two of three nodes are a working cluster by themselves.

Rejected:

- Stopping 5 s after the last grant, with no poll. It is simplest, but ends all service without a leader.
- Counting partitions in place of members, which needs no history. In a cluster of six, two voters have all partitions, so their real loss could never be declared.
- Refusing at once when too few members run. After a restart the request can precede the joins, which `TestDeclarationEndsWaitForAbsentCoordinator` showed.

**Cost.** A declaration takes 5 s, and needs half of the members. Without a leader, service now needs most members, where it needed only a record's own quorum, and each member sends every other a query each 3 s. One clock reading for each data message.

**Tests.** `TestCutOffVotersCommitNothingAfterDeclaration`, `TestCutOffHoldersCommitNothingAfterDeclaration`, `TestMostMembersKeepCommittingAndCannotBeDeclaredLost`, `TestPeakMemberCountFallsOnceNoReplicaIsAwaited`.
The tester's script passes. Its variant with voters was run with 12 nodes in place of six, which now have only one member that is no coordinator.
It passes too: the isolated owner acknowledges no write after the declaration. On 54dce99 it acknowledges 1,000, and all 50 keys lose their last one.
