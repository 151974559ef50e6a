package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
)

// unresolvedRequests knows when the process first received each plain request id that has
// only failed retryably. A record can then tell that it may have forgotten the id (O21).
type unresolvedRequests struct {
	// recent has the ids that have failed since rotatedAt, and older the others.
	recent, older map[uint64]clock.Instant
	rotatedAt     time.Duration
	// lastRunAt is the latest reading of the clock. Until the monotonic time backdatedUntil,
	// a new id may have waited in a socket since the pause that began at pausedAt.
	lastRunAt, pausedAt clock.Instant
	backdatedUntil      time.Duration
}

// TrackRequestID checks the id of request. For a plain id, it sets FirstSeenAt and observes
// the completion.
func (p *Process) TrackRequestID(request *Request, now clock.Instant, config *Config) error {
	if createdAt, err := clientapi.ParseRequestIDTime(request.RequestID); createdAt != 0 || err != nil {
		return err
	}
	p.AgeRequestIDs(now, config)
	u := &p.unresolved
	if now.Monotonic < u.backdatedUntil {
		now = u.pausedAt
	}
	id, done := xxh3.HashStringSeed(request.RequestID, xxh3.HashString(request.Key)), request.Done
	request.FirstSeenAt = cmp.Or(u.recent[id], u.older[id], now)
	request.Done = func(*Request) {
		delete(u.recent, id)
		delete(u.older, id)
		isRetryable := errors.Is(request.Err, clientapi.ErrUnavailable) || errors.Is(request.Err, clientapi.ErrOutcomeUnknown)
		if isRetryable && !u.addFailure(id, request.FirstSeenAt, config.MaxUnresolvedRequests) {
			// The cause is not wrapped, because its class invites a retry.
			request.Err = fmt.Errorf("%w: the node tracks %d failed plain request ids, which is the limit, so a retry could apply twice: %s",
				clientapi.ErrRequestIDExpired, config.MaxUnresolvedRequests, request.Err.Error())
		}
		request.Done = done
		done(request)
	}
	return nil
}

// AgeRequestIDs runs at each tick. It detects pauses, and makes room by forgetting the ids
// that nobody has repeated for Config.RetryWindow.
func (p *Process) AgeRequestIDs(now clock.Instant, config *Config) {
	u, margin := &p.unresolved, config.getRequestTimeMargin()
	if u.lastRunAt != (clock.Instant{}) && !now.Before(u.lastRunAt.Add(margin)) {
		if u.lastRunAt.Monotonic >= u.backdatedUntil {
			u.pausedAt = u.lastRunAt
		}
		u.backdatedUntil, u.rotatedAt = now.Monotonic+margin, now.Monotonic
	}
	u.lastRunAt = now
	if u.countIDs() >= config.MaxUnresolvedRequests/2 && now.Monotonic >= u.rotatedAt+config.RetryWindow {
		u.recent, u.older, u.rotatedAt = nil, u.recent, now.Monotonic
	}
}

// GetRequestIDUsage returns how many failed plain request ids the process tracks, and their limit.
func (p *Process) GetRequestIDUsage(config *Config) clientapi.Usage {
	return clientapi.NewUsage(p.unresolved.countIDs(), config.MaxUnresolvedRequests)
}

func (u *unresolvedRequests) countIDs() int { return len(u.recent) + len(u.older) }

func (u *unresolvedRequests) addFailure(id uint64, firstSeenAt clock.Instant, maxCount int) (hasRoom bool) {
	if u.countIDs() >= maxCount {
		return false
	}
	if u.recent == nil {
		u.recent = map[uint64]clock.Instant{}
	}
	u.recent[id] = firstSeenAt
	return true
}
