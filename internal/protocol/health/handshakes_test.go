package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// The oldest member connects to nobody by itself. It has heard from nodes 2 and 3, and its handshake with node 1 does not end.
func TestSlowHandshakeCausesNoFurtherHandshakes(t *testing.T) {
	for offset := range 5 {
		checkSlowHandshake(t, time.Duration(offset)*tickInterval)
	}
}

// The choice of relays depends on startDelay.
func checkSlowHandshake(t *testing.T, startDelay time.Duration) {
	n := newTestNetwork(t, 30)
	n.now += startDelay
	node, slowFlow := n.nodes[0], flow{0, 1, wire.DataLane}
	node.config.IsHandshaking = func(address string, _ wire.Lane) bool { return address == "1" }
	n.breakLinks(0, 1)
	isContacted := map[int]bool{2: true, 3: true}
	for _, peer := range node.directory.Load().observed {
		isContacted[int(peer.getMember().Incarnation)-1] = true
	}
	for _, other := range n.nodes[4:] {
		other.isPaused = !isContacted[other.index]
	}
	n.getDelay = func(sent packet) time.Duration {
		var envelope Envelope
		if header, body, _ := wire.SplitFrame(sent.frame); IsEnvelope(sent.frame) {
			require.NoError(t, header.Decode(body, &envelope))
		}
		require.True(t, sent.from != 0 || envelope.IsForwarded || isContacted[sent.to], "node 0 connects to node %d", sent.to)
		return 0
	}
	n.run(700*time.Millisecond, slowFlow)
	require.Equal(t, -1, n.getRelay(slowFlow), "most handshakes end sooner")
	n.run(2*time.Second, slowFlow)
	n.requireReplies(slowFlow)
}
