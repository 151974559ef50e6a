package clustermap

import "slices"

// This file has the legal changes of a partition's replica sets (R5). None modifies its
// argument, which earlier maps share, and each returns that argument if nothing changes.

// replicaSetsFormatVersion is the first format in which a partition can have replica sets.
const replicaSetsFormatVersion = 6

const (
	// DiskEpochInterval is the most maps that a member installs without storing their epoch (R8).
	DiskEpochInterval = 8
	// diskEpochLag is how many maps back an epoch is durable on every working disk. The repairs
	// make that at most 5 minutes, and the leader's batching a few seconds at least.
	diskEpochLag = 4 * DiskEpochInterval
)

// HasReplicaSets reports whether the format allows Partition.HasSets.
func (m *Map) HasReplicaSets() bool { return m.GetFormatVersion() >= replicaSetsFormatVersion }

// OpenSet closes the open set of p, and opens one of replicas, whose incarnations must be members.
// The copy waits for StartCopy, unless p is new.
func (m *Map) OpenSet(p *Partition, replicas []Replica) *Partition {
	next := *p
	isListed := slices.ContainsFunc(p.ClosedSets, func(set ReplicaSet) bool {
		return slices.EqualFunc(set.Members, p.Voters, func(a, b Replica) bool { return a.Incarnation == b.Incarnation })
	})
	if p.IsPlaced() && !isListed {
		next.ClosedSets = append(slices.Clone(p.ClosedSets), ReplicaSet{Members: p.Voters})
	}
	next.Voters, next.HasSets, next.IsNew, next.IsCopying = m.addProcesses(replicas), true, !p.IsPlaced(), !p.IsPlaced()
	for index := range next.Voters {
		next.Voters[index].SyncMark = m.findDiskEpoch(next.Voters[index].Incarnation)
	}
	opened := m.DiscontinueExpelled(&next)
	opened.ConfigNumber = p.ConfigNumber + 1
	return opened
}

// findDiskEpoch returns an epoch that the disk of a member has stored unless it lags. The planner checks that.
func (m *Map) findDiskEpoch(incarnation Incarnation) uint64 {
	switch member := m.FindMember(incarnation); {
	case member == nil:
		return 0
	case m.Epoch >= member.JoinEpoch+diskEpochLag:
		return m.Epoch - diskEpochLag
	default:
		return member.DiskEpoch
	}
}

// addProcesses returns a copy of replicas that names the process of each that is a member.
func (m *Map) addProcesses(replicas []Replica) []Replica {
	replicas = slices.Clone(replicas)
	for index := range replicas {
		if member := m.FindMember(replicas[index].Incarnation); member != nil {
			replicas[index].Process = member.GetProcess()
		}
	}
	return replicas
}

// StartCopy lets the members of the open set copy the partition. Without a closed set, that is a repair (R9).
func (p *Partition) StartCopy() *Partition {
	if p.IsCopying {
		return p
	}
	next := *p
	next.IsCopying = true
	return &next
}

// IsRepairing reports whether the voters compare their copies, and will then purge their tombstones (R9).
func (p *Partition) IsRepairing() bool { return p.IsCopying && !p.IsNew && len(p.ClosedSets) == 0 }

// FinishCopy removes the closed sets. Every member of the open set must have reported its copy under p.ConfigNumber.
func (p *Partition) FinishCopy() *Partition {
	next := *p
	isRepair := p.IsRepairing()
	if isRepair || p.excludesEarlierDisks() {
		next.PurgedConfigNumber = p.ConfigNumber
	}
	next.ClosedSets, next.IsNew, next.IsCopying, next.LossNumber = nil, false, false, 0
	next.Voters = slices.Clone(p.Voters)
	for index := range next.Voters {
		voter := &next.Voters[index]
		// An epoch that was recorded during a long repair is later than that repair's mark.
		if isRepair && voter.SyncMark == 0 {
			voter.ReportedEpoch = 0
		}
		voter.SyncMark, voter.LossRole, voter.IsOverdue = 0, NoLossRole, false
	}
	next.CopiedConfigNumber, next.ConfigNumber = p.ConfigNumber, p.ConfigNumber+1
	return &next
}

// RecordDiskEpochs gives each replica of p the epoch that its process has reported as durable (R8).
// It keeps the number, so no copy starts again.
func (m *Map) RecordDiskEpochs(p *Partition, epochs map[Incarnation]uint64) *Partition {
	next := p.reviseReplicas(func(replica Replica, _ []Replica) Replica {
		if member := m.FindNode(&replica); p.HasSets && member != nil && member.GetProcess() == replica.Process {
			replica.ReportedEpoch = max(replica.ReportedEpoch, epochs[member.Incarnation])
			if p.IsRepairing() {
				replica.SyncMark = replica.ReportedEpoch
			}
		}
		return replica
	})
	if next != p {
		next.ConfigNumber = p.ConfigNumber
	}
	return next
}

// MarkOverdue makes readers of p wait for every restarted disk, until its next copy or repair (R25).
func (p *Partition) MarkOverdue() *Partition {
	return p.reviseReplicas(func(replica Replica, _ []Replica) Replica {
		replica.IsOverdue = true
		return replica
	})
}

// MarkEmptyDisk follows a report of incarnation, under p.ConfigNumber, that HasUnreportedEmptyDisk is true.
func (m *Map) MarkEmptyDisk(p *Partition, incarnation Incarnation) *Partition {
	member := m.FindMember(incarnation)
	if member == nil {
		return p
	}
	unverified := m.findUnverifiedReplica(p, member)
	return p.reviseReplicas(func(replica Replica, _ []Replica) Replica {
		if unverified != nil && replica.Incarnation == unverified.Incarnation {
			replica.EmptyIncarnation = incarnation
		}
		return replica
	})
}

// MarkLostDisks records an operator's declarations in the expelled replicas of the named nodes (R8).
func (m *Map) MarkLostDisks(p *Partition, names []string) *Partition {
	if len(names) == 0 {
		return p
	}
	return p.reviseReplicas(func(replica Replica, set []Replica) Replica {
		// Format 5 has no EmptyIncarnation, so an empty disk would seem to have returned.
		replica.DiskLost = m.IsLostAfterDeclaration(replica, set, names) || replica.DiskLost && !p.HasSets
		return replica
	})
}

// DiscontinueExpelled lets scans do without the expelled member of each closed set in which two others remain (R16).
func (m *Map) DiscontinueExpelled(p *Partition) *Partition {
	if len(p.ClosedSets) == 0 {
		return p
	}
	return p.reviseReplicas(func(replica Replica, set []Replica) Replica {
		if replica.IsDiscontinued || m.predictState(&replica, nil) == SourceContinuous || slices.Equal(set, p.Voters) {
			return replica
		}
		memberCount := 0
		for index := range set {
			if m.predictState(&set[index], nil) == SourceContinuous {
				memberCount++
			}
		}
		replica.IsDiscontinued = memberCount >= 2
		return replica
	})
}

// reviseReplicas replaces each replica of p with the result of revise, which also gets the members of its set.
func (p *Partition) reviseReplicas(revise func(replica Replica, set []Replica) Replica) *Partition {
	next := p
	for setIndex, set := range p.ListSets() {
		for index, replica := range set.Members {
			revised := revise(replica, set.Members)
			if revised == replica {
				continue
			}
			if next == p {
				next = new(*p)
				next.ClosedSets, next.ConfigNumber = slices.Clone(p.ClosedSets), p.ConfigNumber+1
			}
			members := &next.Voters
			if setIndex < len(next.ClosedSets) {
				members = &next.ClosedSets[setIndex].Members
			}
			*members = slices.Clone(*members)
			(*members)[index] = revised
		}
	}
	return next
}
