# K17: old or empty disks under all coordinators' names fork the cluster

State: open

**Found by** a model, by reasoning: see [Creation](../design/creation.md).

**Cause.** M6 compares a coordinator's log with the other coordinators'. If a majority of an old configuration starts on old or empty disks, they agree, and continue from an old map.
The registry that other nodes store could have shown that, but it changed only with the coordinators, and a recovery did not wait to hear it.

**The part that is fixed** (M21). The registry now follows the map within 30 s. A recovery without a leader waits up to two leases for other nodes, and elects nobody if one has a newer registry. The status says so.
A leader that meets such a node later stops, instead of serving its records under an old map.

**Why the rest has no fix.** Take a copy of the disks of some nodes that form a quorum, and let the cluster go on. Start those nodes on the copies while they reach no other node.
Their disks, configuration and messages equal those of a restart just after the copy, from which the cluster must recover. A clock does not help, since a long outage is legal too.
Only a node that saw the later history can tell. A cluster of one node has none, nor has a cluster whose disks are all restored together.

**Cost.** One message and one sync on every node per 30 s in which the map changes. Up to 0.8 s more for a restart of all nodes while one is absent.
If every coordinator's disk is outdated and another node's is not, the cluster stays down until a current disk returns or a backup is restored.

**Tests.** `TestOutdatedCoordinatorsElectNoLeaderBesideWitness` and `TestForkedLeaderStopsWhenWitnessReturns`. `TestOutdatedCoordinatorsElectNoLeaderWithoutWitness` is expected to fail.
