package clustermap

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// DiskMarks are what a node's replica store says about its own age, for one partition (R8).
type DiskMarks struct {
	// SyncMark is the configuration number under which the disk last copied the partition, or 0.
	SyncMark uint64
	// FirstProcess is the first process that ran on the disk, or 0.
	FirstProcess Incarnation
}

// Code implements wire.Codable. An earlier format has no such fields.
func (d *DiskMarks) Code(c *wire.Codec) {
	if c.Version() >= replicaSetsFormatVersion {
		wire.Uint(c, &d.SyncMark)
		wire.Uint(c, &d.FirstProcess)
	}
}

// Source is a node that has answered a reader under the partition's configuration number.
type Source struct {
	Member *Member
	Marks  DiskMarks
}

// ClassifySource returns the state of replica, a member of a set of p, whose node has answered as source.
func (p *Partition) ClassifySource(replica *Replica, source Source) SourceState {
	if replica.IsContinuous(source.Member) {
		return SourceContinuous
	}
	if replica.LossRole == Void {
		return SourceOutdated
	}
	isCurrent := source.Marks.SyncMark > 0 && source.Marks.SyncMark >= p.CopiedConfigNumber
	if !isCurrent && !HasReplica(p.GetCopiedSet(), replica.Incarnation) {
		// A member that has not copied the partition can only show that its disk is not a new one.
		isCurrent = source.Marks.FirstProcess != 0 && source.Marks.FirstProcess <= replica.Incarnation
	}
	// A process that precedes the member's was paused meanwhile, and has another disk.
	if isCurrent && source.Member.GetProcess() >= replica.Process {
		return SourceCurrent
	}
	return SourceOutdated
}

// CanReadFrom reports whether sources have every committed write of p between them (R4).
func (m *Map) CanReadFrom(p *Partition, sources []Source) bool {
	getState := func(replica *Replica) SourceState {
		if index := slices.IndexFunc(sources, func(source Source) bool { return source.Member.Name == replica.Name }); index >= 0 {
			if state := p.ClassifySource(replica, sources[index]); state != SourceOutdated || !m.awaitsLossRecord(replica, sources[index].Member) {
				return state
			}
		}
		return min(m.predictState(replica, nil), SourcePending)
	}
	for _, set := range p.ListSets() {
		if !m.CanReadSet(set, getState) && !m.isAbandoned(set) {
			return false
		}
	}
	return !m.lacksSurvivor(p, sources)
}

// IsSoleSource reports whether member is continuous in every set of p, so that a reader needs no other.
func (p *Partition) IsSoleSource(member *Member) bool {
	for _, set := range p.ListSets() {
		if set.IsMajority || !slices.ContainsFunc(set.Members, func(replica Replica) bool { return replica.IsContinuous(member) }) {
			return false
		}
	}
	return true
}

// NeedsFence reports whether a write could commit on the open set of p although no member of some
// closed set has installed its number (R2).
func (p *Partition) NeedsFence() bool {
	return slices.ContainsFunc(p.ClosedSets, func(set ReplicaSet) bool {
		sharedCount := 0
		for index := range p.Voters {
			if HasReplica(set.Members, p.Voters[index].Incarnation) {
				sharedCount++
			}
		}
		return sharedCount == 0 || set.IsMajority && sharedCount < ReadQuorumSize(len(set.Members))
	})
}

// HasUnreportedEmptyDisk reports whether source is outdated in a set of p that needs its disk, and the map does not say so.
func (m *Map) HasUnreportedEmptyDisk(p *Partition, source Source) bool {
	replica := m.findUnverifiedReplica(p, source.Member)
	return replica != nil && p.ClassifySource(replica, source) == SourceOutdated
}

// findUnverifiedReplica returns the oldest replica for which only the disk of member can stand, in a set
// that lacks continuous members, unless that disk is marked as empty. It returns nil if there is none.
func (m *Map) findUnverifiedReplica(p *Partition, member *Member) *Replica {
	for _, set := range p.ListSets() {
		index := slices.IndexFunc(set.Members, func(replica Replica) bool {
			return replica.Name == member.Name && !replica.IsContinuous(member) && replica.EmptyIncarnation != member.Incarnation
		})
		if index >= 0 && !m.hasContinuousSources(set, nil) {
			return &set.Members[index]
		}
	}
	return nil
}

// hasContinuousSources reports whether set can be read without any restarted disk, and without the nodes in isStopping.
func (m *Map) hasContinuousSources(set ReplicaSet, isStopping map[string]bool) bool {
	return m.CanReadSet(set, func(replica *Replica) SourceState {
		if m.predictState(replica, isStopping) == SourceContinuous {
			return SourceContinuous
		}
		return SourcePending
	})
}
