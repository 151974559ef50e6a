package owner

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// This file keeps the owned records within Config.MaxMemoryBytes. As they grow,
// the node first releases unused records early, then any that have no handle,
// then takes no new ones, and last refuses to let its records grow.
const (
	evictionPercent       = 80
	forcedEvictionPercent = 85
	admissionPercent      = 90
	growthPercent         = 100
)

var errMemoryFull = fmt.Errorf("%w: the records of the owner have reached its memory limit", clientapi.ErrUnavailable)

// memoryAccount counts the bytes of a shard's records, and compares those of the node with maxBytes.
type memoryAccount struct {
	maxBytes, ownedBytes int64
	// releasableBytes is the part of ownedBytes for which canRelease holds.
	releasableBytes int64
	unverified      *unverifiedHandles
	// used and reserved add the other shards' results of getUsedBytes and getReservedBytes.
	used, reserved sharedSum
}

// getUsedBytes includes the records of unverified handles, which are kept after an expulsion (H26).
func (m *memoryAccount) getUsedBytes() int64 { return m.ownedBytes + m.unverified.recordBytes }

func (m *memoryAccount) isAbove(percent int64) bool {
	return m.used.addOthers(m.getUsedBytes()) >= m.maxBytes/100*percent
}

// getReservedBytes leaves out the records that the sweep can release, because loads can refill
// the memory after every sweep, and must not cause refusals. It includes those of
// unverified handles, because no resume is refused.
func (m *memoryAccount) getReservedBytes() int64 {
	return m.ownedBytes - m.releasableBytes + m.unverified.recordBytes
}

// staysAbove is isAbove for getReservedBytes.
func (m *memoryAccount) staysAbove(percent int64) bool {
	return m.reserved.addOthers(m.getReservedBytes()) >= m.maxBytes/100*percent
}

func (m *memoryAccount) hasCapacity() bool {
	return !m.isAbove(admissionPercent)
}

// countBytes adds e to the totals with a sign of 1, and subtracts it with -1. A pair of
// calls encloses each change of its size, its handle or its pipeline.
func (m *memoryAccount) countBytes(e *entry, sign int64) {
	size := sign * e.estimateSize()
	m.ownedBytes += size
	if e.canRelease() {
		m.releasableBytes += size
	}
}

// refuseAcquireAtMemoryLimit reports whether it has failed t. The check is repeated
// until the first lookup, because the acquires ahead of t may fill the memory. A resume
// adds no handle, and neither does an acquire that replaces one of this node.
func (shard *Shard) refuseAcquireAtMemoryLimit(t *task) bool {
	if !shard.memory.staysAbove(admissionPercent) || t.request.AttemptCount > 0 || t.request.getResumed() != nil {
		return false
	}
	if e := shard.entries.find(t.request.Key); e != nil && e.handle != nil || shard.handles.unverified.findKey(t.request.Key) != nil {
		return false
	}
	shard.stats.Refusals++
	shard.tasks.complete(t, errMemoryFull)
	return true
}

// estimateSize returns the heap bytes that e keeps alive.
func (e *entry) estimateSize() int64 {
	const overheadBytes = 224
	return int64(overheadBytes + len(e.key) + len(e.readable.get()) + len(e.metadata) + e.requests.EstimateSize())
}
