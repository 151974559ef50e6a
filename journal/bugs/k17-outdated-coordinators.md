# K17: old or empty disks under all coordinators' names fork the cluster

State: fixed

**Found by** a model, by reasoning: see [Creation](../design/creation.md).

**Cause.** M6 compares a coordinator's log with the other coordinators'. If a majority of an old configuration starts on old or empty disks, they agree, and continue from an old map.
The registry that other nodes store could have shown that, but it changed only with the coordinators, and a recovery did not wait to hear it.

**Fix** (M21), in two steps. First the registry followed the map within 30 s, and a recovery without a leader waited up to two leases for other nodes. Five outdated coordinators that reached nobody else still elected a leader after that timeout.
Now the timeout ends the wait only once most members have answered, and the leader commits a checkpoint after each change of the members. The status says how many nodes are missing. A leader that meets a newer registry later stops.

**Wrong guesses.** The first version took the larger of the member count and the initial node count, as the timeout had. A cluster that had shrunk to under half of its first size would never have restarted.
The second counted the members of the stored snapshot, which lags the log, because a change of the commit index alone is not synced. It now applies all entries.
With prompt checkpoints, a fork also outgrew a witness's registry at once, and its leader no longer stopped. So a joining node now shows the registry from its disk, and the leader compares its term.

**What no system can detect.** If most members start on consistent earlier copies of their disks, or on empty ones, and reach no other node, their disks and messages equal those of a restart just after the copy. The cluster must recover from that.
A clock does not help, since a long outage is legal too.

**Cost.** After a restart of all nodes, and at creation, there is no leader until most members run. Each change of the members costs two Raft entries, and one message and one sync on every node, at most once in a lease.
If every coordinator's disk is outdated and another node's is not, the cluster stays down until a current disk returns or a backup is restored.

**Tests.** `TestOutdatedCoordinatorsElectNoLeaderWithoutWitness`, `TestOutdatedCoordinatorsElectNoLeaderBesideWitness`, `TestForkedLeaderStopsWhenWitnessReturns`, `TestRestartAwaitsMostMembersOrTheirReplacements` and `TestRestartOfShrunkClusterAwaitsNoFormerMember`.
