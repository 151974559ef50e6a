package simulator

import (
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// admissionPercent is the share of Config.MaxMemoryBytes from which a node refuses acquires.
const admissionPercent = 90

// memoryRules asserts that a node refuses an acquire for its memory if and only if the records
// that it cannot release, with those of its unverified handles, are at the limit (O11).
type memoryRules struct {
	*process
	// unverified is the list after the last step.
	unverified []owner.UnverifiedRecord
}

func (r *memoryRules) checkStep(s *step) {
	before, after := r.unverified, r.core.ListUnverified()
	r.unverified = after
	for _, record := range after {
		if !slices.Contains(before, record) {
			r.checkUnverifiedSize(s, record)
		}
	}
	if s.submitted == nil || s.submitted.operation.action != actionAcquire || s.after.self == 0 {
		return
	}
	o := s.submitted.operation
	bytesBefore, bytesAfter := sumReservedBytes(s.before.owned, before), sumReservedBytes(s.after.owned, after)
	if usedBytes := r.core.Stats().Ownership.Memory.Used; usedBytes != bytesAfter {
		r.failRule("O11", "counts %d bytes, expected %d for %+v and %+v", usedBytes, bytesAfter, s.after.owned, after)
	}

	limitBytes := r.cluster.settings.config.Ownership.MaxMemoryBytes / 100 * admissionPercent
	ownedBefore, _ := s.before.findOwned(o.key)
	ownedAfter, _ := s.after.findOwned(o.key)
	hadHandle, hasHandle := ownedBefore.Token != 0 || hasUnverified(before, o.key), ownedAfter.Token != 0 || hasUnverified(after, o.key)
	if len(s.completed) == 1 && s.completed[0] == s.submitted && s.submitted.request.Err != nil && strings.Contains(s.submitted.request.Err.Error(), "memory limit") {
		// The acquire itself keeps its record from being released.
		if ownedBefore.IsIdle && ownedBefore.Token == 0 {
			bytesBefore += ownedBefore.MemoryBytes
		}
		if max(bytesBefore, bytesAfter) < limitBytes || hadHandle && hasHandle {
			r.failRule("O11", "refused %v for its memory, although it has %+v and %+v", o, s.after.owned, after)
		}
	}
	for _, request := range listSent[*lookup.Request](s) {
		// An earlier request on the key may have passed the check before the memory was full.
		isOnlyRequest := !slices.ContainsFunc(r.attempts, func(other *attempt) bool { return other != s.submitted && other.operation.key == o.key })
		if request.Key == o.key && request.Purpose == lookup.PurposeAcquire && isOnlyRequest && !hadHandle && !hasHandle && min(bytesBefore, bytesAfter) >= limitBytes {
			r.failRule("O11", "began %v, although it has %+v and %+v", o, s.after.owned, after)
		}
	}
}

// checkUnverifiedSize asserts that a handle which s has made unverified counts as much as its record did.
func (r *memoryRules) checkUnverifiedSize(s *step, record owner.UnverifiedRecord) {
	owned, _ := s.before.findOwned(record.Key)
	if record.MemoryBytes == owned.MemoryBytes {
		return
	}
	// The record can have arrived or committed in the step in which it left.
	if !owned.IsIdle {
		for _, handover := range listSent[*lookup.Handover](s) {
			if handover.Key == record.Key && estimateRecordBytes(record.Key, &handover.Copy) == record.MemoryBytes {
				return
			}
		}
		for id, stored := range r.cluster.invariants.versions {
			if id.Key == record.Key && id.Version.Sequence >= owned.Sequence && estimateRecordBytes(record.Key, &stored.Copy) == record.MemoryBytes {
				return
			}
		}
	}
	r.failRule("O11", "counts %+v for the record %+v", record, owned)
}

// estimateRecordBytes returns the memory that an owner counts for key once it has committed copied.
func estimateRecordBytes(key string, copied *versioned.Copy) int64 {
	const overheadBytes, heapBytesPerLogByte = 224, 2
	return int64(overheadBytes + len(key) + len(copied.Value) + len(copied.Metadata) + heapBytesPerLogByte*len(copied.Log.Data))
}

func hasUnverified(records []owner.UnverifiedRecord, key string) bool {
	return slices.ContainsFunc(records, func(record owner.UnverifiedRecord) bool { return record.Key == key })
}

// sumReservedBytes returns the memory that no eviction can free.
func sumReservedBytes(owned []owner.OwnedRecord, unverified []owner.UnverifiedRecord) (total int64) {
	for _, record := range owned {
		if !record.IsIdle || record.Token != 0 {
			total += record.MemoryBytes
		}
	}
	for _, record := range unverified {
		total += record.MemoryBytes
	}
	return total
}
