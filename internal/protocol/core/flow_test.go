package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// markerSpacing frames to the only peer cause a marker.
const markerSpacing = 8192

// newProbingNode returns a ready node, which is its own only peer.
func newProbingNode(t *testing.T) (*testNode, flowControl) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	n.deliverFrames(t)
	return n, flowControl{n.Core, &n.shards[0].endpoint}
}

func TestPeerHasConsumedOnlyWhatPrecededAnAnsweredMarker(t *testing.T) {
	n, flow := newProbingNode(t)
	beforeMarker := n.Now().Monotonic
	n.now.Add(int64(time.Millisecond))

	require.False(t, flow.HasConsumed(n.Self(), beforeMarker))
	require.False(t, flow.HasConsumed(n.Self(), beforeMarker))
	require.Len(t, n.frames.items, 1, "one marker serves every question")
	n.deliverFrames(t)

	require.True(t, flow.HasConsumed(n.Self(), beforeMarker))
	require.False(t, flow.HasConsumed(n.Self(), n.Now().Monotonic))
}

func TestPeerIsCongestedUntilItAnswersARepeatedMarker(t *testing.T) {
	n, flow := newProbingNode(t)
	for range markerSpacing {
		flow.send(n.Self(), wire.DataLane, &replication.StaleNumber{})
	}
	n.frames.takeAll()
	require.False(t, flow.IsCongested(n.Self()))

	n.now.Add(int64(n.config.Membership.Health.PingInterval))
	require.True(t, flow.IsCongested(n.Self()))

	n.deliverFrames(t)
	require.False(t, flow.IsCongested(n.Self()))
}

func TestUnansweredMarkerBacksOff(t *testing.T) {
	n, flow := newProbingNode(t)
	startedAt := n.Now().Monotonic
	var sentMilliseconds []int64
	for range 400 {
		if flow.HasConsumed(n.Self(), startedAt); len(n.frames.takeAll()) > 0 {
			sentMilliseconds = append(sentMilliseconds, (n.Now().Monotonic - startedAt).Milliseconds())
		}
		n.now.Add(int64(5 * time.Millisecond))
	}
	require.Equal(t, []int64{0, 125, 250, 500, 875, 1375, 1875}, sentMilliseconds)
}
