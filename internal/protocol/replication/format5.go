package replication

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file serves the configurations of format 5, which commit on a majority of
// the voters and of any next voters, and recover by a copy from all disks (R7).

func isRecovering(configuration *clustermap.Partition) bool {
	return len(configuration.RecoverySources) > 0
}

func (t *tally) hasNextMajority(configuration *clustermap.Partition) bool {
	return len(configuration.Next) == 0 || t.next.count() >= clustermap.WriteQuorumSize(len(configuration.Next))
}

// needsSyncedMajority reports whether a write overrides memory durability. Two unsynced
// copies would not survive one voter's crash and the loss of the other's disk.
func needsSyncedMajority(clusterMap *clustermap.Map, configuration *clustermap.Partition) bool {
	return clusterMap.Settings.MemoryDurability && !configuration.HasSets
}

// listMajoritySources returns the voters that are members. A restarted one answers no load.
func listMajoritySources(clusterMap *clustermap.Map, configuration *clustermap.Partition) (sources []*clustermap.Member) {
	for index := range configuration.Voters {
		if member := clusterMap.FindMember(configuration.Voters[index].Incarnation); member != nil {
			sources = append(sources, member)
		}
	}
	return sources
}

// majorityCopy is the part of a copyTask that only a next voter uses.
type majorityCopy struct {
	// Each page needs replies from requiredReplies of the peers.
	requiredReplies int
	// distrustsLocal is set unless this node's own copies count as those of a source.
	distrustsLocal bool
	// accepted holds the keys written under this number, if distrustsLocal is set.
	accepted map[string]struct{}
}

func (v *Voter) planMajorityCopy(task *copyTask) {
	sources := listCopySources(task.configuration)
	// A recovery reads every disk, because any one of them may be old.
	task.requiredReplies, task.distrustsLocal = len(sources), true
	if isServing(task.configuration) {
		task.requiredReplies = clustermap.ReadQuorumSize(len(sources))
	}
	for _, source := range sources {
		if source != v.self {
			task.peers = append(task.peers, source)
			continue
		}
		task.requiredReplies--
		task.distrustsLocal = !isQualified(task.configuration, v.store.GetSyncMark(uint32(task.partition)))
	}
}

// recordAcceptedWrite protects a write from being replaced by an older copy.
func (t *copyTask) recordAcceptedWrite(key string) {
	if !t.distrustsLocal {
		return
	}
	if t.accepted == nil {
		t.accepted = make(map[string]struct{})
	}
	t.accepted[key] = struct{}{}
}

func (t *copyTask) hasAcceptedWrite(key string) bool {
	_, found := t.accepted[key]
	return found
}

// removeUnlistedKeys removes the page's keys that no source holds and that were
// not written under this number. Their tombstones may have been purged.
func (v *Voter) removeUnlistedKeys(task *copyTask, listed []fetch, keepsLocal []bool) {
	entries, cost := v.listIndex(task.partition, task.firstHash, task.page.lastHash)
	var unlisted []string
	for index := range entries {
		entry := &entries[index]
		if keepsLocal[entry.getBucket(len(keepsLocal))] || task.hasAcceptedWrite(entry.Key) {
			continue
		}
		if findFetch(listed, entry.Key) == nil {
			unlisted = append(unlisted, entry.Key)
		}
	}
	slices.Sort(unlisted)
	for _, key := range unlisted {
		v.store.Remove(uint32(task.partition), key)
	}
	v.copies.budget.spend(cost + len(unlisted)*mutationCost)
}

// listCopySources returns the incarnations from which members of Next may copy.
func listCopySources(configuration *clustermap.Partition) []clustermap.Incarnation {
	if isRecovering(configuration) {
		return configuration.RecoverySources
	}
	sources := make([]clustermap.Incarnation, len(configuration.Voters))
	for index, replica := range configuration.Voters {
		sources[index] = replica.Incarnation
	}
	return sources
}

// isQualified reports whether a source with syncMark holds usable data. A live
// voter always does. A disk that missed the last reconfiguration may hold keys
// whose tombstones have been purged.
func isQualified(configuration *clustermap.Partition, syncMark uint64) bool {
	return !isRecovering(configuration) || (syncMark > 0 && syncMark >= configuration.CopiedConfigNumber)
}

// hasEnoughSources reports whether a recovery may proceed from the qualified
// replies and this node's own disk. A read quorum of disks holds every
// committed write. With fewer, an operator must have declared each other disk
// lost, because an empty one may only be unmounted.
func (v *Voter) hasEnoughSources(task *copyTask, qualified []sourceReply) bool {
	var names []string
	if !task.distrustsLocal {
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
	if task.distrustsLocal && slices.Contains(task.configuration.RecoverySources, v.self) {
		v.host.ReportSync(task.partition, task.configuration.ConfigNumber, true)
	}
}
