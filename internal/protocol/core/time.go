package core

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/protocol/clustertime"
)

// clusterTimeHost adds cluster time to the readings of a Host.
type clusterTimeHost struct {
	Host
	// reference is membership's latest time reference. It is never nil.
	reference atomic.Pointer[clock.Instant]
	// grantDeadline is membership's latest result of GetGrantDeadline.
	grantDeadline atomic.Int64
}

func newClusterTimeHost(host Host) *clusterTimeHost {
	h := &clusterTimeHost{Host: host}
	h.reference.Store(new(clock.Instant))
	return h
}

// Now takes no lock.
func (h *clusterTimeHost) Now() clock.Instant {
	return h.Host.Now().WithClusterTime(*h.reference.Load())
}

// publishTimeReference runs under the control mutex, after membership has run.
func (c *Core) publishTimeReference() {
	c.host.grantDeadline.Store(int64(c.control.layer.GetGrantDeadline()))
	if reference := c.control.layer.GetTimeReference(); reference != *c.host.reference.Load() {
		c.host.reference.Store(new(reference))
	}
}

// HasRecentGrant is HasLease, except that a long lease does not hide unanswered renewals (N9).
func (c *Core) HasRecentGrant() bool {
	now := c.host.Now()
	return c.hasLease(c.Self(), now) && now.Monotonic < time.Duration(c.host.grantDeadline.Load())
}

// Now reads the node's clocks and cluster time, without a lock or an allocation.
func (c *Core) Now() clock.Instant { return c.host.Now() }

// GetTimeStatus compares the members' wall clocks with cluster time.
func (c *Core) GetTimeStatus() clustertime.Status {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	return c.control.layer.GetTimeStatus()
}

// RequestTimeStep is membership.Layer.RequestTimeStep.
func (c *Core) RequestTimeStep(offset time.Duration) {
	c.control.mutex.Lock()
	defer c.control.mutex.Unlock()
	c.control.layer.RequestTimeStep(offset)
}

func (h *ownershipHost) GetTimeline() *presence.Timeline { return h.core.control.layer.GetTimeline() }
