package transport

import (
	"context"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// dialWindow limits the dials in progress, and admits them in order of arrival.
// A node that meets 1,000 peers at once would otherwise interleave all of the
// handshakes, and most would time out just before they finish. See
// journal/measurements/scaling.md.
type dialWindow chan struct{}

// dialSlot is one dial's share of the window. It expires, so that dead or
// paused peers do not hold back the others. The zero value holds nothing.
type dialSlot struct {
	expiry  *time.Timer
	release func()
}

// acquireSlot waits for a slot that expires after timeout. The control lane has
// few peers and carries leases, so it needs none.
func (w dialWindow) acquireSlot(ctx context.Context, lane wire.Lane, timeout time.Duration) dialSlot {
	if lane == wire.ControlLane {
		return dialSlot{}
	}
	select {
	case w <- struct{}{}:
		release := sync.OnceFunc(func() { <-w })
		return dialSlot{expiry: time.AfterFunc(timeout, release), release: release}
	case <-ctx.Done():
		return dialSlot{}
	}
}

// extend moves the expiry of a slot that is still held to timeout from now.
func (s dialSlot) extend(timeout time.Duration) {
	if s.expiry != nil {
		s.expiry.Reset(timeout)
	}
}

func (s dialSlot) close() {
	if s.expiry != nil {
		s.expiry.Stop()
		s.release()
	}
}
