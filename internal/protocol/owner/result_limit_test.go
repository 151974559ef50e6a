package owner

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

func TestStepAboveItsResultLimitAppliesNothing(t *testing.T) {
	const valueBytes = 100
	value, operations := strings.Repeat("x", valueBytes), []record.Operation{record.Get(), record.Set("new", 0)}
	for name, test := range map[string]struct {
		node      clustermap.Incarnation
		isAcquire bool
		requestID string
	}{
		"local": {node: nodeB}, "forwarded": {node: nodeC}, "acquire": {node: nodeC, isAcquire: true}, "request id": {node: nodeC, requestID: "id"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.acquire(nodeB)
			c.execute(nodeB, record.Set(value, 0))
			callWithLimit := func(maxResultBytes int) *testRequest {
				limited := Step{Operations: operations, RequestID: test.requestID, MaxResultBytes: maxResultBytes}
				if test.isAcquire {
					return c.callWithTicks(test.node, Request{Payload: &Acquire{Step: limited}})
				}
				return c.callWithTicks(test.node, Request{Payload: &Execute{Step: limited}})
			}

			err := callWithLimit(valueBytes - 1).Err
			require.ErrorIs(t, err, clientapi.ErrUnavailable)
			require.Equal(t, &ResultSizeError{valueBytes}, err)

			require.Equal(t, value, c.requireSuccess(callWithLimit(valueBytes)).GetResults()[0].Value)
			if test.requestID != "" {
				require.Equal(t, &ResultSizeError{valueBytes}, callWithLimit(valueBytes-1).Err)
			}
		})
	}
}
