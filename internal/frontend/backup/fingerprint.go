package backup

import (
	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
)

// fingerprint stands for the parts of a record that an overwrite replaces.
type fingerprint struct {
	// hash ignores the order of fields and locks, and the numbers of queue entries.
	hash        uint64
	idleTimeout int64
	// keepsIdleTimeout is set if a session has the idle timeout, which a repair then leaves as it is (Q6).
	keepsIdleTimeout bool
}

func computeFingerprint(stored record.Record, mode bulk.OverwriteMode) fingerprint {
	// The seeds keep the parts of a record apart.
	const fieldSeed, queueSeed, lockSeed = 1, 2, 3
	result := fingerprint{idleTimeout: stored.IdleTimeout()}
	if result.idleTimeout != 0 {
		result.keepsIdleTimeout = stored.IdleExpiresAt() == 0 && mode != bulk.Exact
		stored = stored.WithIdleTimeout(0)
	}
	result.hash = xxh3.HashStringSeed(stored.Value(), uint64(stored.ExpiresAt())<<2|uint64(stored.Type()))
	for name, value := range stored.Fields() {
		result.hash += xxh3.HashStringSeed(value, xxh3.HashStringSeed(name, fieldSeed))
	}
	if queue := stored.Queue(); queue.Exists() && mode != bulk.RepairExceptQueue {
		hash := uint64(queueSeed)
		if mode == bulk.Exact {
			hash += queue.LastSequence() << 2
		}
		for _, value := range queue.All() {
			hash = xxh3.HashStringSeed(value, hash)
		}
		result.hash += hash
	}
	for lock := range stored.Locks() {
		if mode == bulk.Exact {
			result.hash += xxh3.HashStringSeed(lock.Token(), xxh3.HashStringSeed(lock.Name, uint64(lock.ExpiresAt)<<2|lockSeed))
		}
	}
	return result
}

// matches reports whether an overwrite with the record of saved would leave the record of f as it is.
func (f fingerprint) matches(saved fingerprint) bool {
	return f.hash == saved.hash && (f.keepsIdleTimeout || f.idleTimeout == saved.idleTimeout)
}
