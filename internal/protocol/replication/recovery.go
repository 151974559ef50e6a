package replication

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// hasEnoughSources reports whether a recovery may proceed from the qualified
// replies and this node's own disk (R8). A read quorum of disks holds every
// committed write. With fewer, an operator must have declared each other disk
// lost, because an empty one may only be unmounted.
func (v *Voter) hasEnoughSources(task *copyTask, qualified []sourceReply) bool {
	var names []string
	if task.isSource {
		names = append(names, v.clusterMap.FindMember(v.self).Name)
	}
	for _, reply := range qualified {
		if member := v.clusterMap.FindMember(reply.source); member != nil {
			names = append(names, member.Name)
		}
	}
	voters := task.configuration.Voters
	isAwaited := func(replica clustermap.Replica) bool {
		return !replica.DiskLost && !slices.Contains(names, replica.Name)
	}
	return len(names) >= clustermap.ReadQuorumSize(len(voters)) || len(names) > 0 && !slices.ContainsFunc(voters, isAwaited)
}

// blockRecovery ends a copy that has too few sources, before it has changed
// anything. A restart of a source or a declaration raises the number, which
// starts the copy again.
func (v *Voter) blockRecovery(task *copyTask) {
	v.endCopy(task)
	v.copies.waiting = slices.DeleteFunc(v.copies.waiting, v.isCopyOver) // A late reply finds it there.
	if !task.isSource && slices.Contains(task.configuration.RecoverySources, v.self) {
		v.host.ReportSync(task.partition, task.configuration.ConfigNumber, true)
	}
}
