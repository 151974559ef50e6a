package ownership

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file decides when a token without a handle is detached, and when it ends (H14, H16, N6).

// getGracePeriod returns milliseconds. Only a token from before format 6 may lack a period of its own.
func (l *Layer) getGracePeriod(token *tokenState) int64 {
	return min(cmp.Or(token.Options.GracePeriod, l.config.GracePeriod), clientapi.MaxDuration).Milliseconds()
}

// encodeAttachment returns the Holder of s if its token is attached to process, with a limit of at most maxLimit (H14).
func (l *Layer) encodeAttachment(s *state, process clustermap.Incarnation, maxLimit time.Duration) uint64 {
	limit := min(l.getGracePeriod(s.getToken()), maxLimit.Milliseconds())
	if idleTimeout := s.record.IdleTimeout(); idleTimeout != 0 && idleTimeout < limit {
		limit = min(limit, l.config.IdleDelay.Milliseconds()+idleTimeout)
	}
	holder := versioned.EncodeHolderProcess(uint64(process), max(limit, 1))
	if s.getToken().getArmedEvents() != (requestedEvents{}) {
		holder |= versioned.HolderPreloadBit
	}
	return holder
}

// decodeAttachment returns the process to which a token is attached, or 0, and the token's limit.
func decodeAttachment(holder uint64) (process clustermap.Incarnation, limit time.Duration) {
	id, _ := versioned.DecodeHolder(holder)
	return clustermap.Incarnation(id), time.Duration(versioned.DecodeHolderLimit(holder)) * time.Millisecond
}

// followIdleTimeout runs after operations have replaced previous.
// A new idle timeout changes the limit. During an absence it must start now instead.
func (l *Layer) followIdleTimeout(p *pipeline, previous record.Record, operations []record.Operation) {
	setsTimeout := func(operation record.Operation) bool { return operation.Kind == record.KindSetIdleTimeout }
	idleTimeout := p.latest.record.IdleTimeout()
	if idleTimeout == previous.IdleTimeout() && (idleTimeout == 0 || p.hasHolder() || !slices.ContainsFunc(operations, setsTimeout)) {
		return
	}
	switch process, limit := decodeAttachment(p.latest.holder); {
	case limit == 0:
	case idleTimeout != 0 && !p.hasHolder() && l.host.GetTimeline().IsAbsent(process):
		l.startGracePeriod(p)
		l.applyExpiry(p)
	default:
		// Only the token's own process knows for how long it keeps its handles.
		if p.hasHolder() {
			limit = l.config.GracePeriod
		}
		p.latest.holder = l.encodeAttachment(&p.latest, process, limit)
	}
}

// getDetachTime returns when the absence of the attached token's process reaches the limit.
// It is at least presence.Never if the process is present.
func (l *Layer) getDetachTime(p *pipeline) int64 {
	process, limit := decodeAttachment(p.latest.holder)
	if process == 0 || p.hasHolder() {
		return presence.Never
	}
	if limit == 0 {
		return 0 // H9
	}
	return l.host.GetTimeline().GetAbsentSince(process, p.entry.partition) + limit.Milliseconds()
}

// getGraceStart returns the start of the absence of the attached token's process, or else the present.
func (l *Layer) getGraceStart(p *pipeline) int64 {
	process, _ := decodeAttachment(p.latest.holder)
	return min(l.host.GetTimeline().GetAbsentSince(process, p.entry.partition), l.addMilliseconds(0))
}

// startGracePeriod detaches the attached token.
func (l *Layer) startGracePeriod(p *pipeline) {
	token := *p.latest.getToken()
	token.GraceDeadline = l.getGraceStart(p) + l.getGracePeriod(&token)
	l.setToken(p, token)
}

// expireToken detaches a token that has no handle here once it reaches its limit (H16),
// and ends it when its grace period or the idle timeout has passed (H10).
func (l *Layer) expireToken(p *pipeline) {
	if timeline := l.host.GetTimeline(); l.getDetachTime(p) <= timeline.GetConfirmedTime() {
		if process, _ := decodeAttachment(p.latest.holder); timeline.IsAbsent(process) {
			l.steps.setRecord(p, p.latest.record.WithIdleStart(l.getGraceStart(p)+l.config.IdleDelay.Milliseconds()))
		}
		l.startGracePeriod(p)
	}
	if isAttached(p.latest.holder) {
		l.resetEventTimer(p)
		l.finishPreload(p)
	}
	if p.latest.getToken().GraceDeadline == 0 || p.latest.getEndTime() > l.now.UnixMilli() {
		return
	}
	if l.restartPeriods(p); p.latest.getEndTime() <= l.now.UnixMilli() {
		l.endToken(p, clientapi.Expired)
	}
}

// getEndTime returns the first deadline of the detached token.
func (s *state) getEndTime() int64 {
	return min(s.getToken().GraceDeadline, cmp.Or(s.record.IdleExpiresAt(), presence.Never))
}

// restartPeriods makes the grace period and the idle timeout of the detached token start
// no earlier than the end of the last outage (N6).
func (l *Layer) restartPeriods(p *pipeline) {
	token, current := *p.latest.getToken(), p.latest.record
	gracePeriod, idleTimeout := l.getGracePeriod(&token), current.IdleTimeout()
	graceStart, idleStart := l.getEarliestStart(p, gracePeriod), l.getEarliestStart(p, idleTimeout)
	token.GraceDeadline = max(token.GraceDeadline, graceStart+gracePeriod)
	l.setToken(p, token)
	if current.IdleExpiresAt() != 0 && idleStart > current.IdleExpiresAt()-idleTimeout {
		l.steps.setRecord(p, current.WithIdleStart(idleStart))
	}
}

// getEarliestStart returns when a period of that many milliseconds can have started.
func (l *Layer) getEarliestStart(p *pipeline, period int64) int64 {
	now, timeline := l.now.UnixMilli(), l.host.GetTimeline()
	start := max(timeline.GetAcquirableSince(p.entry.partition), l.getStallEnd(p))
	if timeline.IsOutdated(now) {
		start = presence.Never
	}
	if start != presence.Never && l.host.HasLease(l.now) && !l.mayHaveMissedUnblocking(p) {
		return start
	}
	// Without a lease, an outage may just have begun. The owner decides again later.
	return max(min(start, now), l.addMilliseconds(l.config.MaxRetryInterval)-period)
}

// isHintOverdue reports whether the hint for the detached token has met a backlog, or an outage that no map shows.
func (l *Layer) isHintOverdue(s *state) bool {
	return l.now.UnixMilli()-s.getEndTime() > l.config.MaxHintDelay.Milliseconds()
}
