package owner

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file keeps a repeated or late overwrite from replacing a later state (Q5).
// All times are cluster times in Unix milliseconds.

// storedStamp is the highest stamp of a record's overwrites, or zero.
type storedStamp struct {
	record.Stamp
	// ExpiresAt is when every overwrite that was created before this one ran is outdated.
	ExpiresAt int64
}

func (s *storedStamp) Code(c *wire.Codec) {
	s.Stamp.Code(c)
	wire.Int(c, &s.ExpiresAt)
}

// getOverwriteLifetime returns for how many milliseconds after its creation an overwrite can run.
func (c *Config) getOverwriteLifetime() int64 {
	return 4 * c.getLogConfig().GetRepeatPeriod().Milliseconds()
}

// applyOverwrite is applyOperations for a step that begins with a RequireNewerStamp.
func (r *stepRunner) applyOverwrite(p *pipeline, s step, stamp record.Stamp, createdAt int64) (result lookup.Status, isChanged bool) {
	m, now, lifetime := p.latest.getMetadata(), r.now.UnixMilli(), r.config.getOverwriteLifetime()
	var refusal record.Result
	switch order := stamp.Compare(m.Stamp.Stamp); {
	case r.isFencedMirrorWrite(stamp, s.operations[1:]):
		refusal.Failure = record.FailureOutdated
	case s.operations[0].GetRestoreID() != r.clusterMap.Settings.RestoreID:
		refusal = record.Result{Failure: record.FailureOutdated, Found: true}
	case order <= 0:
		refusal = record.Result{Failure: record.FailureSuperseded, Found: order == 0}
	case createdAt+lifetime <= max(now, int64(m.RequestFloor)), createdAt > now+r.config.BatchWindow.Milliseconds():
		refusal.Failure = record.FailureOutdated
	}
	for index := range s.results {
		s.results[index] = refusal
	}
	if refusal.Failure != record.NoFailure {
		return lookup.StatusApplied, false
	}
	s.operations, s.results = s.operations[1:], s.results[1:]
	if result, isChanged = r.applyOperations(p, s); result != lookup.StatusApplied || hasFailure(s.results) {
		return result, isChanged
	}
	m.Stamp = storedStamp{stamp, max(m.Stamp.ExpiresAt, now+lifetime+r.config.BatchWindow.Milliseconds())}
	p.restoreID = r.clusterMap.Settings.RestoreID
	p.markChanged()
	return result, true
}

// hasEarlierOverwrite reports whether p has yet to commit an overwrite that ran before the last restore or repair began.
func (n *shardState) hasEarlierOverwrite(p *pipeline) bool {
	return (p.isDirty || p.sent != nil) && p.restoreID != n.clusterMap.Settings.RestoreID &&
		p.latest.getMetadata().Stamp != decodeMetadata(p.getBase().Metadata).Stamp
}

// getStampRetentionEnd returns when the request floor can replace the stamp of m, or 0 if there is none.
func (n *shardState) getStampRetentionEnd(m *recordMetadata) int64 {
	if m.Stamp.ExpiresAt == 0 {
		return 0
	}
	return n.config.getLogConfig().GetRetentionEnd(m.Stamp.ExpiresAt)
}

// keepsStamps reports whether overwrites are the cluster's only writes, so that a stamp describes its record for ever.
func (n *shardState) keepsStamps() bool { return n.clusterMap.Settings.AwaitedBackup != "" }

// dropExpiredStamp frees the space of a stamp, and raises the request floor above every overwrite that it would have refused.
func (n *shardState) dropExpiredStamp(m *recordMetadata) {
	if end := n.getStampRetentionEnd(m); end != 0 && end <= n.now.UnixMilli() && !n.keepsStamps() {
		m.RequestFloor, m.Stamp = max(m.RequestFloor, uint64(m.Stamp.ExpiresAt)), storedStamp{}
	}
}
