// Package replicationtest provides an in-memory replication.Store that tests
// and the simulator can crash.
package replicationtest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// patchRefusalInterval models the limit on chains: a Store refuses one patch in so many.
const patchRefusalInterval = 16

// Store models a disk whose mutations are visible at once and durable only
// after a sync. It is deterministic, and not safe for concurrent use.
type Store struct {
	// MaxUnsynced is the number of unsynced mutations at which the store is
	// backlogged. 0 means no limit.
	MaxUnsynced int
	// DiskSpace is the result of GetDiskSpace. IsNearReserve follows it.
	DiskSpace clustermap.DiskSpace
	// IsWithoutRoom is the result of LacksRoom.
	IsWithoutRoom bool
	// ReadError, if set, is returned by Get.
	ReadError error
	// VisitedKeyCount counts the keys that Range has visited.
	VisitedKeyCount int

	copies    map[uint32]map[string]versioned.Copy
	syncMarks map[uint32]uint64
	// undoLog reverts the unsynced mutations, and has the oldest first.
	undoLog        []undo
	syncedPosition uint64
	patchCount     int
}

// undo is the state that one mutation replaced.
type undo struct {
	partition  uint32
	isSyncMark bool
	syncMark   uint64
	key        string
	copied     versioned.Copy
	found      bool
}

// NewStore returns an empty store.
func NewStore() *Store {
	return &Store{copies: make(map[uint32]map[string]versioned.Copy), syncMarks: make(map[uint32]uint64)}
}

// GetDiskSpace implements replication.Store.
func (s *Store) GetDiskSpace() clustermap.DiskSpace { return s.DiskSpace }

// IsNearReserve implements replication.Store.
func (s *Store) IsNearReserve() bool { return s.DiskSpace != clustermap.SpaceAmple }

// LacksRoom implements replication.Store.
func (s *Store) LacksRoom(int) bool { return s.IsWithoutRoom }

// GetHeader implements replication.Store.
func (s *Store) GetHeader(partition uint32, key string) (versioned.Header, bool) {
	copied, found := s.copies[partition][key]
	return copied.Header, found
}

// Prefetch implements replication.Store.
func (*Store) Prefetch([]uint32, []string) {}

// GetSummary implements replication.Store.
func (s *Store) GetSummary(partition uint32) (summary versioned.Summary) {
	for key, copied := range s.copies[partition] {
		summary.CountCopy(xxh3.HashString(key), &copied.Header, 1)
	}
	return summary
}

// Get implements replication.Store.
func (s *Store) Get(partition uint32, key string) (versioned.Copy, bool, error) {
	if s.ReadError != nil {
		return versioned.Copy{}, false, s.ReadError
	}
	copied, found := s.copies[partition][key]
	return copied, found, nil
}

// GetInto is Get, except that a value that fits refers to buffer. A test thus notices a copy that outlives its buffer.
func (s *Store) GetInto(buffer []byte, partition uint32, key string) (versioned.Copy, bool, error) {
	copied, found, err := s.Get(partition, key)
	if len(copied.Value) <= len(buffer) {
		copied.Value = unsafe.String(unsafe.SliceData(buffer), copy(buffer, copied.Value))
	}
	return copied, found, err
}

// Put implements replication.Store.
func (s *Store) Put(partition uint32, key string, copied versioned.Copy) {
	s.logCopy(partition, key)
	if s.copies[partition] == nil {
		s.copies[partition] = make(map[string]versioned.Copy)
	}
	copied.Value, copied.Metadata = strings.Clone(copied.Value), strings.Clone(copied.Metadata)
	s.copies[partition][key] = copied
}

// PutPatch implements replication.Store. It panics if the patch was made for
// another value of its base version, which breaks R1.
func (s *Store) PutPatch(partition uint32, key string, copied versioned.Copy, patch versioned.Patch) bool {
	base, found := s.copies[partition][key]
	if !found || base.Version != patch.Base {
		return false
	}
	copied, err := patch.RestoreCopy(&base, copied)
	if err != nil || versioned.ComputeChecksum(base.Value) != patch.BaseChecksum {
		panic(fmt.Sprintf("the patch of key %q does not match the value of its base version %v", key, patch.Base))
	}
	if s.patchCount++; s.patchCount%patchRefusalInterval == 0 {
		return false
	}
	s.Put(partition, key, copied)
	return true
}

// Remove implements replication.Store.
func (s *Store) Remove(partition uint32, key string) {
	s.logCopy(partition, key)
	delete(s.copies[partition], key)
}

// RemoveAll implements replication.Store.
func (s *Store) RemoveAll(partition uint32) {
	for _, key := range s.ListKeys(partition) {
		s.Remove(partition, key)
	}
}

// ListKeys returns the keys of partition in ascending order.
func (s *Store) ListKeys(partition uint32) []string {
	return slices.Sorted(maps.Keys(s.copies[partition]))
}

func (s *Store) logCopy(partition uint32, key string) {
	copied, found := s.copies[partition][key]
	s.undoLog = append(s.undoLog, undo{partition: partition, key: key, copied: copied, found: found})
}

// Range implements replication.Store. It visits keys in ascending order.
func (s *Store) Range(partition uint32, visit func(key string, header versioned.Header) bool) {
	copies := s.copies[partition]
	for _, key := range s.ListKeys(partition) {
		if s.VisitedKeyCount++; !visit(key, copies[key].Header) {
			return
		}
	}
}

// GetSyncMark implements replication.Store.
func (s *Store) GetSyncMark(partition uint32) uint64 { return s.syncMarks[partition] }

// SetSyncMark implements replication.Store.
func (s *Store) SetSyncMark(partition uint32, number uint64) {
	s.undoLog = append(s.undoLog, undo{partition: partition, isSyncMark: true, syncMark: s.syncMarks[partition]})
	s.syncMarks[partition] = number
}

// Position implements replication.Store.
func (s *Store) Position() uint64 { return s.syncedPosition + uint64(len(s.undoLog)) }

// IsBacklogged implements replication.Store.
func (s *Store) IsBacklogged() bool { return s.MaxUnsynced > 0 && len(s.undoLog) >= s.MaxUnsynced }

// CountUnsynced returns the number of mutations that a crash may lose.
func (s *Store) CountUnsynced() int { return len(s.undoLog) }

// IsDirty reports whether any mutation is unsynced.
func (s *Store) IsDirty() bool { return len(s.undoLog) > 0 }

// Sync makes every mutation durable, and returns the position for OnSynced.
func (s *Store) Sync() uint64 {
	s.SyncTo(s.Position())
	return s.syncedPosition
}

// SyncTo makes the mutations up to position durable. It models a sync that
// began at position and took some time.
func (s *Store) SyncTo(position uint64) {
	if position > s.Position() {
		panic(fmt.Sprintf("sync position %d exceeds the store's position %d", position, s.Position()))
	}
	if position > s.syncedPosition {
		s.undoLog = slices.Delete(s.undoLog, 0, int(position-s.syncedPosition))
		s.syncedPosition = position
	}
}

// Crash keeps the first keptCount unsynced mutations and loses the others. The
// store is then as if reopened: all of it is durable and has position 0.
func (s *Store) Crash(keptCount int) {
	for _, lost := range slices.Backward(s.undoLog[min(keptCount, len(s.undoLog)):]) {
		switch {
		case lost.isSyncMark:
			s.syncMarks[lost.partition] = lost.syncMark
		case lost.found:
			s.copies[lost.partition][lost.key] = lost.copied
		default:
			delete(s.copies[lost.partition], lost.key)
		}
	}
	s.undoLog, s.syncedPosition = nil, 0
}

// Clone returns an independent store with the same synced and unsynced state.
// Call Crash on it to obtain an old disk.
func (s *Store) Clone() *Store {
	clone := *s
	clone.DiskSpace, clone.IsWithoutRoom = clustermap.SpaceAmple, false
	clone.copies = make(map[uint32]map[string]versioned.Copy, len(s.copies))
	for partition, copies := range s.copies {
		clone.copies[partition] = maps.Clone(copies)
	}
	clone.syncMarks = maps.Clone(s.syncMarks)
	clone.undoLog = slices.Clone(s.undoLog)
	return &clone
}
