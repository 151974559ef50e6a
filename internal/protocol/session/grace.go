package session

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file decides when a token without a handle is detached, and when it ends (H14, H16, N6).

// Context is the time and the settings under which the rules run for one record.
type Context struct {
	Now       int64
	Timeline  *presence.Timeline
	Partition clustermap.PartitionID
	// DefaultGracePeriod applies to a token that an earlier release has stored without a period.
	DefaultGracePeriod time.Duration
	// IdleDelay is the time from the start of an absence to that of the idle timeout (H16).
	IdleDelay time.Duration
}

// getGracePeriod returns milliseconds.
func (t *Token) getGracePeriod(c *Context) int64 {
	return min(cmp.Or(t.Options.GracePeriod, c.DefaultGracePeriod), clientapi.MaxDuration).Milliseconds()
}

// GetDetachTime returns when a token with holder is detached unless it has a handle at the owner.
// It is at least presence.Never if the token is not attached, or its process is present.
func GetDetachTime(holder uint64, c *Context) int64 {
	process, limit := DecodeAttachment(holder)
	if process == 0 {
		return presence.Never
	}
	if limit == 0 {
		return 0 // H9
	}
	return c.Timeline.GetAbsentSince(process, c.Partition) + limit.Milliseconds()
}

// getGraceStart returns the start of the absence of the process in holder, or else the present.
func getGraceStart(holder uint64, c *Context) int64 {
	process, _ := DecodeAttachment(holder)
	return min(c.Timeline.GetAbsentSince(process, c.Partition), c.Now)
}

// GetIdleStart returns when the idle timeout has started, if the process in holder is absent (H16).
func GetIdleStart(holder uint64, c *Context) (start int64, isAbsent bool) {
	process, _ := DecodeAttachment(holder)
	return getGraceStart(holder, c) + c.IdleDelay.Milliseconds(), c.Timeline.IsAbsent(process)
}

// WithGraceDeadline returns the token as detached from the process in holder (H9).
func (t *Token) WithGraceDeadline(holder uint64, c *Context) Token {
	detached := *t
	detached.GraceDeadline = getGraceStart(holder, c) + t.getGracePeriod(c)
	return detached
}

// GetEndTime returns the first deadline of the detached token.
func (t *Token) GetEndTime(contents record.Record) int64 {
	return min(t.GraceDeadline, cmp.Or(contents.IdleExpiresAt(), presence.Never))
}

// OutageEvidence is what an owner knows about outages besides its timeline (N6).
type OutageEvidence struct {
	// StallEnd is the end of the last stall that may have held up the token's client, or 0.
	StallEnd int64
	// IsIncomplete is set if an outage may just have begun or ended unseen. The owner then decides again after RecheckDelay.
	IsIncomplete bool
	RecheckDelay time.Duration
}

// RestartPeriods makes the grace period and the idle timeout of the detached token start no
// earlier than the end of the last outage (N6). idleStart is 0 unless the idle timeout restarts.
func (t *Token) RestartPeriods(contents record.Record, evidence OutageEvidence, c *Context) (next Token, idleStart int64) {
	next = *t
	gracePeriod, idleTimeout := t.getGracePeriod(c), contents.IdleTimeout()
	next.GraceDeadline = max(t.GraceDeadline, evidence.getEarliestStart(gracePeriod, c)+gracePeriod)
	if start := evidence.getEarliestStart(idleTimeout, c); contents.IdleExpiresAt() != 0 && start > contents.IdleExpiresAt()-idleTimeout {
		idleStart = start
	}
	return next, idleStart
}

// getEarliestStart returns when a period of that many milliseconds can have started.
func (e OutageEvidence) getEarliestStart(period int64, c *Context) int64 {
	start := max(c.Timeline.GetAcquirableSince(c.Partition), e.StallEnd)
	if c.Timeline.IsOutdated(c.Now) {
		start = presence.Never
	}
	if start != presence.Never && !e.IsIncomplete {
		return start
	}
	return max(min(start, c.Now), c.Now+e.RecheckDelay.Milliseconds()-period)
}
