package clustermap

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file records that the disks of a partition may lack acknowledged writes, and which disks count afterwards (R23).

// LossRole is what the last loss of a partition means for one of its replicas, until the next copy has finished.
type LossRole uint8

const (
	// NoLossRole means that the replica's set was opened after the loss, or that there was none.
	NoLossRole LossRole = iota
	// PredatesLoss means that the replica keeps its data, and that its set has lost no write.
	PredatesLoss
	// MayLackWrites is PredatesLoss in a set that may have lost writes.
	MayLackWrites
	// Void means that the partition serves without the disk, whose data is erased if it returns.
	Void
)

// keepsData reports whether the disk of r had data at the loss that readers still use.
func (r *Replica) keepsData() bool { return r.LossRole == PredatesLoss || r.LossRole == MayLackWrites }

// RecordLoss returns p itself unless one of its sets may lack acknowledged writes, and p does not say so yet.
// needsAcknowledgement is false if only memory durability is the cause. emptyStarts has the members that began on an empty disk.
func (m *Map) RecordLoss(p *Partition, emptyStarts map[Incarnation]bool) (recorded *Partition, needsAcknowledgement bool) {
	if m.GetFormatVersion() < wire.Format7 || !p.IsPlaced() {
		return p, false
	}
	var affected [][]Replica
	hasAbandonedSet := false
	for _, set := range p.ListSets() {
		if !set.IsMajority && m.hasAnyMember(set.Members) || m.hasContinuousSources(set, nil) {
			continue
		}
		isRecorded := func(role LossRole) bool {
			return !slices.ContainsFunc(set.Members, func(replica Replica) bool { return replica.LossRole < role })
		}
		switch {
		case m.isAbandoned(set) && !isRecorded(Void) && m.CanRead(p):
			needsAcknowledgement, hasAbandonedSet = true, true
		case isRecorded(MayLackWrites):
			continue
		case m.reliesOnOneDisk(set, emptyStarts) && m.CanRead(p):
			needsAcknowledgement = true
		case m.Settings.AwaitedBackup != "":
			continue // Voters sync the writes of a restore or a mirror (M10).
		case m.Settings.MemoryDurability && !set.IsMajority && len(set.Members) >= ReplicaCount:
		default:
			continue
		}
		affected = append(affected, set.Members)
	}
	if affected == nil {
		return p, false
	}
	recorded = p.reviseReplicas(func(replica Replica, set []Replica) Replica {
		switch {
		case hasAbandonedSet && replica.DiskLost && m.predictState(&replica, nil) < SourceCurrent:
			replica.LossRole, replica.IsDiscontinued = Void, true
		case slices.ContainsFunc(affected, func(members []Replica) bool { return slices.Equal(members, set) }):
			replica.LossRole = max(replica.LossRole, MayLackWrites)
		default:
			replica.LossRole = max(replica.LossRole, PredatesLoss)
		}
		return replica
	})
	recorded.LossEpoch, recorded.LossNumber = m.Epoch, recorded.ConfigNumber
	return recorded, needsAcknowledgement
}

// reliesOnOneDisk reports whether readers of set have only restarted disks that may all be undetectably old.
// One that is known to be old, beside an empty one, is the one old disk that a set may have.
func (m *Map) reliesOnOneDisk(set ReplicaSet, emptyStarts map[Incarnation]bool) bool {
	hasOnlyEmptyOthers := !slices.ContainsFunc(set.Members, func(replica Replica) bool {
		return m.predictState(&replica, nil) < SourceCurrent && !emptyStarts[replica.EmptyIncarnation]
	})
	current := slices.DeleteFunc(slices.Clone(set.Members), func(replica Replica) bool { return m.predictState(&replica, nil) < SourceCurrent })
	return len(current) > 0 && len(current) < len(set.Members) && (set.isReduced() || hasOnlyEmptyOthers && len(current) == 1) && !m.hasIndependentDisks(current)
}

// isReduced reports whether one bad disk beside an undetectably old one can lose writes of s.
func (s ReplicaSet) isReduced() bool {
	return len(s.Members) == ReplicaCount-1 || len(s.Members) > 1 && slices.ContainsFunc(s.Members, func(replica Replica) bool { return replica.DiskLost })
}

// awaitsLossRecord reports whether readers must wait until the map shows that source, the node of replica, is outdated.
func (m *Map) awaitsLossRecord(replica *Replica, source *Member) bool {
	return m.GetFormatVersion() >= wire.Format7 && replica.LossRole != Void &&
		replica.EmptyIncarnation != source.Incarnation && source.GetProcess() >= replica.Process
}

// lacksSurvivor reports whether sources omit a working disk that has data from before the loss of p. Those
// disks differ, so a later reader could find a write there that this one has reported as absent.
func (m *Map) lacksSurvivor(p *Partition, sources []Source) bool {
	if p.LossNumber == 0 || slices.ContainsFunc(sources, func(source Source) bool { return p.IsSoleSource(source.Member) }) {
		return false
	}
	for replica := range p.ListReplicas() {
		if member := m.FindNode(replica); replica.keepsData() && member != nil && !member.Demotion.Has(FailedDisk) &&
			!slices.ContainsFunc(sources, func(source Source) bool { return source.Member.Name == replica.Name }) {
			return true
		}
	}
	return false
}

// GetMinSyncMark returns the lowest sync mark with which the named node keeps its data of p (R6, R23).
func (p *Partition) GetMinSyncMark(name string) uint64 {
	if p.LossNumber == 0 {
		return p.PurgedConfigNumber
	}
	for replica := range p.ListReplicas() {
		if replica.Name == name && replica.keepsData() {
			return p.PurgedConfigNumber
		}
	}
	return p.LossNumber
}

// excludesEarlierDisks reports whether only the voters of p may keep their data once they have copied it.
func (p *Partition) excludesEarlierDisks() bool {
	for replica := range p.ListReplicas() {
		if replica.DiskLost {
			return true
		}
	}
	return p.LossNumber != 0
}

// HasLossSince reports whether the disks of a partition may lack a write that they had in the earlier map previous.
func (m *Map) HasLossSince(previous *Map, id PartitionID) bool {
	switch p := m.Partitions[id]; {
	case previous.GetFormatVersion() >= wire.Format7:
		return p.LossEpoch > previous.Epoch
	case m.GetLossEpoch() > previous.Epoch:
		return true
	default:
		// Format 5 records only the declarations.
		return !p.HasSets && p != previous.Partitions[id] && countLostDisks(p.Voters) > countLostDisks(previous.Partitions[id].Voters) &&
			!m.hasContinuousSources(ReplicaSet{Members: m.addProcesses(p.Voters), IsMajority: true}, nil)
	}
}

func countLostDisks(replicas []Replica) (count int) {
	for index := range replicas {
		if replicas[index].DiskLost {
			count++
		}
	}
	return count
}

// ResolveLostMajority lets readers skip a majority set of p whose disks are all declared lost, if an operator has accepted
// that loss. Otherwise it revokes the declarations, which an earlier release took without that question (R7).
func (m *Map) ResolveLostMajority(p *Partition, isAccepted bool) *Partition {
	if len(p.ClosedSets) == 0 || !p.ClosedSets[0].IsMajority || !m.isAbandoned(ReplicaSet{Members: p.ClosedSets[0].Members}) {
		return p
	}
	if !isAccepted {
		return p.reviseReplicas(func(replica Replica, _ []Replica) Replica {
			replica.DiskLost = replica.DiskLost && !HasReplica(p.ClosedSets[0].Members, replica.Incarnation)
			return replica
		})
	}
	next := *p
	next.ClosedSets, next.ConfigNumber = slices.Clone(p.ClosedSets), p.ConfigNumber+1
	next.ClosedSets[0].IsMajority = false
	return &next
}
