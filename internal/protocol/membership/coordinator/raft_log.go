package coordinator

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
)

// RaftLog is a coordinator's Raft log and hard state. One encoding serves for
// the disk and for the reports of M6.
type RaftLog struct {
	Term, Vote, Commit uint64
	// Snapshot encodes the State at SnapshotIndex. It is empty, with
	// index 0, until a new or wiped coordinator receives its first one.
	SnapshotIndex, SnapshotTerm uint64
	Snapshot                    []byte
	// Entries follow SnapshotIndex without gaps.
	Entries []*raftpb.Entry
}

// Code implements wire.Codable.
func (r *RaftLog) Code(c *wire.Codec) {
	wire.Uint(c, &r.Term)
	wire.Uint(c, &r.Vote)
	wire.Uint(c, &r.Commit)
	wire.Uint(c, &r.SnapshotIndex)
	wire.Uint(c, &r.SnapshotTerm)
	wire.Bytes(c, &r.Snapshot)
	wire.Slice(c, &r.Entries, codeEntry)
}

func codeEntry(c *wire.Codec, field **raftpb.Entry) {
	entry := *field
	index, term, entryType, data := entry.GetIndex(), entry.GetTerm(), entry.GetType(), entry.GetData()
	wire.Uint(c, &index)
	wire.Uint(c, &term)
	wire.Int(c, &entryType)
	wire.Bytes(c, &data)
	if c.Decoding() {
		*field = &raftpb.Entry{Index: new(index), Term: new(term), Type: new(entryType), Data: data}
	}
}

// validate checks a log that was read from the disk or the network.
func (r *RaftLog) validate(config *member.Config) error {
	for offset, entry := range r.Entries {
		if expected := r.SnapshotIndex + 1 + uint64(offset); entry.GetIndex() != expected {
			return fmt.Errorf("entry has index %d, expected %d", entry.GetIndex(), expected)
		}
		if _, err := decodeEntry(entry, config.MaxFormatVersion); err != nil {
			return err
		}
	}
	if r.Commit < r.SnapshotIndex || r.Commit > r.GetLastIndex() {
		return fmt.Errorf("commit index is %d, expected %d to %d", r.Commit, r.SnapshotIndex, r.GetLastIndex())
	}
	if r.GetLastIndex() == 0 {
		return nil
	}
	return validateSnapshot(r.Snapshot, config)
}

func validateSnapshot(snapshot []byte, config *member.Config) error {
	state, err := decodeState(snapshot, config.MaxFormatVersion)
	if err != nil {
		return fmt.Errorf("snapshot: %w", err)
	}
	if state.Map.Settings.ClusterID != config.ClusterID {
		return fmt.Errorf("snapshot has ClusterID %q, expected %q", state.Map.Settings.ClusterID, config.ClusterID)
	}
	return nil
}

// GetLastIndex returns the index of the last entry, or else that of the snapshot.
func (r *RaftLog) GetLastIndex() uint64 { return r.SnapshotIndex + uint64(len(r.Entries)) }

// getTerm returns the term of the entry at index, or 0 if the log lacks it.
func (r *RaftLog) getTerm(index uint64) uint64 {
	switch {
	case index == r.SnapshotIndex:
		return r.SnapshotTerm
	case index < r.SnapshotIndex || index > r.GetLastIndex():
		return 0
	default:
		return r.Entries[index-r.SnapshotIndex-1].GetTerm()
	}
}

// isHigherThan compares logs by last term, then by last index.
func (r *RaftLog) isHigherThan(other *RaftLog) bool {
	term, otherTerm := r.getTerm(r.GetLastIndex()), other.getTerm(other.GetLastIndex())
	return term > otherTerm || term == otherTerm && r.GetLastIndex() > other.GetLastIndex()
}

// RaiseCommit takes in that the entry with the given index and term is
// committed. It reports whether the log has or has compacted that entry.
func (r *RaftLog) RaiseCommit(index, term uint64) bool {
	if index >= r.SnapshotIndex && r.getTerm(index) != term {
		return false
	}
	r.Commit = max(r.Commit, index)
	return true
}

func (r *RaftLog) countEntryBytes() int {
	total := 0
	for _, entry := range r.Entries {
		total += len(entry.GetData())
	}
	return total
}

// applyUpdate takes the hard state and the entries of update, which replace any
// entries at or after their first index.
func (r *RaftLog) applyUpdate(update *RaftLog) error {
	if len(update.Entries) > 0 {
		first := update.Entries[0].GetIndex()
		if first <= r.SnapshotIndex || first > r.GetLastIndex()+1 {
			return fmt.Errorf("update starts at index %d, expected %d to %d", first, r.SnapshotIndex+1, r.GetLastIndex()+1)
		}
		if first <= r.GetLastIndex() {
			// Raft may still refer to the replaced entries.
			r.Entries = slices.Clone(r.Entries[:first-r.SnapshotIndex-1])
		}
		r.Entries = append(r.Entries, update.Entries...)
	}
	r.Term, r.Vote, r.Commit = update.Term, update.Vote, update.Commit
	return nil
}

// restoreSnapshot replaces all entries with a snapshot.
func (r *RaftLog) restoreSnapshot(index, term uint64, snapshot []byte) {
	r.SnapshotIndex, r.SnapshotTerm, r.Snapshot, r.Entries = index, term, snapshot, nil
}

// compact replaces the entries up to index with a snapshot.
func (r *RaftLog) compact(index uint64, snapshot []byte) {
	remaining := slices.Clone(r.Entries[index-r.SnapshotIndex:])
	r.restoreSnapshot(index, r.getTerm(index), snapshot)
	r.Entries = remaining
}

// raftStorage presents a coordinator's log and applied state as a raft.Storage.
type raftStorage struct{ owner *Coordinator }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	log := &s.owner.Log
	hardState := &raftpb.HardState{Term: new(log.Term), Vote: new(log.Vote), Commit: new(log.Commit)}
	return hardState, s.owner.State.Coordinators.toConfState(), nil
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	log := &s.owner.Log
	if low <= log.SnapshotIndex {
		return nil, raft.ErrCompacted
	}
	if high > log.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	entries := log.Entries[low-log.SnapshotIndex-1 : high-log.SnapshotIndex-1]
	var total uint64
	for count, entry := range entries {
		if total += uint64(len(entry.GetData())); total > maxBytes && count > 0 {
			return slices.Clip(entries[:count]), nil
		}
	}
	return slices.Clip(entries), nil
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	log := &s.owner.Log
	if index < log.SnapshotIndex {
		return 0, raft.ErrCompacted
	}
	if index > log.GetLastIndex() {
		return 0, raft.ErrUnavailable
	}
	return log.getTerm(index), nil
}

func (s raftStorage) LastIndex() (uint64, error) { return s.owner.Log.GetLastIndex(), nil }

func (s raftStorage) FirstIndex() (uint64, error) { return s.owner.Log.SnapshotIndex + 1, nil }

// Snapshot encodes the applied state rather than returning the stored snapshot,
// because Raft ignores a snapshot that predates its recipient's addition.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	c := s.owner
	return &raftpb.Snapshot{
		Data: c.State.EncodeSnapshot(),
		Metadata: &raftpb.SnapshotMetadata{
			Index: new(c.Applied), Term: new(c.Log.getTerm(c.Applied)), ConfState: c.State.Coordinators.toConfState(),
		},
	}, nil
}
