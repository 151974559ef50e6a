# K1506: one ephemeral node of a deleted cluster halted its successor permanently

State: fixed

- **Found by** a model, as a tester, by following "To go back" in the standby's manual.
- **Symptom.** The new cluster never formed, or its coordinators stopped and called their disks old, even after the ephemeral node was gone.
- **Cause.** The new nodes stored the old node's registry, whose index was higher, and took it for proof of a fork (M21).
- **Fix.** M32, as for [K1505](k1505-disk-of-deleted-cluster-joins.md). Refusing another id is not enough, because an empty node has none, and would pass the registry on. So it adopts a creation only from a coordinator, or from a seed that hears one.
- **Limit.** A running coordinator of the deleted cluster can still recruit an empty node before the new first node does. Neither cluster then forms, and both name the conflict.
- **Tests.** `TestRunningNodesOfDeletedClusterRecruitNoEmptyNode`, `TestEmptyNodeAdoptsOnlyFromPeerThatLeadsToCoordinator`.
