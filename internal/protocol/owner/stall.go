package owner

import (
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file collects the evidence of outages that no map shows, such as slow reads (N6).
// A late hint is none, because the voters may only have a backlog.

// maxStalls bounds each generation of a stallTable, at about 100 bytes each.
const maxStalls = 1 << 17

// stall is an interval of monotonic time in which this node failed to get a record.
type stall struct{ startedAt, endedAt time.Duration }

// stallKey has the token that a client failed to continue, or 0 for loads and hints.
type stallKey struct {
	key   string
	token uint64
}

// stallTable keeps each stall for at least a default grace period, unless it overflows.
type stallTable struct {
	*shardState
	current, previous map[stallKey]stall
	rotatedAt         time.Duration
}

func (t *stallTable) findStall(key stallKey) (stall, bool) {
	if found, isFound := t.current[key]; isFound {
		return found, true
	}
	found, isFound := t.previous[key]
	return found, isFound
}

func (t *stallTable) dropOldStalls() {
	if now := t.now.Monotonic; now >= t.rotatedAt+t.config.GracePeriod || len(t.current) >= maxStalls {
		t.current, t.previous, t.rotatedAt = nil, t.current, now
	}
}

// getMinStall returns the duration from which the delay of a load or of hints is an outage.
func (c *Config) getMinStall() time.Duration { return c.MaxHintDelay / 2 }

// recordStall notes a failure that lasted from startedAt until now. It extends a recent one of key.
func (t *stallTable) recordStall(key stallKey, startedAt time.Duration) {
	now := t.now.Monotonic
	if earlier, isFound := t.findStall(key); isFound && startedAt <= earlier.endedAt+t.config.getMinStall() {
		startedAt = min(startedAt, earlier.startedAt)
	}
	if t.dropOldStalls(); t.current == nil {
		t.current = map[stallKey]stall{}
	}
	t.current[stallKey{strings.Clone(key.key), key.token}] = stall{startedAt, now}
	if now-startedAt >= t.config.getMinStall() && t.isPartitionAvailable(key.key) {
		t.shared.lastStallEndedAt.Store(int64(now))
	}
}

// recordFailedTask precedes the failure of a task. It ignores all but hints and clients' conditional acquires.
func (t *stallTable) recordFailedTask(failed *task) {
	switch request, acquire := failed.request, failed.request.AsAcquire(); {
	case acquire == nil && request.isInternal:
		t.recordStall(stallKey{key: request.Key}, failed.submittedAt)
	case acquire != nil && acquire.resumed == nil && acquire.Condition.Token != 0:
		t.recordStall(stallKey{request.Key, acquire.Condition.Token}, failed.submittedAt)
	}
}

// recordSlowLoad runs when the load of p ends, with or without a result.
func (t *stallTable) recordSlowLoad(p *pipeline) {
	if p.isLoading && t.now.Monotonic-p.grantedAt >= t.config.getMinStall() {
		t.recordStall(stallKey{key: p.entry.key}, p.grantedAt)
	}
}

// getEnd returns the end, in Unix milliseconds, of the last stall that may have kept a
// client from continuing the detached token of p before its end time, or 0.
func (t *stallTable) getEnd(p *pipeline) int64 {
	token, endTime := p.latest.getToken(), p.latest.getEndTime()
	// An overdue hint has met a backlog, or an outage that no map shows.
	isOverdue := t.now.UnixMilli()-endTime > t.config.MaxHintDelay.Milliseconds()
	if p.hasAcquirer() {
		acquire := p.acquirer.request.AsAcquire()
		isContinuation := acquire.Condition.Token != 0 && p.latest.getMetadata().CheckAcquire(acquire.Condition, acquire.Generation).Cause == lookup.NotRefused
		// If the hint is overdue too, earlier attempts may have failed at other nodes.
		if isContinuation && (isOverdue || t.convertToClusterTime(p.acquirer.submittedAt) < endTime) {
			return t.now.UnixMilli()
		}
	}
	var endedAt time.Duration
	if found, isFound := t.findStall(stallKey{key: p.entry.key}); isFound && found.endedAt-found.startedAt >= t.config.getMinStall() {
		endedAt = found.endedAt
	}
	for _, continued := range [...]uint64{token.Token, token.Retried.Token} {
		if found, isFound := t.findStall(stallKey{p.entry.key, continued}); isFound && continued != 0 && t.convertToClusterTime(found.startedAt) < endTime {
			endedAt = max(endedAt, found.endedAt)
		}
	}
	// The stalls of other records may have held up both the hint and the client.
	if lastEndedAt := time.Duration(t.shared.lastStallEndedAt.Load()); isOverdue && t.convertToClusterTime(lastEndedAt) >= endTime {
		endedAt = max(endedAt, lastEndedAt)
	}
	if endedAt == 0 {
		return 0
	}
	return t.convertToClusterTime(endedAt)
}
