package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

func TestDefaultTimeoutGrowsWithWaitingCallersInOverload(t *testing.T) {
	const configured = 5 * time.Second
	clock := newSystemClock()
	for name, test := range map[string]struct {
		// backlogSeconds times the permitted rate of timeouts is the number of callers.
		backlogSeconds int
		hasDeadline    bool
		request        owner.Request
		// expected is 0 for the configured timeout.
		expected time.Duration
	}{
		"few callers":         {backlogSeconds: 5},
		"many callers":        {backlogSeconds: 12, expected: 12 * time.Second},
		"beyond the limit":    {backlogSeconds: 100, expected: maxTimeoutFactor * configured},
		"deadline":            {backlogSeconds: 12, hasDeadline: true, expected: time.Hour},
		"own timeout":         {backlogSeconds: 12, request: owner.Request{Timeout: time.Second}, expected: time.Second},
		"acquire":             {backlogSeconds: 12, request: owner.Request{Payload: new(owner.Acquire)}, expected: 12 * time.Second},
		"conditional acquire": {backlogSeconds: 12, request: owner.Request{Payload: &owner.Acquire{Condition: clientapi.Condition{Token: 1}}}},
	} {
		t.Run(name, func(t *testing.T) {
			n := &Node{timeout: configured, clock: clock, failures: newExhaustedPacer(false)}
			otherCount := int32(test.backlogSeconds*timeoutsPerProcessor*initialProcessorCount - 1)
			n.callers.noDeadlineCount.Store(otherCount)
			ctx, request := t.Context(), &test.request
			if test.hasDeadline {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, test.expected)
				defer cancel()
			}
			if request.Payload == nil {
				request.Payload = new(owner.Execute)
			}

			waiter := n.beginCall(ctx, request, true)

			if test.hasDeadline {
				require.InDelta(t, test.expected, request.Timeout, float64(time.Minute))
			} else {
				require.Equal(t, test.expected, request.Timeout)
			}
			n.endCall(request, waiter)
			require.Equal(t, otherCount, n.callers.noDeadlineCount.Load())
		})
	}
}
