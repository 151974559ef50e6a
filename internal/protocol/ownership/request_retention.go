package ownership

import "github.com/roamkv/roamkv/internal/model/clock"

// This file decides when a record forgets a request id (O20), and recognizes a repeat
// that arrives after that (O21).

// dropExpiredRequests trims the latest request log of p. It appends a refusal again for
// as long as its token is live (O15).
func (l *Layer) dropExpiredRequests(p *pipeline) {
	requests := p.entry.requests
	if requests.isEmpty() {
		return
	}
	keptBytes := requests.end - p.getBase().Log.End // the entries that have not committed
	if l.followsOutage(p.entry) && !l.staysAbove(forcedEvictionPercent) {
		keptBytes = max(keptBytes, l.getMaxRetainedLogBytes())
	}
	for {
		dropped, isDropped := requests.dropOldest(l.now.UnixMilli(), keptBytes)
		if !isDropped {
			return
		}
		if p.latest.mayAcceptToken(dropped.getRefusedToken()) {
			l.logRefusal(p, dropped)
		}
	}
}

// getMaxRetainedLogBytes leaves half of a log to the ids that have not expired.
func (l *Layer) getMaxRetainedLogBytes() uint64 { return uint64(l.config.MaxRequestLogBytes / 2) }

// followsOutage reports whether this node or the partition of e has been unavailable
// within Config.RetryWindow.
func (l *Layer) followsOutage(e *entry) bool {
	timeline, now := l.host.GetTimeline(), l.now.UnixMilli()
	availableSince := max(timeline.GetAvailableSince(e.partition), timeline.GetConnectedSince())
	return timeline.IsOutdated(now) || now < availableSince+l.config.RetryWindow.Milliseconds()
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

// getFirstSeenTime converts request.FirstSeenAt to cluster time in Unix milliseconds, or
// returns 0 if it is zero. A node that was unsynchronized then counts back on its monotonic clock.
func (l *Layer) getFirstSeenTime(request *Request) int64 {
	first := request.FirstSeenAt
	if first.IsSynchronized() || first == (clock.Instant{}) {
		return first.UnixMilli()
	}
	return l.now.Add(first.Monotonic - l.now.Monotonic).UnixMilli()
}

// mayHaveForgotten reports whether the record has dropped a request that ran at or after
// firstSeenAt. A quarter of Config.RetryWindow allows for the nodes' clocks, and for a
// first attempt through another node.
func (l *Layer) mayHaveForgotten(p *pipeline, firstSeenAt int64) bool {
	earliestExpiry := firstSeenAt + (l.config.RetryWindow * 3 / 4).Milliseconds()
	return firstSeenAt != 0 && earliestExpiry <= l.now.UnixMilli() && earliestExpiry <= p.getRequestFloor()
}
