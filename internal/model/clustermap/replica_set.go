package clustermap

import (
	"iter"
	"slices"
)

// This file has the one rule by which partitions and owner logs are written and read (R3, R4).

// ReplicaCount is the number of members of a full replica set.
const ReplicaCount = 3

// Replica is one member of a replica set. It keeps the node's name and zone because the disk
// outlives the incarnation (R8).
type Replica struct {
	Incarnation Incarnation
	Name        string
	Zone        string
	// DiskLost is set once an operator declares that the disk will not return.
	DiskLost bool
	// Process is the id of the process that ran the incarnation (H14), or 0 if that is unknown.
	Process Incarnation
	// EmptyIncarnation is a later incarnation of the node that has found its disk empty or old, or 0.
	EmptyIncarnation Incarnation
	// IsDiscontinued is set once scans do without the member, whose process then is no source by itself (R16).
	IsDiscontinued bool
	// SyncMark is one that the holder of a log has stored, so a disk with a lower one is old (L8).
	// In a partition it is an epoch, until the set has been copied and CopiedConfigNumber replaces it (R8).
	SyncMark uint64
	// ReportedEpoch is one that the process has reported as durable while the partition could not be repaired, or 0 (R8).
	ReportedEpoch uint64
	// LossRole is zero before format 7, and in a log (R23).
	LossRole LossRole
	// IsOverdue means that the marks of the disk were not renewed for long, so that it may be undetectably old at any age (R25).
	IsOverdue bool
}

// ReplicaSet lists nodes that have each stored every write that committed while the set was open.
type ReplicaSet struct {
	Members []Replica
	// IsMajority marks the voters of a MajorityConfiguration, of which only a majority has each write.
	IsMajority bool
}

// SourceState says what a reader knows about one member of a set.
type SourceState uint8

const (
	// SourceAbsent means that the member's node does not run.
	SourceAbsent SourceState = iota
	// SourcePending means that it runs, and has not answered.
	SourcePending
	// SourceOutdated means that it has answered from an empty disk, or from one that is known to be old.
	SourceOutdated
	// SourceCurrent means that it has answered after a restart, from a disk that is not known to be old.
	SourceCurrent
	// SourceContinuous means that the process that was the member has answered.
	SourceContinuous
)

// CanReadSet reports whether the members that have answered have every committed write of set between them (R4).
func (m *Map) CanReadSet(set ReplicaSet, getState func(*Replica) SourceState) bool {
	if set.IsMajority {
		return canReadMajority(set.Members, getState)
	}
	current := make([]Replica, 0, ReplicaCount)
	awaitsMember, awaitsContinuousMember := false, false
	for index := range set.Members {
		switch replica := &set.Members[index]; getState(replica) {
		case SourceContinuous:
			return true
		case SourceCurrent:
			current = append(current, *replica)
		case SourcePending:
			awaitsMember, awaitsContinuousMember = true, awaitsContinuousMember || m.hasWorkingProcess(replica)
		case SourceAbsent:
			awaitsMember = awaitsMember || !replica.DiskLost
		case SourceOutdated:
		}
	}
	return m.hasIndependentDisks(current) && !awaitsContinuousMember || len(current) > 0 && !awaitsMember
}

// hasWorkingProcess reports whether the process that replica names is a member, and its disk has not failed.
func (m *Map) hasWorkingProcess(replica *Replica) bool {
	member := m.FindNode(replica)
	return member != nil && replica.IsContinuous(member) && !member.Demotion.Has(FailedDisk)
}

// hasIndependentDisks reports whether one of the restarted disks in current has every write. Any one may be
// undetectably old, and with memory durability a whole zone may have lost its unsynced writes.
func (m *Map) hasIndependentDisks(current []Replica) bool {
	if slices.ContainsFunc(current, func(replica Replica) bool { return replica.IsOverdue }) {
		return false
	}
	return len(current) >= 2 && (!m.Settings.MemoryDurability || CountZones(current) >= 2)
}

// FindNode returns the member that now runs the node of replica, or nil.
func (m *Map) FindNode(replica *Replica) *Member {
	if member := m.FindMember(replica.Incarnation); member != nil {
		return member
	}
	return m.FindMemberByName(replica.Name)
}

// IsContinuous reports whether member is the process that r names, even if it has rejoined since.
func (r *Replica) IsContinuous(member *Member) bool {
	return member.Incarnation == r.Incarnation || member.GetProcess() == r.Process && !r.IsDiscontinued
}

// HasRestarted reports whether member, which runs the node of r, is another process than r names.
func (r *Replica) HasRestarted(member *Member) bool {
	return member.Incarnation != r.Incarnation && member.GetProcess() != r.Process
}

// predictState returns the state of replica once every node outside isStopping has answered.
func (m *Map) predictState(replica *Replica, isStopping map[string]bool) SourceState {
	switch member := m.FindNode(replica); {
	case member == nil || isStopping[replica.Name]:
		return SourceAbsent
	case replica.IsContinuous(member):
		return SourceContinuous
	case member.Incarnation == replica.EmptyIncarnation || replica.LossRole == Void:
		return SourceOutdated
	default:
		return SourceCurrent
	}
}

// ListAwaited returns nil if set can be read without the nodes in isStopping. Otherwise it returns the
// members that are absent or outdated and not declared lost, or all members if there are none.
func (m *Map) ListAwaited(set ReplicaSet, isStopping map[string]bool) (awaited []Replica) {
	getState := func(replica *Replica) SourceState { return m.predictState(replica, isStopping) }
	if m.CanReadSet(set, getState) {
		return nil
	}
	for _, replica := range set.Members {
		if !replica.DiskLost && getState(&replica) < SourceCurrent {
			awaited = append(awaited, replica)
		}
	}
	if awaited == nil {
		return slices.Clone(set.Members)
	}
	return awaited
}

// ListSets iterates over the sets of p with their indexes, oldest first. The last is the open set.
func (p *Partition) ListSets() iter.Seq2[int, ReplicaSet] {
	return func(yield func(int, ReplicaSet) bool) {
		for index, set := range p.ClosedSets {
			if !yield(index, set) {
				return
			}
		}
		yield(len(p.ClosedSets), ReplicaSet{Members: p.Voters, IsMajority: !p.HasSets})
	}
}

// ListReplicas iterates over the members of every set of p, and its next voters. A node may occur several times.
func (p *Partition) ListReplicas() iter.Seq[*Replica] {
	return func(yield func(*Replica) bool) {
		yieldAll := func(replicas []Replica) bool {
			for index := range replicas {
				if !yield(&replicas[index]) {
					return false
				}
			}
			return true
		}
		for _, set := range p.ClosedSets {
			if !yieldAll(set.Members) {
				return
			}
		}
		_ = yieldAll(p.Voters) && yieldAll(p.Next)
	}
}

// NamesNode reports whether ListReplicas has any incarnation of the named node.
func (p *Partition) NamesNode(name string) bool {
	for replica := range p.ListReplicas() {
		if replica.Name == name {
			return true
		}
	}
	return false
}

// IsPlaced reports whether the first voters of p have finished their copy, before which it serves nothing.
func (p *Partition) IsPlaced() bool { return len(p.Voters) > 0 && !p.IsNew }

// GetCopiedSet returns the members that copied p under CopiedConfigNumber, which form its oldest set.
func (p *Partition) GetCopiedSet() []Replica {
	if len(p.ClosedSets) > 0 {
		return p.ClosedSets[0].Members
	}
	return p.Voters
}

// isAbandoned reports whether readers skip set, because an operator has accepted the loss of all its disks and
// none has returned. A majority set first needs ResolveLostMajority.
func (m *Map) isAbandoned(set ReplicaSet) bool {
	return !set.IsMajority && !slices.ContainsFunc(set.Members, func(replica Replica) bool {
		return !replica.DiskLost || m.predictState(&replica, nil) >= SourceCurrent
	})
}

// ListAwaitedReplicas is ListAwaited for all sets of p.
func (m *Map) ListAwaitedReplicas(p *Partition, isStopping map[string]bool) (awaited []Replica) {
	for _, set := range p.ListSets() {
		if !m.isAbandoned(set) {
			awaited = append(awaited, m.ListAwaited(set, isStopping)...)
		}
	}
	return awaited
}

// CanRead reports whether the running nodes can read every set of p, as far as the map shows.
func (m *Map) CanRead(p *Partition) bool {
	// Each installation of a map asks this of every partition, and one continuous member usually settles a set.
	for _, set := range p.ListSets() {
		if set.IsMajority || !m.hasAnyMember(set.Members) {
			return len(m.ListAwaitedReplicas(p, nil)) == 0
		}
	}
	return true
}

func (m *Map) hasAnyMember(replicas []Replica) bool {
	for index := range replicas {
		if m.IsMember(replicas[index].Incarnation) {
			return true
		}
	}
	return false
}

// IsWriteQuorum reports whether a write of p commits once the replicas that match hasStored have stored it (R3).
func (r ZoneRule) IsWriteQuorum(p *Partition, hasStored func(Replica) bool) bool {
	if !p.HasSets {
		return r.areMajorities(p, hasStored)
	}
	return p.IsPlaced() && r.SurvivesZoneLoss(p.Voters) && !slices.ContainsFunc(p.Voters, func(voter Replica) bool { return !hasStored(voter) })
}

// CanCommit reports whether p serves loads and writes if only the replicas that match isAvailable store them.
func (m *Map) CanCommit(rule ZoneRule, p *Partition, isAvailable func(Replica) bool) bool {
	return rule.IsWriteQuorum(p, isAvailable) && (len(p.ClosedSets) == 0 || m.CanRead(p))
}

// CountRequiredVoters returns how many of Voters a write needs.
func (p *Partition) CountRequiredVoters() int {
	if !p.HasSets {
		return WriteQuorumSize(len(p.Voters))
	}
	return len(p.Voters)
}
