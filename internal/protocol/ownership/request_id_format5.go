package ownership

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file answers the calls that only a node of the previous release forwards (O22).

// format5RepeatOnlyToken marks a call that its origin has refused for a plain queue number. It may only
// retrieve its first results. Otherwise its outcome is unknown, because the first attempt may still wait at the handle's node.
const format5RepeatOnlyToken = clientapi.InvalidToken - 1

// checkFormat5RequestAge is checkRequestAge for an id without a time. It runs only if its origin says
// when it first received the id, and floor cannot cover an attempt up to 30 s before that.
func (l *Layer) checkFormat5RequestAge(firstSeenAt, floor int64) status {
	// Half of the margin is for clocks, and a request that has waited for less than the other half is never refused.
	earliestExpiry := firstSeenAt + (l.config.RetryWindow-l.config.getRepeatPeriod()).Milliseconds()/2
	if firstSeenAt == 0 || earliestExpiry <= min(l.now.UnixMilli(), floor) {
		return statusRequestIDExpired
	}
	return statusApplied
}

// getFormat5Floor returns the floor that dropping an entry with retention requires for ids without a time,
// whose 30 s start again after an outage. It is 0 in later formats.
func (l *Layer) getFormat5Floor(retention requestRetention) int64 {
	if l.clusterMap.GetFormatVersion() > 5 {
		return 0
	}
	return retention.requiredUntil
}

// ownersCheckKeySize reports whether every owner applies the key limit to a request with an id (O14).
func ownersCheckKeySize(clusterMap *clustermap.Map) bool { return clusterMap.GetFormatVersion() > 5 }
