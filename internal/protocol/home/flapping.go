package home

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/keycount"
)

// minFlappingCount acquires within a minute are more than a few reconnects explain.
const minFlappingCount = 5

// recentKeys is a direct-mapped cache of the hashes of the keys that were acquired in this
// minute or the last. It spares the counter most keys of a storm, which are acquired once.
type recentKeys [4096]uint32

// addKey reports whether key was probably in the cache already.
func (r *recentKeys) addKey(key string, now time.Duration) (isRepeated bool) {
	hash := versioned.ComputeChecksum(key)
	slot, tag := &r[hash%uint32(len(r))], hash+uint32(now/time.Minute)
	isRepeated, *slot = tag-*slot <= 1, tag
	return isRepeated
}

// countLookup ignores conditional acquires, which continue a session.
func (h *Home) countLookup(message *lookup.Request) {
	if message.Purpose != lookup.PurposeAcquire || message.Condition.Token != 0 {
		return
	}
	if !h.recentKeys.addKey(message.Key, h.now) {
		return
	}
	count := h.acquires.Add(message.Key, nil, h.now)
	if count == 1 {
		count = h.acquires.Add(message.Key, nil, h.now) // The first acquire has only entered recentKeys.
	}
	if count >= minFlappingCount && h.flappingLog.AllowRecord(h.now) {
		h.config.Logger.Warn("a record is acquired repeatedly", "key", message.Key, "count", count)
	}
}

// ListFlappingKeys returns up to limit keys that are acquired again and again.
func (h *Home) ListFlappingKeys(limit int, now time.Duration) []keycount.FrequentKey {
	return h.acquires.ListMostFrequent(minFlappingCount, limit, now)
}
