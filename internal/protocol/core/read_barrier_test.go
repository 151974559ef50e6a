package core

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEchoesShareOneVisitOfBusyShard(t *testing.T) {
	n := newTestNode(t)
	n.runUntil(t, func() bool { return n.HasLease() })
	n.handleQueues()
	plane := n.shards[0]
	n.isBusy.Store(true)
	for range 2 {
		plane.confirmations.isAwaiting.Store(true)
		for range 100 {
			n.visitConfirmingShards(finishVisit)
			n.visitConfirmingShards(renewVisit)
		}
		require.EqualValues(t, deliveryOverheadBytes, plane.queue.pendingBytes.Load())
		n.handleQueues()
		require.False(t, plane.confirmations.isAwaiting.Load(), "the visit has run")
	}
}
