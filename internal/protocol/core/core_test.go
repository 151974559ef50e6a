package core

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

// Clusters of several cores are tested in package simulator.

const (
	testAddress        = "node:1"
	testShardCount     = 2
	testPartitionCount = 2
)

// testNode is the host and the membership log of a one-node cluster.
type testNode struct {
	*Core
	store     *lockedStore
	syncMutex sync.Mutex
	now       atomic.Int64
	frames    mailbox[[]byte]
	entries   [][]byte
	logWrite  atomic.Pointer[membership.LogWrite]
}

func (n *testNode) Now() clock.Instant {
	now := time.Duration(n.now.Load())
	return clock.Instant{Monotonic: now, Wall: time.Hour + now}
}

func (n *testNode) Send(_ string, _ wire.Lane, frame []byte) { n.frames.put(slices.Clone(frame)) }

func (n *testNode) StartLogWrite(write membership.LogWrite) { n.logWrite.Store(&write) }

func (n *testNode) Append(entries ...[]byte) error {
	n.entries = append(n.entries, entries...)
	return nil
}

func (n *testNode) Replace(entries ...[]byte) error {
	n.entries = entries
	return nil
}

func newTestNode(t testing.TB) *testNode {
	config := DefaultConfig()
	config.ShardCount = testShardCount
	identity := &config.Membership
	identity.Name, identity.Zone, identity.Address, identity.ClusterID = "node", "zone", testAddress, "test"
	identity.Random = rand.New(rand.NewPCG(1, 2))
	n := &testNode{store: &lockedStore{Store: replicationtest.NewStore()}}
	n.frames.limit = 1 << 20
	settings := clustermap.Settings{ClusterID: "test", PartitionCount: testPartitionCount, InitialNodeCount: 1, FirstHomeTerm: 1}
	require.NoError(t, membership.CreateCluster(*identity, settings, nil, n))
	var err error
	n.Core, err = New(config, n, n.store, n, Stored{MembershipEntries: n.entries})
	require.NoError(t, err)
	return n
}

func (n *testNode) deliverFrames(t testing.TB) {
	if write := n.logWrite.Swap(nil); write != nil {
		n.FinishLogWrite(write.Run(n))
	}
	for frames := n.frames.takeAll(); len(frames) > 0; frames = n.frames.takeAll() {
		for _, frame := range frames {
			require.NoError(t, n.Receive(testAddress, frame))
		}
		n.handleQueues()
	}
}

func (n *testNode) handleQueues() {
	for index := range n.CountShards() {
		for n.HandleQueuedMessages(index) {
		}
	}
}

func (n *testNode) syncStore() {
	n.syncMutex.Lock()
	defer n.syncMutex.Unlock()
	n.OnSynced(n.store.Sync())
}

func (n *testNode) runUntil(t testing.TB, condition func() bool) {
	for range 1000 {
		if condition() {
			return
		}
		n.now.Add(int64(10 * time.Millisecond))
		n.TickMembership()
		n.TickData()
		n.deliverFrames(t)
		n.syncStore()
	}
	require.FailNow(t, "the condition did not hold within 10 simulated seconds")
}

// submit returns a flag that is set once request is done.
func (n *testNode) submit(request *owner.Request) *atomic.Bool {
	isDone := new(atomic.Bool)
	request.Done = func(*owner.Request) { isDone.Store(true) }
	n.Submit(request)
	return isDone
}

func newIncrement() *owner.Request {
	return &owner.Request{Key: "key", Payload: &owner.Execute{Step: owner.Step{Operations: []record.Operation{record.Increment(1)}}}}
}

func TestRequestsWaitForMembership(t *testing.T) {
	n := newTestNode(t)
	first, second, cancelled, expired := newIncrement(), newIncrement(), newIncrement(), newIncrement()
	expired.Timeout = time.Millisecond
	n.submit(first)
	isDone := n.submit(second)
	n.submit(cancelled)
	n.submit(expired)
	n.Cancel(cancelled)
	require.Equal(t, 3, n.Stats().WaitingRequests)

	n.runUntil(t, isDone.Load)
	for _, request := range []*owner.Request{cancelled, expired} {
		require.ErrorIs(t, request.Err, clientapi.ErrUnavailable)
	}
	require.EqualValues(t, 1, first.GetResults()[0].Number)
	require.EqualValues(t, 2, second.GetResults()[0].Number)
}

func TestTokenOutsideMembership(t *testing.T) {
	n := newTestNode(t)
	plain, retried := newIncrement(), newIncrement()
	plain.AsExecute().Token, retried.AsExecute().Token, retried.GetStep().RequestID = 7, 7, "id"
	require.True(t, n.submit(plain).Load())
	require.ErrorIs(t, plain.Err, clientapi.ErrFenced)
	require.False(t, n.submit(retried).Load(), "only the owner knows whether the first attempt ran")
}

func TestCloseEndsRequestsAndHandles(t *testing.T) {
	n := newTestNode(t)
	acquire := &owner.Request{Key: "key", Payload: &owner.Acquire{}}
	n.runUntil(t, n.submit(acquire).Load)
	n.runUntil(t, n.IsReady)
	_, isRead := n.ReadFenced("key", acquire.GetHandle().Token())
	require.True(t, isRead)
	pending, late := newIncrement(), newIncrement()
	n.submit(pending)

	n.Close()
	n.submit(late)
	require.ErrorIs(t, pending.Err, clientapi.ErrOutcomeUnknown)
	require.ErrorIs(t, late.Err, clientapi.ErrUnavailable)
	<-acquire.GetHandle().Lost()
	_, isRead = n.ReadLocal("key")
	require.False(t, isRead)
	require.False(t, n.IsReady())
}

func TestFramesOfOtherIncarnationsAreRejected(t *testing.T) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	self, epoch := uint64(n.Self()), n.Map().Epoch
	for _, header := range []wire.Header{{From: self + 1, To: self, Epoch: epoch}, {From: self, To: self + 1, Epoch: epoch}} {
		require.NoError(t, n.Receive(testAddress, wire.AppendFrame(nil, header, &replication.LoadRequest{})))
	}
	require.EqualValues(t, 2, n.Stats().RejectedFrames)
}

func TestDeferredFramesAreBoundedAndExpire(t *testing.T) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	frame := wire.AppendFrame(nil, wire.Header{From: 9, To: uint64(n.Self()), Epoch: 1000}, &replication.LoadRequest{})
	n.gate.maxBytes = 2 * (len(frame) + deferredFrameOverhead)
	before := n.Stats().DeferredFrames
	for range 3 {
		require.NoError(t, n.Receive(testAddress, frame))
	}
	require.Equal(t, before+2, n.Stats().DeferredFrames)
	require.EqualValues(t, 1, n.Stats().AbandonedFrames)
	n.runUntil(t, func() bool { return n.Stats().AbandonedFrames == 3 })
	require.Zero(t, n.gate.byteCount)
}

func TestDataPathIgnoresBlockedMembership(t *testing.T) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	n.control.mutex.Lock()
	defer n.control.mutex.Unlock()
	request := newIncrement()
	isDone := n.submit(request)
	n.SetDiskFailed(true)
	n.TickData()
	n.deliverFrames(t)
	n.syncStore()
	n.deliverFrames(t)
	require.True(t, isDone.Load())
	require.NoError(t, request.Err)
}

func TestMembershipIgnoresBlockedDataPath(t *testing.T) {
	n := newTestNode(t)
	n.shards[0].mutex.Lock()
	defer n.shards[0].mutex.Unlock()
	n.voter.shards[0].mutex.Lock()
	defer n.voter.shards[0].mutex.Unlock()
	for range 100 {
		n.now.Add(int64(10 * time.Millisecond))
		n.TickMembership()
		n.deliverFrames(t)
	}
	require.True(t, n.hasLease(n.Status().Self, n.Now()))
}

func TestConcurrentUse(t *testing.T) {
	const clientCount, requestCount = 4, 200
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	var clients sync.WaitGroup
	errs := make(chan error, clientCount*requestCount)
	for range clientCount {
		clients.Go(func() {
			for range requestCount {
				request := newIncrement()
				request.Done = func(request *owner.Request) { errs <- request.Err }
				n.Submit(request)
				n.TickData()
				n.TickMembership()
				n.deliverFrames(t)
				n.syncStore()
				n.ReadLocal("key")
				n.Stats()
			}
		})
	}
	clients.Wait()
	n.runUntil(t, func() bool { return len(errs) == cap(errs) })
	for range cap(errs) {
		require.NoError(t, <-errs)
	}
	value, _ := n.ReadLocal("key")
	require.Equal(t, "800", value.Value())
}

func TestInvalidConfig(t *testing.T) {
	config := DefaultConfig()
	config.Membership.Health.PeerTimeout = 0
	_, err := New(config, nil, replicationtest.NewStore(), nil, Stored{})
	require.ErrorContains(t, err, "PeerTimeout 0s")
}

// A node of the previous release pings in an older format until it has a map (M12).
func TestOnlyFramesOfMaplessNodesDecodeInOlderFormat(t *testing.T) {
	_, message, err := DecodeFrame([]byte{byte(health.KindPing), wire.MaplessVersion, 0, 0, 0, byte(wire.ControlLane), 1, 0})
	require.NoError(t, err)
	require.Equal(t, &health.Ping{IsReply: true}, message)

	frame := wire.AppendFrame(nil, wire.Header{}, &replication.WriteReply{})
	frame[1] = wire.MinVersion - 1
	_, _, err = DecodeFrame(frame)
	require.ErrorIs(t, err, wire.ErrOlderFormat)
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{byte(health.KindPing), wire.Version, 1, 1, byte(wire.LaneCount), 0})
	for kind := range byte(128) {
		f.Add([]byte{kind, wire.Version, 1, 1, 0, 0, 0})
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		header, message, err := DecodeFrame(frame)
		if err != nil {
			require.True(t, errors.Is(err, wire.ErrMalformed) || errors.Is(err, wire.ErrOlderFormat), err)
			return
		}
		_, decoded, err := DecodeFrame(wire.AppendFrame(nil, header, message))
		require.NoError(t, err)
		require.Equal(t, message, decoded)
	})
}

// Membership sets a new incarnation's lease before the data layers have closed
// the former one.
func TestLeaseBelongsToOneIncarnation(t *testing.T) {
	n := newTestNode(t)
	n.runUntil(t, n.IsReady)
	require.True(t, n.hasLease(n.Self(), n.Now()))
	n.lease.Store(&lease{n.Self() + 1, n.Now().Add(time.Hour)})
	require.False(t, n.hasLease(n.Self(), n.Now()))
}
