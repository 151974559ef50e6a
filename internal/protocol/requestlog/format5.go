package requestlog

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file answers the calls that only a node of the previous release forwards (O22).

// Format5RepeatOnlyToken marks a call that its origin has refused for a plain queue number. It may only
// retrieve its first results. Otherwise its outcome is unknown, because the first attempt may still wait at the handle's node.
const Format5RepeatOnlyToken = clientapi.InvalidToken - 1

// checkFormat5RequestAge is CheckAge for an id without a time. It runs only if its origin says
// when it first received the id, and floor cannot cover an attempt up to 30 s before that.
func (c *Context) checkFormat5RequestAge(firstSeenAt, floor int64) lookup.Status {
	// Half of the margin is for clocks, and a request that has waited for less than the other half is never refused.
	earliestExpiry := firstSeenAt + (c.RetryWindow-c.GetRepeatPeriod()).Milliseconds()/2
	if firstSeenAt == 0 || earliestExpiry <= min(c.Now.UnixMilli(), floor) {
		return lookup.StatusRequestIDExpired
	}
	return lookup.StatusApplied
}

// getFormat5Floor returns the floor that dropping an entry with retention requires for ids without a time,
// whose 30 s start again after an outage. It is 0 in later formats.
func (c *Context) getFormat5Floor(retention requestRetention) int64 {
	if c.FormatVersion > 5 {
		return 0
	}
	return retention.requiredUntil
}
