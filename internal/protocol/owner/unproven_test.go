package owner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

func makeUndeliveredAcquire(reportsLoss bool) Request {
	return Request{Payload: &Acquire{AwaitsDelivery: true, Options: clientapi.TokenOptions{ReportsLoss: reportsLoss}}}
}

// Three tokens replace each other while their replies are unsent. The last is discarded, and each other one may be delivered.
func TestEventNamesLastDeliveredTokenForEveryOrderOfProofs(t *testing.T) {
	const shortGracePeriod = 500 * time.Millisecond
	nodes := []clustermap.Incarnation{nodeB, nodeC, nodeA}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, delay := range []time.Duration{0, 2 * shortGracePeriod} {
			for bits := range 1 << 5 {
				reportsLoss, isSent := []bool{bits&1 != 0, bits&2 != 0, bits&4 != 0}, []bool{bits&8 != 0, bits&16 != 0, false}
				t.Run(fmt.Sprint(order, delay, reportsLoss, isSent), func(t *testing.T) {
					c := newEventCluster(t)
					c.acquireWithOptions(clientapi.TokenOptions{ReportsLoss: true, GracePeriod: shortGracePeriod})
					var handles []*Handle
					expected := []uint64{c.handle.Token()}
					for index, id := range nodes {
						request := makeUndeliveredAcquire(reportsLoss[index])
						request.AsAcquire().Options.GracePeriod = shortGracePeriod
						handles = append(handles, c.requireSuccess(c.call(id, request)).GetHandle())
						if isSent[index] && reportsLoss[index] {
							expected = []uint64{handles[index].Token()}
						} else if isSent[index] {
							expected = nil
						}
					}

					for _, index := range order {
						if c.runWithHints(delay); isSent[index] {
							handles[index].MarkDelivered()
						} else {
							c.nodes[nodes[index]].DiscardHandle(testKey, handles[index].Token())
						}
						c.runUntilIdle()
					}
					c.runWithHints(3 * time.Second)

					require.ElementsMatch(t, expected, c.takeDelivered())
					require.Equal(t, clientapi.Expired, c.getStoredToken().EndReason)
					for _, id := range nodes {
						require.Zero(t, c.nodes[id].process.countDetachments())
						require.Empty(t, c.nodes[id].process.unverified.unsent.all)
					}
				})
			}
		}
	}
}

// The holder has asked for an expiry event, and the two tokens that follow it have not. The last is discarded first.
func TestLateProofDropsExpiryRequestOnlyAfterDelivery(t *testing.T) {
	const lifetime = 2 * time.Second
	for _, isSent := range []bool{false, true} {
		c := newEventCluster(t)
		c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("value", lifetime.Milliseconds()))
		second := c.requireSuccess(c.call(nodeB, makeUndeliveredAcquire(false))).GetHandle()
		third := c.requireSuccess(c.call(nodeC, makeUndeliveredAcquire(false))).GetHandle()
		c.nodes[nodeC].DiscardHandle(testKey, third.Token())
		c.runWithHints(lifetime / 4)

		var expected []uint64
		if isSent {
			second.MarkDelivered()
		} else {
			c.nodes[nodeB].DiscardHandle(testKey, second.Token())
			expected = []uint64{c.handle.Token()}
		}
		c.runWithHints(lifetime + time.Second)

		require.Equal(t, expected, c.takeDelivered(), "isSent is %v", isSent)
	}
}

// The holder has asked for an expiry event. Of the three tokens that follow it, the first is delivered, and one of the others has asked too.
func TestDiscardedTokenKeepsItsExpiryRequestForEveryOrderOfProofs(t *testing.T) {
	const lifetime = 2 * time.Second
	nodes := []clustermap.Incarnation{nodeB, nodeC, nodeA}
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, requesterIndex := range []int{1, 2} {
			t.Run(fmt.Sprint(order, requesterIndex), func(t *testing.T) {
				c := newEventCluster(t)
				c.acquireWithOptions(clientapi.TokenOptions{ReportsExpiry: true}, record.Set("value", lifetime.Milliseconds()))
				var handles []*Handle
				for index, id := range nodes {
					request := makeUndeliveredAcquire(false)
					request.AsAcquire().Options.ReportsExpiry = index == requesterIndex
					handles = append(handles, c.requireSuccess(c.call(id, request)).GetHandle())
				}

				for _, index := range order {
					if index == 0 {
						handles[index].MarkDelivered()
					} else {
						c.nodes[nodes[index]].DiscardHandle(testKey, handles[index].Token())
					}
					c.runWithHints(lifetime / 8)
				}
				c.runWithHints(lifetime + time.Second)

				require.Equal(t, []uint64{handles[requesterIndex].Token()}, c.takeDelivered())
			})
		}
	}
}

func TestDeliveredTokenIsProvenAfterLoad(t *testing.T) {
	c := newEventCluster(t)
	c.expel(nodeA)
	second := c.requireSuccess(c.callWithTicks(nodeB, makeUndeliveredAcquire(true))).GetHandle()
	c.rejoin(nodeA)

	c.nodes[nodeB].DiscardHandle(testKey, second.Token())

	c.requireLossAfter(gracePeriod)
}

func TestHandoverProvesDeliveryWithoutCall(t *testing.T) {
	c := newEventCluster(t)
	lookupCount := c.nodes[nodeA].stats.Lookups

	c.requireSuccess(c.call(nodeB, makeUndeliveredAcquire(true)))
	c.runFor(time.Second)

	require.Equal(t, c.handle.Token(), c.getStoredToken().DeliveredToken)
	require.Equal(t, lookupCount, c.nodes[nodeA].stats.Lookups)
}

func TestReplyThatDelaysEventIsAborted(t *testing.T) {
	c := newEventCluster(t)
	var aborted []*Handle
	request := makeUndeliveredAcquire(true)
	request.AsAcquire().AbortReply = func(h *Handle) { aborted = append(aborted, h) }
	unsent := c.requireSuccess(c.call(nodeB, request)).GetHandle()
	c.nodes[nodeB].Detach(testKey, unsent.Token())

	c.runWithHints(maxReplyDelay - time.Second)
	require.Empty(t, aborted)
	c.runWithHints(gracePeriod)
	require.Equal(t, []*Handle{unsent}, aborted)
	require.Empty(t, c.takeDelivered())

	c.nodes[nodeB].DiscardHandle(testKey, unsent.Token())
	c.runWithHints(2 * time.Second)
	require.Equal(t, []uint64{c.handle.Token()}, c.takeDelivered())
}
