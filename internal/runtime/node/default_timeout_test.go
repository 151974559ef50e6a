package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

func TestDefaultTimeoutGrowsWithWaitingCallersInOverload(t *testing.T) {
	const configured = 5 * time.Second
	for name, test := range map[string]struct {
		// backlogSeconds times the permitted rate of timeouts is the number of callers.
		backlogSeconds int
		request        owner.Request
		// expected is 0 for the configured timeout.
		expected time.Duration
	}{
		"few callers":         {backlogSeconds: 5},
		"many callers":        {backlogSeconds: 12, expected: 12 * time.Second},
		"beyond the limit":    {backlogSeconds: 100, expected: maxTimeoutFactor * configured},
		"own timeout":         {backlogSeconds: 12, request: owner.Request{Timeout: time.Second}, expected: time.Second},
		"acquire":             {backlogSeconds: 12, request: owner.Request{Payload: new(owner.Acquire)}, expected: 12 * time.Second},
		"conditional acquire": {backlogSeconds: 12, request: owner.Request{Payload: &owner.Acquire{Condition: clientapi.Condition{Token: 1}}}},
	} {
		n, request := &Node{timeout: configured}, &test.request
		n.callers.noDeadlineCount.Store(int32(test.backlogSeconds*timeoutsPerProcessor*initialProcessorCount - 1))

		n.extendDefaultTimeout(request)

		require.Equal(t, test.expected, request.Timeout, name)
	}
}
