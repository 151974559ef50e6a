package core

import (
	"sync"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

// lockedStore lets the shards of the voter share a test store.
type lockedStore struct {
	*replicationtest.Store
	mutex sync.Mutex
}

func (s *lockedStore) lock() (unlock func()) {
	s.mutex.Lock()
	return s.mutex.Unlock
}

func (s *lockedStore) GetHeader(partition uint32, key string) (versioned.Header, bool) {
	defer s.lock()()
	return s.Store.GetHeader(partition, key)
}

func (s *lockedStore) GetSummary(partition uint32) versioned.Summary {
	defer s.lock()()
	return s.Store.GetSummary(partition)
}

func (s *lockedStore) Put(partition uint32, key string, copied versioned.Copy) {
	defer s.lock()()
	s.Store.Put(partition, key, copied)
}

func (s *lockedStore) PutPatch(partition uint32, key string, copied versioned.Copy, patch versioned.Patch) bool {
	defer s.lock()()
	return s.Store.PutPatch(partition, key, copied, patch)
}

func (s *lockedStore) Range(partition uint32, visit func(string, versioned.Header) bool) {
	defer s.lock()()
	s.Store.Range(partition, visit)
}

func (s *lockedStore) GetSyncMark(partition uint32) uint64 {
	defer s.lock()()
	return s.Store.GetSyncMark(partition)
}

func (s *lockedStore) SetSyncMark(partition uint32, number uint64) {
	defer s.lock()()
	s.Store.SetSyncMark(partition, number)
}

func (s *lockedStore) Position() uint64 {
	defer s.lock()()
	return s.Store.Position()
}

func (s *lockedStore) Sync() uint64 {
	defer s.lock()()
	return s.Store.Sync()
}
