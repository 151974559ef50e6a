package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
)

// This file decides when a record forgets a request id (O20), and refuses a repeat that
// arrives after that (O21, O22). All times are cluster times in Unix milliseconds.

// dropExpiredRequests trims the latest request log of p. It appends a refusal again for
// as long as its token is live (O15).
func (l *Layer) dropExpiredRequests(p *pipeline) {
	requests := p.entry.requests
	if requests.isEmpty() {
		return
	}
	now, minExpiry := l.now.UnixMilli(), l.getOutageExpiry(p.entry)
	uncommittedBytes := requests.end - p.getBase().Log.End
	spareBytes := l.getMaxRetainedLogBytes()
	if l.staysAbove(forcedEvictionPercent) {
		spareBytes = 0
	}
	for !requests.isEmpty() {
		oldest, _ := cutLoggedRequest(requests.data)
		expiresAt, keptBytes := max(oldest.expiresAt, minExpiry), uncommittedBytes
		if now < l.getRetentionEnd(expiresAt) {
			keptBytes = max(keptBytes, spareBytes)
		}
		if !requests.dropOldest(now, keptBytes) {
			return
		}
		requests.droppedExpiry = max(requests.droppedExpiry, min(expiresAt, now))
		if p.latest.mayAcceptToken(oldest.getRefusedToken()) {
			l.logRefusal(p, oldest)
		}
	}
}

// getRetentionEnd returns until when a request that expires at expiresAt stays in a log
// that has room, or 0 if expiresAt is 0. A repeat may arrive at the end of its period, and
// then wait for as long again.
func (l *Layer) getRetentionEnd(expiresAt int64) int64 {
	if expiresAt == 0 {
		return 0
	}
	return expiresAt + l.config.getRepeatPeriod().Milliseconds()
}

// getMaxRetainedLogBytes leaves half of a log to the ids that have not expired.
func (l *Layer) getMaxRetainedLogBytes() uint64 { return uint64(l.config.MaxRequestLogBytes / 2) }

// getOutageExpiry returns the expiry of a request that ran at the end of the last outage of
// this node or of the partition of e.
func (l *Layer) getOutageExpiry(e *entry) int64 {
	timeline, now := l.host.GetTimeline(), l.now.UnixMilli()
	availableSince := now
	if !timeline.IsOutdated(now) {
		availableSince = max(timeline.GetAvailableSince(e.partition), timeline.GetConnectedSince())
	}
	return min(availableSince, now) + l.config.RetryWindow.Milliseconds()
}

// storeRequestFloor adds the requests that were dropped to the write that omits them.
func (l *Layer) storeRequestFloor(p *pipeline) {
	if requests := p.entry.requests; requests != nil && requests.droppedExpiry != 0 && l.clusterMap.HasPurgeCutoffs() {
		p.latest.getMetadata().RequestFloor, requests.droppedExpiry = uint64(p.getRequestFloor()), 0
	}
}

// getRequestFloor returns the latest expiry of a request that the record has dropped.
func (p *pipeline) getRequestFloor() int64 {
	floor := int64(p.latest.getMetadata().RequestFloor)
	if requests := p.entry.requests; requests != nil {
		return max(floor, requests.droppedExpiry)
	}
	return floor
}

// getFirstSeenTime converts request.FirstSeenAt, or returns 0 if it is zero. A node that
// was unsynchronized then counts back on its monotonic clock.
func (l *Layer) getFirstSeenTime(request *Request) int64 {
	first := request.FirstSeenAt
	if first.IsSynchronized() || first == (clock.Instant{}) {
		return first.UnixMilli()
	}
	return l.now.Add(first.Monotonic - l.now.Monotonic).UnixMilli()
}

// checkRequestAge returns statusApplied if requestID, which is not in the log, has certainly not run.
func (l *Layer) checkRequestAge(p *pipeline, requestID string, firstSeenAt int64) status {
	now := l.now.UnixMilli()
	// If an earlier attempt has run, its entry expired no sooner than earliestExpiry.
	var earliestExpiry int64
	if createdAt, _ := clientapi.ParseRequestIDTime(requestID); createdAt != 0 {
		earliestExpiry = createdAt + l.config.getRepeatPeriod().Milliseconds()
		if earliestExpiry > l.addMilliseconds(l.config.RetryWindow) {
			return statusRequestIDAhead
		}
	} else if firstSeenAt != 0 {
		earliestExpiry = firstSeenAt + l.config.getRequestTimeMargin().Milliseconds()
	}
	// After an operator's step (T8), a floor in the future must not refuse new ids.
	if earliestExpiry != 0 && earliestExpiry <= now && earliestExpiry <= p.getRequestFloor() || p.latest.containsFormat2RequestID(requestID, now) {
		return statusRequestIDExpired
	}
	return statusApplied
}
