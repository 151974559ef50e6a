package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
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
