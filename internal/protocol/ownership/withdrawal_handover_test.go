package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestUndeliveredTokensOfTwoNodesAreWithdrawnInEitherOrder(t *testing.T) {
	nodes := []clustermap.Incarnation{nodeB, nodeC}
	for firstIndex := range nodes {
		c := newEventCluster(t)
		var handles []*Handle
		for _, node := range nodes {
			handles = append(handles, c.requireSuccess(c.call(node, Request{Action: clientapi.Acquire, AwaitsDelivery: true})).Handle)
		}

		for _, index := range []int{firstIndex, 1 - firstIndex} {
			c.nodes[nodes[index]].WithdrawHandle(testKey, handles[index].Token())
			c.runUntilIdle()
		}

		c.requireLossAfter(gracePeriod)
	}
}

func TestWithdrawalThatRacesWithHandoverKeepsEventOfHolder(t *testing.T) {
	for name, queued := range map[string]detachment{"withdrawal": {IsUndelivered: true}, "detachment": {KeepsReplaced: true}} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			first, layer := c.acquireUndeliveredAtNodeB(), c.nodes[nodeB]
			// The handle ends, and the record leaves before the detach queue runs.
			layer.revokeHandle(layer.findEntry(testKey), clientapi.Released)
			second := c.requireSuccess(c.call(nodeC, Request{Action: clientapi.Acquire, AwaitsDelivery: true})).Handle
			queued.Token = first.Token()
			layer.process.queueDetachment(testKey, queued)
			c.runFor(time.Second)

			layer.WithdrawHandle(testKey, first.Token())
			c.runUntilIdle()
			c.nodes[nodeC].WithdrawHandle(testKey, second.Token())
			c.runFor(gracePeriod + time.Second)
			c.hint(nodeC)

			require.Len(t, c.takeDelivered(), 1)
		})
	}
}

// The end of a connection or of a client lease detaches its handles.
func TestUndeliveredTokenIsWithdrawnAfterItsHandleHasEnded(t *testing.T) {
	for name, endHandle := range map[string]func(*eventCluster, *Handle){
		"current": func(c *eventCluster, h *Handle) { c.nodes[nodeB].Detach(testKey, h.Token()) },
		"moved": func(c *eventCluster, h *Handle) {
			c.nodes[nodeB].Detach(testKey, h.Token())
			c.runUntilIdle()
			c.execute(nodeC, record.Increment(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newEventCluster(t)
			handle := c.acquireUndeliveredAtNodeB()
			endHandle(c, handle)
			c.runUntilIdle()

			c.nodes[nodeB].WithdrawHandle(testKey, handle.Token())

			c.requireLossAfter(gracePeriod)
		})
	}
}

func TestTokenThatIsDeliveredAfterItsDetachmentCanContinue(t *testing.T) {
	c := newEventCluster(t)
	handle := c.acquireUndeliveredAtNodeB()
	c.nodes[nodeB].Detach(testKey, handle.Token())
	c.runUntilIdle()
	handle.MarkDelivered()

	require.ErrorIs(t, c.call(nodeC, makeConditionalAcquire(c.handle)).Err, clientapi.ErrFenced)
	c.requireSuccess(c.call(nodeC, makeConditionalAcquire(handle)))
	c.runFor(gracePeriod + time.Second)
	require.Empty(t, c.takeDelivered())
}

func TestUndeliveredTokenIsWithdrawnBetweenIncarnations(t *testing.T) {
	c := newEventCluster(t)
	handle, process := c.acquireUndeliveredAtNodeB(), c.nodes[nodeB].process
	c.expel(nodeB)
	c.nodes[nodeB].Close()

	process.WithdrawHandle(testKey, handle.Token())
	c.rejoin(nodeB)

	c.requireLossAfter(gracePeriod)
}

func TestLongChainOfUndeliveredTokensKeepsEventOfHolder(t *testing.T) {
	c := newEventCluster(t)
	var handles []*Handle
	for range maxReplacedTokens + 1 {
		handles = append(handles, c.acquireUndeliveredAtNodeB())
	}
	for _, handle := range handles {
		c.nodes[nodeB].WithdrawHandle(testKey, handle.Token())
		c.runUntilIdle()
	}
	c.runFor(gracePeriod + time.Second)
	c.hint(nodeC)

	delivered := c.takeDelivered()
	knownissue.ExpectFailure(t, "K393", func(t knownissue.T) { require.Len(t, delivered, 1) })
}
