package ownership

import (
	"cmp"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
)

// maxUnresolvedRequests is how many failed request ids a process remembers at least.
// It covers one write of each device of a large server, in under 20 MB.
const maxUnresolvedRequests = 1 << 16

// unresolvedRequests remembers when the process first received each request id that has
// only failed retryably. A record can then tell that it may have forgotten the id (O21).
type unresolvedRequests struct {
	// recent has the latest failures. When it is full, it replaces older.
	recent, older map[xxh3.Uint128]clock.Instant
}

// TrackRequestID sets FirstSeenAt of a request that has an id, and observes its completion.
func (p *Process) TrackRequestID(request *Request, now clock.Instant) {
	u := &p.unresolved
	id, done := xxh3.HashString128Seed(request.RequestID, xxh3.HashString(request.Key)), request.Done
	request.FirstSeenAt = cmp.Or(u.recent[id], u.older[id], now)
	request.Done = func(*Request) {
		if errors.Is(request.Err, clientapi.ErrUnavailable) || errors.Is(request.Err, clientapi.ErrOutcomeUnknown) {
			u.addFailure(id, request.FirstSeenAt)
		} else {
			delete(u.recent, id)
			delete(u.older, id)
		}
		request.Done = done
		done(request)
	}
}

func (u *unresolvedRequests) addFailure(id xxh3.Uint128, firstSeenAt clock.Instant) {
	if u.recent == nil || len(u.recent) >= maxUnresolvedRequests {
		u.recent, u.older = map[xxh3.Uint128]clock.Instant{}, u.recent
	}
	u.recent[id] = firstSeenAt
}
