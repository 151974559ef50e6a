package owner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
)

func enableConfirmReads(config *Config) { config.ConfirmReads = true }

// O7: the clocks that may have stopped are the owner's, so the origin's setting cannot waive the confirmation.
func TestOwnerConfirmsReadOfNodeThatTrustsLeases(t *testing.T) {
	c := newTestCluster(t, enableConfirmReads)
	c.acquire(nodeA)
	c.nodes[nodeA].isQuorumBlocked = true

	read := c.submit(nodeB, Request{Payload: &Execute{Step: Step{Operations: []record.Operation{record.Get()}}}})
	c.runFor(time.Second)
	require.False(t, read.isDone)
	c.nodes[nodeA].isQuorumBlocked = false
	c.runFor(time.Second)
	c.requireSuccess(read)
}

// H4: after a pause that stopped its clocks, an expelled owner has a lease but no quorum.
func TestNewerTokenIsFencedOnlyAfterConfirmation(t *testing.T) {
	c := newTestCluster(t, enableConfirmReads)
	handle := c.acquire(homeNode)
	request := Request{Payload: &Acquire{Condition: clientapi.Condition{Token: c.clusterMap.Settings.MakeSequence(2, 1)}}}
	for _, isQuorumBlocked := range []bool{true, false, true} {
		c.nodes[homeNode].isQuorumBlocked = isQuorumBlocked
		acquire := c.submit(homeNode, request)
		c.runFor(DefaultConfig().RequestTimeout)

		if isQuorumBlocked {
			require.ErrorIs(t, acquire.Err, clientapi.ErrUnavailable)
		} else {
			require.ErrorIs(t, acquire.Err, clientapi.ErrFenced)
		}
		require.False(t, isLost(handle))
		request.AsAcquire().Condition.Token++
	}
}

// O7: a handle reaches its record without the lookup that refuses a read by key.
func TestLeaseServesNoLocalReadWithConfirmReads(t *testing.T) {
	for _, confirmsReads := range []bool{false, true} {
		c := newTestCluster(t, func(config *Config) { config.ConfirmReads = confirmsReads })
		handle := c.acquire(nodeA)

		_, isReadByHandle := handle.Read()
		_, isReadByToken := c.nodes[nodeA].ReadFenced(testKey, handle.Token())
		_, isReadByKey := c.nodes[nodeA].ReadLocal(testKey)

		require.Equal(t, []bool{!confirmsReads, !confirmsReads, !confirmsReads}, []bool{isReadByHandle, isReadByToken, isReadByKey})
	}
}
