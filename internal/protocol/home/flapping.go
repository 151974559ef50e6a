package home

import (
	"time"

	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/keycount"
)

// minFlappingCount acquires within a minute are more than a few reconnects explain.
const minFlappingCount = 5

// countLookup ignores conditional acquires, which continue a session.
func (h *Home) countLookup(message *lookup.Request) {
	if message.Purpose != lookup.PurposeAcquire || message.Condition.Token != 0 {
		return
	}
	if count := h.acquires.Add(message.Key, nil, h.now); count >= minFlappingCount && h.flappingLog.AllowRecord(h.now) {
		h.config.Logger.Warn("a record is acquired repeatedly", "key", message.Key, "count", count)
	}
}

// ListFlappingKeys returns up to limit keys that are acquired again and again.
func (h *Home) ListFlappingKeys(limit int, now time.Duration) []keycount.FrequentKey {
	return h.acquires.ListMostFrequent(minFlappingCount, limit, now)
}
