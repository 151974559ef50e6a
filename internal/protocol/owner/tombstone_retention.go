package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file decides for how long a record without contents outlasts purges (O23).
// All times are cluster times in Unix milliseconds.

// getTombstoneDeadline returns until when a purge would lose something that the latest state
// of p has promised. A live token or an event needs none, because its Holder prevents the purge (H13).
//
// TestEveryStoredFieldHasRetention lists what each field needs.
func (shard *Shard) getTombstoneDeadline(p *pipeline) int64 {
	s, m := &p.latest, p.latest.getMetadata()
	deadline := max(
		p.entry.requests.GetRetentionEnd(new(shard.steps.buildLogContext(p.entry))),
		m.getLastExpiry(),
		shard.getStampRetentionEnd(m),
		shard.getFloorDeadline(m, p.entry.partition),
		s.record.RetainUntil(),
		s.record.IdleExpiresAt(),
		shard.getWatchDeadline(s),
	)
	// The next contents may need the generation, or may expire (N3).
	if m.Generation != 0 || m.Token.GetArmedEvents().ExpiryToken != 0 {
		deadline = max(deadline, shard.addMilliseconds(shard.config.GenerationRetention))
	}
	return deadline
}

// getWatchPeriod returns for how many milliseconds after a read of its revision a tombstone at least stays.
func (c *Config) getWatchPeriod() int64 {
	return 2 * c.getLogConfig().GetRepeatPeriod().Milliseconds()
}

// getWatchDeadline limits watchedUntil, which may be an earlier deadline that had another cause.
func (shard *Shard) getWatchDeadline(s *state) int64 {
	return min(s.watchedUntil, shard.now.UnixMilli()+2*shard.config.getWatchPeriod())
}

// retainWatchedRevision precedes operations. If they read the revision of a record without
// contents, it makes sure that this is not the zero revision, to which a purge returns.
// It also postpones that purge, which the reader would take for a conflict.
// It returns false if the memory limit permits no new tombstone.
func (r *stepRunner) retainWatchedRevision(p *pipeline, operations []record.Operation) bool {
	s := &p.latest
	if s.record.Exists() || !readsRevision(operations) {
		return true
	}
	if s.record.Revision() == (versioned.Version{}) {
		if r.memory.staysAbove(growthPercent) {
			return false
		}
		r.setRecord(p, s.record.WithRevision(p.getNextVersion()))
	}
	if now := r.now.UnixMilli(); s.watchedUntil < now+r.config.getWatchPeriod() {
		s.watchedUntil = now + 2*r.config.getWatchPeriod()
		p.markChanged()
	}
	return true
}

func readsRevision(operations []record.Operation) bool {
	return slices.ContainsFunc(operations, func(operation record.Operation) bool { return operation.Kind == record.KindGetRevision })
}
