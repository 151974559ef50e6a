package simulator

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// damageTwoDisks restarts two members of one set at once, one with an empty disk and one with an empty or an
// old disk. Sometimes all other nodes lose power too, so that no member of the set is continuous (R4).
func (j *injector) damageTwoDisks(*node) {
	if !j.hasOnlyFullSets() || j.mayOpenSetOfTwo() || j.hasUnmarkedMember() || !j.takeBadDisk() {
		return
	}
	voters := slices.Clone(drawOne(j.random, j.invariants.newest.Partitions...).Voters)
	j.random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	first, second := j.findNode(voters[0].Incarnation), j.findNode(voters[1].Incarnation)
	if first == nil || second == nil || first.process == nil || second.process == nil {
		return
	}
	j.stopNode(first, true)
	j.stopNode(second, true)
	j.replaceDisk(first, "empty", newEmptyDisk())
	condition, replacement := "empty", newEmptyDisk()
	if second.backup != nil && j.drawChance(0.6) {
		condition, replacement = "old", second.backup.clone(0)
	}
	// Three coordinators survive only one bad log (M6).
	replacement.controlLog = second.disk.controlLog
	j.replaceDisk(second, condition, replacement)
	j.counters["an empty disk beside an "+condition+" one"]++
	for _, n := range []*node{first, second} {
		j.scheduleRepair(func() { j.startNode(n) })
	}
	if j.drawChance(0.5) {
		j.crashAll(nil)
	}
}

// hasOnlyFullSets reports whether every committed write is on three disks.
func (c *cluster) hasOnlyFullSets() bool {
	newest := c.invariants.newest
	if newest == nil || slices.ContainsFunc(newest.Logs, func(log clustermap.Log) bool { return len(log.Holders) < fullCopyCount }) {
		return false
	}
	for _, partition := range newest.Partitions {
		for _, set := range partition.ListSets() {
			if set.IsMajority || len(set.Members) < fullCopyCount || !partition.IsPlaced() {
				return false
			}
		}
	}
	return true
}

// mayOpenSetOfTwo reports whether a cluster has just lost or demoted a voter and lacks a substitute, so that a change which has yet to commit may open one.
func (j *injector) mayOpenSetOfTwo() bool {
	runningCount := 0
	for _, member := range j.invariants.newest.Members {
		if !member.Ephemeral && !member.Demotion.ExcludesSets() && j.invariants.incarnations[member.Incarnation] != nil && j.invariants.isRunningMember(member.Incarnation) {
			runningCount++
		}
	}
	return runningCount < fullCopyCount || j.invariants.newest.CountStableMembers() <= fullCopyCount && !j.hasAllCopies()
}

// hasUnmarkedMember reports whether a power loss would leave a third empty disk, of a member that has just joined or whose disk
// has failed (R8). The next leader may make any member a voter before it finds that member dead.
func (j *injector) hasUnmarkedMember() bool {
	return slices.ContainsFunc(j.invariants.newest.Members, func(member clustermap.Member) bool {
		// A member may not have learnt its incarnation yet.
		return !member.Ephemeral && slices.ContainsFunc(j.nodes, func(n *node) bool {
			return n.name == member.Name && !n.isEphemeral && n.disk.clone(0).replicas.GetSyncMark(j.settings.partitionCount) == 0
		})
	})
}
