package core

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// submitIncrements submits one for each of keyCount keys of the first shard, and returns whether all are done.
func (n *testNode) submitIncrements(keyCount int) (isDone func() bool) {
	var flags []*atomic.Bool
	for number := 0; len(flags) < keyCount; number++ {
		if request := newIncrement(); n.findShardOfKey(fmt.Sprint("key", number)).index == 0 {
			request.Key = fmt.Sprint("key", number)
			flags = append(flags, n.submit(request))
		}
	}
	return func() bool { return !slices.ContainsFunc(flags, func(flag *atomic.Bool) bool { return !flag.Load() }) }
}

// receiveFrames passes the node its own frames once, and runs no shard.
func (n *testNode) receiveFrames(t *testing.T) {
	for _, frame := range n.frames.takeAll() {
		require.NoError(t, n.Receive(testAddress, frame))
	}
}

// B23: an acknowledgement of a busy shard does not start the next write in front of a peer's request.
func TestBusyShardAnswersPeerBeforeItStartsWaitingWrites(t *testing.T) {
	const keyCount = 2000
	n, header := newBusyNode(t)
	n.config.MinBusyItems = 0
	n.runUntil(t, n.submitIncrements(keyCount))
	isDone := n.submitIncrements(keyCount)
	n.receiveFrames(t)
	n.syncStore()
	n.receiveFrames(t)
	header.Epoch = n.Map().Epoch
	locate := &lookup.Request{Key: findKeyOfShard(0), Purpose: lookup.PurposeLocate, ID: 1 << 40, Term: n.Map().Partitions[0].HomeTerm}
	require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, locate)))

	n.handleQueues()

	findFrame := func(kind wire.Kind) int {
		return slices.IndexFunc(n.frames.items, func(frame []byte) bool { return wire.Kind(frame[0]) == kind })
	}
	require.Zero(t, findFrame(new(lookup.Answer).Kind()))
	require.Positive(t, findFrame(replication.KindWriteRequest))
	n.runUntil(t, isDone)
}

// A thread that the hypervisor has stopped may hold the barrier's mutex.
func TestShardDoesNotWaitForReadBarrier(t *testing.T) {
	n, _ := newBusyNode(t)
	n.runUntil(t, n.submitIncrements(1))
	key := findKeyOfShard(0)
	require.NotNil(t, n.JoinReadRound(n.FindReference(key, 0), n.TakeReadTicket(), false))
	read := &owner.Request{Key: key, ConfirmRead: true, Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Get()}}}}

	n.barrier.mutex.Lock()
	isDone := n.submit(read)
	n.SendReadRequests(readbarrier.RequestSpacing)
	n.barrier.mutex.Unlock()

	n.runUntil(t, func() bool {
		n.SendReadRequests(readbarrier.RequestSpacing)
		return isDone.Load()
	})
	require.NoError(t, read.Err)
}
