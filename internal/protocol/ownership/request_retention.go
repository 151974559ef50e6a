package ownership

import (
	"cmp"
	"math"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// This file decides when a record forgets a request id (O20), and refuses a repeat that
// arrives after that (O22). All times are cluster times in Unix milliseconds.

// dropExpiredRequests trims the latest request log of p.
func (l *Layer) dropExpiredRequests(p *pipeline) { l.trimRequestLog(p, math.MaxUint64) }

// trimRequestLog also drops the expired entries that would stay, while the log exceeds maxKeptBytes.
func (l *Layer) trimRequestLog(p *pipeline, maxKeptBytes uint64) {
	requests := p.entry.requests
	if requests.isEmpty() {
		return
	}
	now, uncommittedBytes := l.now.UnixMilli(), requests.end-p.getBase().Log.End
	requests.ownedSince = cmp.Or(requests.ownedSince, now)
	for !requests.isEmpty() {
		oldest, _ := cutLoggedRequest(requests.data)
		retention := l.getRequestRetention(p.entry, oldest.expiresAt)
		expiredBy := now
		if l.precedesStepBack(oldest.expiresAt) {
			// Dropping it makes the floor refuse new ids (O22), so it stays while there is room, unless that does so already.
			retention.requiredUntil, expiredBy = l.getOutageExpiry(p.entry), oldest.expiresAt
			if l.precedesStepBack(p.getRequestFloor()) {
				retention.preferredUntil = l.getRetentionEnd(retention.requiredUntil)
			}
		}
		keptBytes := uncommittedBytes
		if now < retention.preferredUntil {
			keptBytes = max(keptBytes, min(maxKeptBytes, l.getSpareLogBytes()))
		}
		if now < retention.requiredUntil || !requests.dropOldest(expiredBy, keptBytes) {
			return
		}
		requests.droppedExpiry = max(requests.droppedExpiry, oldest.expiresAt, l.getFormat5Floor(retention))
	}
}

// precedesStepBack reports whether expiresAt is so far ahead that cluster time has since been
// stepped back (T8). That step was an outage, from which the entry's retention counts.
func (l *Layer) precedesStepBack(expiresAt int64) bool {
	return l.now.IsSynchronized() && expiresAt > l.addMilliseconds(2*l.config.RetryWindow)
}

// hasLoggedRequest reports whether applyOnce would find requestID.
func (l *Layer) hasLoggedRequest(p *pipeline, requestID string) (isLogged bool) {
	if requestID != "" {
		l.dropExpiredRequests(p)
		_, _, isLogged = p.entry.requests.findRequest(computeIDDigest(requestID))
	}
	return isLogged
}

// requestRetention says for how long a record keeps a request id.
type requestRetention struct {
	// requiredUntil is the id's expiry, before which no lack of room drops it.
	requiredUntil int64
	// preferredUntil applies while the log is within getSpareLogBytes.
	preferredUntil int64
}

// getRequestRetention is for an entry of the log of e with storedExpiry. It is zero if that is 0.
func (l *Layer) getRequestRetention(e *entry, storedExpiry int64) requestRetention {
	if storedExpiry == 0 {
		return requestRetention{}
	}
	expiresAt := max(storedExpiry, l.getOutageExpiry(e))
	retention := requestRetention{requiredUntil: expiresAt, preferredUntil: l.getRetentionEnd(expiresAt)}
	if e.requests != nil && l.host.GetTimeline().FollowsLastGap(e.requests.ownedSince) {
		// The absence of this node kept no repeat from a record that it did not own.
		retention.requiredUntil = max(storedExpiry, l.getPartitionOutageExpiry(e))
	}
	return retention
}

// getSpareLogBytes returns the length up to which a log keeps expired entries.
func (l *Layer) getSpareLogBytes() uint64 {
	if l.staysAbove(forcedEvictionPercent) {
		return 0
	}
	return l.getMaxRetainedLogBytes()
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
	connectedSince := min(l.host.GetTimeline().GetConnectedSince(), l.now.UnixMilli())
	return max(l.getPartitionOutageExpiry(e), connectedSince+l.config.RetryWindow.Milliseconds())
}

// getPartitionOutageExpiry is getOutageExpiry without the outages of only this node that have ended.
func (l *Layer) getPartitionOutageExpiry(e *entry) int64 {
	timeline, now := l.host.GetTimeline(), l.now.UnixMilli()
	availableSince := now
	if !timeline.IsOutdated(now) {
		availableSince = timeline.GetAvailableSince(e.partition)
		if timeline.HasBlockedLog() && e.requests != nil && e.requests.ownedSince != 0 {
			// A blocked log delays only grants (L10), so repeats have reached the record since it got this owner.
			availableSince = max(timeline.GetAcquirableSince(e.partition), e.requests.ownedSince)
		}
	}
	return min(availableSince, now) + l.config.RetryWindow.Milliseconds()
}

// storeRequestFloor adds the requests that were dropped to the write that omits them.
func (l *Layer) storeRequestFloor(p *pipeline) {
	if requests := p.entry.requests; requests != nil && requests.droppedExpiry != 0 {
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

// checkRequestAge returns statusApplied if requestID, which is not in the log, has certainly not run.
// It trusts a floor even if that is in the future, because cluster time may have gone back (O22).
func (l *Layer) checkRequestAge(p *pipeline, requestID string, s *step) status {
	now, floor := l.now.UnixMilli(), p.getRequestFloor()
	if p.latest.containsFormat2RequestID(requestID, now) || s.token == format5RepeatOnlyToken {
		return statusRequestIDExpired
	}
	createdAt, err := clientapi.ParseRequestIDTime(requestID)
	if err != nil {
		return l.checkFormat5RequestAge(s.firstSeenAt, floor)
	}
	const maxConfigNumber = 1 << 32
	if 0 < floor && floor < maxConfigNumber {
		// Format 3 stored a configuration number in place of the floor, so any entry that has expired may be lost.
		floor = now
	}
	switch earliestExpiry := createdAt + l.config.getRepeatPeriod().Milliseconds(); {
	case earliestExpiry <= floor:
		return statusRequestIDExpired
	case earliestExpiry > l.addMilliseconds(l.config.RetryWindow):
		return statusRequestIDAhead
	}
	return statusApplied
}
