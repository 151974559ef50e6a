package owner

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// oversizedRequests exceed lowLimits, and fit highLimits.
var (
	highLimits        = clustermap.Parameters{MaxKeyBytes: 2 << 10, MaxRecordBytes: 1 << 20}
	lowLimits         = clustermap.Parameters{MaxKeyBytes: 1 << 10, MaxRecordBytes: 64 << 10}
	oversizedRequests = map[string]Request{
		"request": {
			Payload: &Execute{Step: Step{RequestID: "id", Operations: []record.Operation{record.Append(strings.Repeat("x", 200_000)), record.Delete()}}},
		},
		"key": {
			Key:     strings.Repeat("k", 1500),
			Payload: &Execute{Step: Step{RequestID: "id", Operations: []record.Operation{record.Increment(1)}}},
		},
	}
)

// A node has the lower key limit if its map precedes the change.
func TestRepeatReturnsFirstResultsUnderLowerLimits(t *testing.T) {
	for name, request := range oversizedRequests {
		c := newTestCluster(t)
		c.clusterMap.Settings.Configured = highLimits
		first := c.requireSuccess(c.call(nodeA, request))
		require.True(t, first.GetResults()[0].Applied, name)

		c.clusterMap.Settings.Configured = lowLimits

		for _, node := range []clustermap.Incarnation{nodeA, nodeB} {
			require.Equal(t, first.GetResults(), c.requireSuccess(c.call(node, request)).GetResults(), name)
		}
	}
}

func TestRefusalForSizeIsFinalForItsRequestID(t *testing.T) {
	for name, request := range oversizedRequests {
		c := newTestCluster(t)
		for _, limits := range []clustermap.Parameters{lowLimits, highLimits} {
			c.clusterMap.Settings.Configured = limits
			err := c.requireSuccess(c.call(nodeA, request)).GetResults()[0].Err()
			require.ErrorIs(t, err, record.ErrTooLarge)
			require.ErrorContains(t, err, "the "+name+" has")
		}
	}
}

func TestOriginChecksKeyOfRequestWithIDInFormat5(t *testing.T) {
	c := newTestCluster(t)
	c.useFormat5()
	require.ErrorIs(t, c.call(nodeA, oversizedRequests["key"]).Err, clientapi.ErrTooLarge)
}

func TestExpiredRequestIDMakesSpaceForLargeResult(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.MaxRequestLogBytes = 4000 })
	c.acquire(nodeA)
	c.execute(nodeA, record.Set(strings.Repeat("x", 3700), 0))
	part := makeRequestWithID("part", record.GetRange(0, 1000))
	c.requireSuccess(c.call(nodeA, part))
	c.runFor(DefaultConfig().RetryWindow - time.Second)
	whole := makeRequestWithID("whole", record.Get())
	require.ErrorIs(t, c.call(nodeA, whole).Err, clientapi.ErrUnavailable)
	c.runFor(time.Second)

	c.requireSuccess(c.call(nodeA, whole))

	require.ErrorIs(t, c.call(nodeA, part).Err, clientapi.ErrRequestIDExpired)
}
