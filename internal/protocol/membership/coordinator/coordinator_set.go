package coordinator

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// Change adds, replaces or removes one coordinator.
type Change struct {
	// CheckpointIndex is the checkpoint on which the change was decided (M1).
	CheckpointIndex uint64
	Coordinator     clustermap.Coordinator
	Remove          bool
}

// Code implements wire.Codable.
func (o *Change) Code(c *wire.Codec) {
	wire.Uint(c, &o.CheckpointIndex)
	o.Coordinator.Code(c)
	wire.Bool(c, &o.Remove)
}

// ToConfChange returns the Raft configuration change that carries o.
func (o *Change) ToConfChange(version uint32) *raftpb.ConfChange {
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
	Marked messages.Registry
	// Current differs from Marked by one change while NeedsCheckpoint is set.
	Current         messages.CoordinatorList
	NeedsCheckpoint bool
}

func (s *coordinatorSet) Code(c *wire.Codec) {
	s.Marked.Code(c)
	wire.Slice(c, (*[]clustermap.Coordinator)(&s.Current), wire.Struct)
	wire.Bool(c, &s.NeedsCheckpoint)
}

// applyEntry applies entry if it is a checkpoint or a coordinator change. It reports
// whether a change took effect.
func (s *coordinatorSet) applyEntry(entry *DecodedEntry) bool {
	if entry.Kind == messages.CheckpointCommand && s.NeedsCheckpoint {
		lastID := max(s.Marked.LastID, s.Current[len(s.Current)-1].ID)
		s.Marked = messages.Registry{Index: entry.index, Term: entry.term, LastID: lastID, Coordinators: s.Current}
		s.NeedsCheckpoint = false
	}
	change := &entry.coordinatorChange
	if entry.confChange == nil || change.CheckpointIndex != s.Marked.Index || s.NeedsCheckpoint {
		return false
	}
	s.Current, s.NeedsCheckpoint = slices.Clone(s.Current), true
	switch existing := s.Current.FindByID(change.Coordinator.ID); {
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
