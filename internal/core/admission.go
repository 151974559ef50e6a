package core

import (
	"cmp"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/ownership"
)

// A request may spend this fraction of its timeout in the queue for replication.
// Requests through a handle may spend more, so that existing sessions come first.
const (
	queueDelayDivisor       = 4
	handleQueueDelayDivisor = 2
)

// errOverloaded is constant, so that a refusal allocates nothing.
var errOverloaded = fmt.Errorf("%w: the node is overloaded", ownership.ErrUnavailable)

// isOverloadedFor reports whether request would wait too long behind others.
// Refusing it now costs nothing and has a definite outcome. A timeout would waste
// its commit and leave the outcome unknown. See journal/overload.md.
func (c *Core) isOverloadedFor(request *ownership.Request) bool {
	delay := c.owner.client.EstimateQueueDelay()
	// These requests end work that others wait for.
	if delay == 0 || request.Action == ownership.Release || request.Turn == ownership.EndTurn {
		return false
	}
	divisor := time.Duration(queueDelayDivisor)
	if request.Token != 0 {
		divisor = handleQueueDelayDivisor
	}
	return delay > cmp.Or(request.Timeout, c.config.Ownership.RequestTimeout)/divisor
}
