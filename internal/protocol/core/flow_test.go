package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// probeSpacing frames to the only peer cause a probe.
const probeSpacing = 8192

// newProbingNode returns a ready node, which is its own only peer.
func newProbingNode(t *testing.T) (*testNode, flowControl) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	n.deliverFrames(t)
	return n, flowControl{n.Core, &n.owner.endpoint}
}

func TestPeerHasDrainedOnlyWhatPrecededAnAnsweredProbe(t *testing.T) {
	n, flow := newProbingNode(t)
	beforeProbe := n.Now().Monotonic
	n.now.Add(int64(time.Millisecond))

	require.False(t, flow.HasDrained(n.Self(), beforeProbe))
	require.False(t, flow.HasDrained(n.Self(), beforeProbe))
	require.Len(t, n.frames.items, 1, "one probe serves every question")
	n.deliverFrames(t)

	require.True(t, flow.HasDrained(n.Self(), beforeProbe))
	require.False(t, flow.HasDrained(n.Self(), n.Now().Monotonic))
}

func TestPeerIsCongestedUntilItAnswersARepeatedProbe(t *testing.T) {
	n, flow := newProbingNode(t)
	for range probeSpacing {
		flow.send(n.Self(), wire.BackgroundLane, &replication.StaleNumber{})
	}
	n.frames.takeAll()
	require.False(t, flow.IsCongested(n.Self()))

	n.now.Add(int64(n.config.Membership.Health.PingInterval))
	require.True(t, flow.IsCongested(n.Self()))

	n.deliverFrames(t)
	require.False(t, flow.IsCongested(n.Self()))
}

func TestProxiedWritesAreProbed(t *testing.T) {
	n, _ := newProbingNode(t)
	host := voterHost{n.host, flowControl{n.Core, &n.voter.endpoint}}
	for range probeSpacing {
		host.Send(n.Self(), wire.BackgroundLane, &replication.ProxiedWrite{})
	}
	n.now.Add(int64(n.config.Membership.Health.PingInterval))
	require.True(t, host.IsCongested(n.Self()))
}
