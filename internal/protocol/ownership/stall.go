package ownership

import (
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/presence"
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
	current, previous map[stallKey]stall
	rotatedAt         time.Duration
	// lastEndedAt is the end of the last long stall of any record that the map does not explain, or 0.
	lastEndedAt time.Duration
}

func (t *stallTable) findStall(key stallKey) (stall, bool) {
	if found, isFound := t.current[key]; isFound {
		return found, true
	}
	found, isFound := t.previous[key]
	return found, isFound
}

func (t *stallTable) dropOldStalls(now, retention time.Duration) {
	if now >= t.rotatedAt+retention || len(t.current) >= maxStalls {
		t.current, t.previous, t.rotatedAt = nil, t.current, now
	}
}

// getMinStall returns the duration from which the delay of a load or of hints is an outage.
func (c *Config) getMinStall() time.Duration { return c.MaxHintDelay / 2 }

// recordStall notes a failure that lasted from startedAt until now. It extends a recent one of key.
func (l *Layer) recordStall(key stallKey, startedAt time.Duration) {
	table, now := &l.stalls, l.now.Monotonic
	if earlier, isFound := table.findStall(key); isFound && startedAt <= earlier.endedAt+l.config.getMinStall() {
		startedAt = min(startedAt, earlier.startedAt)
	}
	if table.dropOldStalls(now, l.config.GracePeriod); table.current == nil {
		table.current = map[stallKey]stall{}
	}
	table.current[stallKey{strings.Clone(key.key), key.token}] = stall{startedAt, now}
	if now-startedAt >= l.config.getMinStall() && l.isPartitionAvailable(key.key) {
		table.lastEndedAt = now
	}
}

// recordFailedTask precedes the failure of t. It ignores all but hints and clients' conditional acquires.
func (l *Layer) recordFailedTask(t *task) {
	if request := t.request; request.resumed == nil && (request.isInternal || request.Condition.Token != 0) {
		l.recordStall(stallKey{request.Key, request.Condition.Token}, t.submittedAt)
	}
}

// recordSlowLoad runs when the load of p ends, with or without a result.
func (l *Layer) recordSlowLoad(p *pipeline) {
	if p.isLoading && l.now.Monotonic-p.grantedAt >= l.config.getMinStall() {
		l.recordStall(stallKey{key: p.entry.key}, p.grantedAt)
	}
}

// isPartitionAvailable reports whether the maps show no outage of the partition of key.
func (l *Layer) isPartitionAvailable(key string) bool {
	return l.host.GetTimeline().GetAcquirableSince(l.clusterMap.HashKey(key)) != presence.Never
}

// getStallEnd returns the end, in Unix milliseconds, of the last stall that may have kept a
// client from continuing the detached token of p before its end time, or 0.
func (l *Layer) getStallEnd(p *pipeline) int64 {
	token, endTime, isOverdue := p.latest.getToken(), p.latest.getEndTime(), l.isHintOverdue(&p.latest)
	if p.hasAcquirer() {
		request := p.acquirer.request
		isContinuation := request.Condition.Token != 0 && p.latest.checkAcquire(request.Condition, request.Generation).Cause == lookup.NotRefused
		// If the hint is overdue too, earlier attempts may have failed at other nodes.
		if isContinuation && (isOverdue || l.convertToClusterTime(p.acquirer.submittedAt) < endTime) {
			return l.now.UnixMilli()
		}
	}
	var endedAt time.Duration
	if found, isFound := l.stalls.findStall(stallKey{key: p.entry.key}); isFound && found.endedAt-found.startedAt >= l.config.getMinStall() {
		endedAt = found.endedAt
	}
	for _, continued := range [...]uint64{token.Token, token.Retried.Token} {
		if found, isFound := l.stalls.findStall(stallKey{p.entry.key, continued}); isFound && continued != 0 && l.convertToClusterTime(found.startedAt) < endTime {
			endedAt = max(endedAt, found.endedAt)
		}
	}
	// The stalls of other records may have held up both the hint and the client.
	if lastEndedAt := l.stalls.lastEndedAt; isOverdue && l.convertToClusterTime(lastEndedAt) >= endTime {
		endedAt = max(endedAt, lastEndedAt)
	}
	if endedAt == 0 {
		return 0
	}
	return l.convertToClusterTime(endedAt)
}

// mayHaveMissedUnblocking reports whether p may have been loaded because a log that the
// node's map shows as blocked has got its tail. The end of that block restarts the periods.
func (l *Layer) mayHaveMissedUnblocking(p *pipeline) bool {
	timeline := l.host.GetTimeline()
	return timeline.HasBlockedLog() && (p.loaded != nil || timeline.GetConfirmedTime() < l.addMilliseconds(-l.config.MaxRetryInterval))
}
