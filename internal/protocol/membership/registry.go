package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// coordinatorList is sorted by ID, and never modified in place.
type coordinatorList []clustermap.Coordinator

func (list coordinatorList) findByID(id uint64) *clustermap.Coordinator {
	return findFunc(list, func(entry clustermap.Coordinator) bool { return entry.ID == id })
}

func (list coordinatorList) findByName(name string) *clustermap.Coordinator {
	return findFunc(list, func(entry clustermap.Coordinator) bool { return entry.Name == name })
}

func (list coordinatorList) listRaftVoters() coordinatorList {
	return slices.DeleteFunc(slices.Clone(list), func(entry clustermap.Coordinator) bool { return !entry.IsRaftVoter })
}

func (list coordinatorList) listNames() (names []string) {
	for _, entry := range list {
		names = append(names, entry.Name)
	}
	return names
}

func findFunc[T any](elements []T, matches func(T) bool) *T {
	if index := slices.IndexFunc(elements, matches); index >= 0 {
		return &elements[index]
	}
	return nil
}

// registry lists the coordinators as of a committed checkpoint (M6).
// Every node stores the newest one that it has seen.
type registry struct {
	// Index and Term identify the checkpoint in the Raft log.
	Index, Term uint64
	// LastID is the highest Raft ID ever assigned.
	LastID       uint64
	Coordinators coordinatorList
}

func (d *registry) Code(c *wire.Codec) {
	wire.Uint(c, &d.Index)
	wire.Uint(c, &d.Term)
	wire.Uint(c, &d.LastID)
	wire.Slice(c, (*[]clustermap.Coordinator)(&d.Coordinators), wire.Struct)
}

// isRetired reports whether id was removed and no quorum depends on it any more.
func (d *registry) isRetired(id uint64) bool {
	return id <= d.LastID && d.Coordinators.findByID(id) == nil
}

// permitsID reports whether the named node may still serve as the coordinator id.
// The ID belongs to another name only if the cluster was created a second time,
// because every bootstrap node takes ID 1 (M7).
func (d *registry) permitsID(id uint64, name string) bool {
	entry := d.Coordinators.findByID(id)
	return !d.isRetired(id) && (entry == nil || entry.Name == name)
}

// coordinatorChange adds, replaces or removes one coordinator.
type coordinatorChange struct {
	// CheckpointIndex is the checkpoint on which the change was decided (M1).
	CheckpointIndex uint64
	Coordinator     clustermap.Coordinator
	Remove          bool
}

func (o *coordinatorChange) Code(c *wire.Codec) {
	wire.Uint(c, &o.CheckpointIndex)
	o.Coordinator.Code(c)
	wire.Bool(c, &o.Remove)
}

// toConfChange returns the Raft configuration change that carries o.
func (o *coordinatorChange) toConfChange(version uint32) *raftpb.ConfChange {
	changeType := raftpb.ConfChangeAddLearnerNode
	if o.Remove {
		changeType = raftpb.ConfChangeRemoveNode
	} else if o.Coordinator.IsRaftVoter {
		changeType = raftpb.ConfChangeAddNode
	}
	return &raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(o.Coordinator.ID), Context: wire.EncodeVersioned(version, o)}
}

// coordinatorSet is the part of the replicated state that lists the coordinators.
type coordinatorSet struct {
	Marked registry
	// Current differs from Marked by one change while NeedsCheckpoint is set.
	Current         coordinatorList
	NeedsCheckpoint bool
}

func (s *coordinatorSet) Code(c *wire.Codec) {
	s.Marked.Code(c)
	wire.Slice(c, (*[]clustermap.Coordinator)(&s.Current), wire.Struct)
	wire.Bool(c, &s.NeedsCheckpoint)
}

// applyEntry applies entry if it is a checkpoint or a coordinator change. It reports
// whether a change took effect.
func (s *coordinatorSet) applyEntry(entry *decodedEntry) bool {
	if entry.Kind == checkpointCommand && s.NeedsCheckpoint {
		lastID := max(s.Marked.LastID, s.Current[len(s.Current)-1].ID)
		s.Marked = registry{Index: entry.index, Term: entry.term, LastID: lastID, Coordinators: s.Current}
		s.NeedsCheckpoint = false
	}
	change := &entry.coordinatorChange
	if entry.confChange == nil || change.CheckpointIndex != s.Marked.Index || s.NeedsCheckpoint {
		return false
	}
	s.Current, s.NeedsCheckpoint = slices.Clone(s.Current), true
	switch existing := s.Current.findByID(change.Coordinator.ID); {
	case change.Remove:
		s.Current = slices.DeleteFunc(s.Current, func(entry clustermap.Coordinator) bool { return entry.ID == change.Coordinator.ID })
	case existing != nil:
		*existing = change.Coordinator
	default:
		s.Current = append(s.Current, change.Coordinator)
	}
	return true
}

func (s *coordinatorSet) toConfState() *raftpb.ConfState {
	confState := raftpb.EnsureConfState(nil)
	for _, entry := range s.Current {
		if entry.IsRaftVoter {
			confState.Voters = append(confState.Voters, entry.ID)
		} else {
			confState.Learners = append(confState.Learners, entry.ID)
		}
	}
	return confState
}
