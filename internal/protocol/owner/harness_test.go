package owner

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/presence"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// The test cluster has one partition, whose first home is homeNode.
const (
	homeNode clustermap.Incarnation = iota + 1
	nodeA
	nodeB
	nodeC
	testKey     = "device"
	maxGrantGap = 2 * time.Second
)

// packet is a message in flight.
type packet struct {
	from, to clustermap.Incarnation
	kind     wire.Kind
	encoded  []byte
}

// testCluster delivers messages and commits writes only when a test says so.
type testCluster struct {
	t          *testing.T
	now        clock.Instant
	clusterMap *clustermap.Map
	// timeline is that of all nodes. It gets no grants while isLeaderless is set.
	timeline     *presence.Timeline
	isLeaderless bool
	nodes        map[clustermap.Incarnation]*testNode
	packets      []packet
	// stored stands in for the voters.
	stored map[string]versioned.Copy
	// congested is the node that answers no probe, or 0.
	congested clustermap.Incarnation
	// requestIDs has the id for each name that a request has had in place of one.
	requestIDs map[string]string
}

type testNode struct {
	*Shard
	cluster  *testCluster
	shared   *Shared
	sink     *replaceableSink
	hasLease bool
	// quorumCalls are the node's loads, writes and confirmations in flight.
	quorumCalls []func()
	// isQuorumBlocked keeps them in flight.
	isQuorumBlocked bool
	lastKept        *versioned.Copy
	cancelledKeys   []string
}

func newTestCluster(t *testing.T, options ...func(*Config)) *testCluster {
	config := DefaultConfig()
	config.MaxReclaimedKeys = 0 // A test of resumes needs no second node to use its record first.
	for _, option := range options {
		option(&config)
	}
	c := &testCluster{
		t: t, now: clock.Instant{Monotonic: time.Hour, Wall: 500000 * time.Hour, Cluster: 500000 * time.Hour},
		clusterMap: clustermap.New(clustermap.Settings{PartitionCount: 1, FirstHomeTerm: 1, FormatVersion: wire.Version}),
		timeline:   presence.NewTimeline(maxGrantGap),
		nodes:      map[clustermap.Incarnation]*testNode{}, stored: map[string]versioned.Copy{},
	}
	var delta clustermap.Delta
	for id := homeNode; id <= nodeC; id++ {
		delta.Members = append(delta.Members, clustermap.Member{Incarnation: id, JoinEpoch: 1})
	}
	delta.Partitions = []clustermap.PartitionChange{{Partition: clustermap.Partition{
		Home: homeNode, HomeTerm: 1, HomeEpoch: 1, ConfigNumber: 2, CopiedConfigNumber: 1,
	}}}
	c.changeMap(delta)
	for id := homeNode; id <= nodeC; id++ {
		c.startNode(id, config)
	}
	t.Cleanup(c.requireByteCounts)
	return c
}

func (c *testCluster) startNode(id clustermap.Incarnation, config Config) {
	c.startIncarnation(id, config, new(Process))
}

func (c *testCluster) startIncarnation(id clustermap.Incarnation, config Config, process *Process) {
	node := &testNode{cluster: c, hasLease: true}
	node.sink = &replaceableSink{config.EventSink}
	config.EventSink = node.sink
	node.shared = NewShared(config, id, c.clusterMap, testHost{node, id})
	node.Shard = New(config, id, c.clusterMap, testHost{node, id}, testReplicator{node}, noTails{}, node.shared, process)
	c.nodes[id] = node
}

type testHost struct {
	node *testNode
	self clustermap.Incarnation
}

func (h testHost) Now() clock.Instant              { return h.node.cluster.now }
func (h testHost) HasLease(clock.Instant) bool     { return h.node.hasLease }
func (h testHost) GetTimeline() *presence.Timeline { return h.node.cluster.timeline }
func (h testHost) IsCongested(peer clustermap.Incarnation) bool {
	return h.node.cluster.congested == peer
}
func (h testHost) HasConsumed(peer clustermap.Incarnation, _ time.Duration) bool {
	return !h.IsCongested(peer)
}
func (h testHost) Send(to clustermap.Incarnation, message wire.Message) {
	c := h.node.cluster
	c.packets = append(c.packets, packet{h.self, to, message.Kind(), wire.Append(nil, message)})
}

type testReplicator struct{ node *testNode }

func (r testReplicator) enqueue(key string, sequence uint64, accept func()) {
	n := r.node
	n.quorumCalls = append(n.quorumCalls, func() {
		switch {
		case !n.cluster.clusterMap.IsMember(n.self):
		case n.cluster.stored[key].Version.Sequence > sequence:
			n.OnSuperseded(key, sequence)
		default:
			accept()
		}
	})
}

type noTails struct{}

func (noTails) AwaitsTail(clustermap.Incarnation, clustermap.PartitionID) bool { return false }
func (noTails) EncodeEntries(string) string                                    { return "" }

func (testReplicator) CanLog(string) bool                                    { return false }
func (testReplicator) AfterFlush(_ string, _ versioned.Version, then func()) { then() }

func (testReplicator) Flush(string) bool { return false }

func (r testReplicator) Commit(key string, _, copied versioned.Copy, _ versioned.Source) int {
	r.enqueue(key, copied.Version.Sequence, func() {
		r.node.cluster.stored[key] = copied
		r.node.OnCommitted(key, copied.Version)
	})
	return len(copied.Value)
}

func (r testReplicator) Load(key string, sequence uint64, _ string, kept *versioned.Copy) (isDelayed bool) {
	r.node.lastKept = kept
	r.enqueue(key, sequence, func() {
		copied, found := r.node.cluster.stored[key]
		r.node.OnLoaded(key, sequence, copied, found)
	})
	return false
}

func (r testReplicator) Confirm(key string, sequence, id uint64) {
	r.enqueue(key, sequence, func() { r.node.OnConfirmed(key, id) })
}

// Cancel leaves the call in flight, as a network would.
func (r testReplicator) Cancel(key string) { r.node.cancelledKeys = append(r.node.cancelledKeys, key) }

// changeMap applies delta, and installs the map on the members.
func (c *testCluster) changeMap(delta clustermap.Delta) {
	delta.BaseEpoch = c.clusterMap.Epoch
	next, err := c.clusterMap.Apply(&delta)
	require.NoError(c.t, err)
	c.clusterMap, c.timeline = next, c.timeline.WithMap(addLiveVoter(next))
	c.grantLeases(presence.Never)
	for _, node := range c.listMembers() {
		node.shared.InstallMap(next)
		node.InstallMap(next)
	}
}

// addLiveVoter makes the partition count as available, since testCluster.stored never fails.
func addLiveVoter(clusterMap *clustermap.Map) *clustermap.Map {
	changed, partition := *clusterMap, *clusterMap.Partitions[0]
	partition.Voters = []clustermap.Replica{{Incarnation: clusterMap.Members[0].Incarnation}}
	changed.Partitions = []*clustermap.Partition{&partition}
	return &changed
}

func (c *testCluster) grantLeases(availableSince int64) {
	if !c.isLeaderless && c.now.IsSynchronized() {
		c.timeline = c.timeline.WithGrant(presence.Grant{Epoch: c.clusterMap.Epoch, Time: c.now.UnixMilli(), AvailableSince: availableSince})
	}
}

func (c *testCluster) listMembers() (members []*testNode) {
	for _, id := range slices.Sorted(maps.Keys(c.nodes)) {
		if c.clusterMap.IsMember(id) {
			members = append(members, c.nodes[id])
		}
	}
	return members
}

func (c *testCluster) expel(id clustermap.Incarnation) {
	c.nodes[id].hasLease = false
	c.changeMap(clustermap.Delta{Removed: []clustermap.Incarnation{id}})
}

func (c *testCluster) makeHomeChange(home clustermap.Incarnation) clustermap.Delta {
	partition := *c.clusterMap.Partitions[0]
	partition.Home, partition.HomeTerm, partition.HomeEpoch = home, partition.HomeTerm+1, c.clusterMap.Epoch+1
	return clustermap.Delta{Partitions: []clustermap.PartitionChange{{Partition: partition}}}
}

// purge removes the tombstone of testKey, as a committed reconfiguration would.
func (c *testCluster) purge() {
	require.True(c.t, c.stored[testKey].Tombstone)
	require.LessOrEqual(c.t, c.stored[testKey].Deadline, c.now.UnixMilli())
	delete(c.stored, testKey)
	c.commitReconfiguration()
}

func (c *testCluster) commitReconfiguration() {
	partition := *c.clusterMap.Partitions[0]
	partition.PurgeCutoff = c.now.UnixMilli()
	partition.ConfigNumber, partition.CopiedConfigNumber = partition.ConfigNumber+2, partition.ConfigNumber+1
	c.changeMap(clustermap.Delta{Partitions: []clustermap.PartitionChange{{Partition: partition}}})
}

func (c *testCluster) deliver(p packet) {
	c.t.Helper()
	if c.clusterMap.IsMember(p.from) && c.clusterMap.IsMember(p.to) {
		message := NewMessage(p.kind)
		require.NoError(c.t, wire.Decode(p.encoded, message))
		if node := c.nodes[p.to]; IsSharedKind(p.kind) {
			node.shared.Receive(p.from, message, c.now.Monotonic)
		} else {
			node.Receive(p.from, message)
		}
	}
	c.requireOneOwner()
}

func (n *testNode) Stats() Stats {
	stats := n.Shard.Stats()
	n.AddSharedStats(&stats)
	return stats
}

// requireByteCounts compares the totals of each node with its entries.
func (c *testCluster) requireByteCounts() {
	for _, node := range c.nodes {
		var expected memoryAccount
		for e := range node.entries.visitAll {
			expected.countBytes(e, 1)
		}
		require.Equal(c.t, expected.ownedBytes, node.memory.ownedBytes)
		require.Equal(c.t, expected.releasableBytes, node.memory.releasableBytes)
	}
}

func (c *testCluster) requireOneOwner() {
	c.t.Helper()
	owners := map[string]clustermap.Incarnation{}
	for _, node := range c.listMembers() {
		for _, owned := range node.ListOwned() {
			require.Zero(c.t, owners[owned.Key], "node %d is a second owner of %q", node.self, owned.Key)
			owners[owned.Key] = node.self
		}
	}
}

// step delivers the oldest message that is not of heldKind, or else completes
// one quorum call. It reports whether there was either.
func (c *testCluster) step(heldKind wire.Kind) bool {
	c.t.Helper()
	if index := slices.IndexFunc(c.packets, func(p packet) bool { return p.kind != heldKind }); index >= 0 {
		c.deliver(c.removePacket(index))
		return true
	}
	for _, id := range slices.Sorted(maps.Keys(c.nodes)) {
		if node := c.nodes[id]; len(node.quorumCalls) > 0 && !node.isQuorumBlocked {
			complete := node.quorumCalls[0]
			node.quorumCalls = node.quorumCalls[1:]
			complete()
			return true
		}
	}
	return false
}

func (c *testCluster) removePacket(index int) packet {
	p := c.packets[index]
	c.packets = slices.Delete(c.packets, index, index+1)
	return p
}

// runUntilIdle runs the cluster until nothing can happen without time passing.
func (c *testCluster) runUntilIdle() {
	c.t.Helper()
	c.runUntilIdleExcept(0)
}

func (c *testCluster) runUntilIdleExcept(heldKind wire.Kind) {
	c.t.Helper()
	for stepCount := 0; c.step(heldKind); stepCount++ {
		require.Less(c.t, stepCount, 100000, "livelock")
	}
}

// intercept settles all but the messages of one kind, and removes the first of them.
func (c *testCluster) intercept(kind wire.Kind) packet {
	c.t.Helper()
	c.runUntilIdleExcept(kind)
	require.NotEmpty(c.t, c.packets, "no message of kind %d was sent", kind)
	return c.removePacket(0)
}

// tick advances time and fires timeouts, but delivers nothing.
func (c *testCluster) tick(duration time.Duration) {
	availableSince := c.timeline.GetClusterAvailableSince(c.now.UnixMilli())
	c.now = c.now.Add(duration)
	c.grantLeases(availableSince)
	for _, node := range c.listMembers() {
		node.Tick()
		node.shared.Tick(c.now.Monotonic)
	}
}

// runFor advances time in ticks, and settles after each.
func (c *testCluster) runFor(duration time.Duration) {
	c.t.Helper()
	step := max(10*time.Millisecond, duration/1000)
	for end := c.now.Add(duration); c.now.Before(end); c.runUntilIdle() {
		c.tick(step)
	}
}

// testRequest is a request that knows whether it has completed.
type testRequest struct {
	Request
	isDone bool
}

func (c *testCluster) submit(id clustermap.Incarnation, request Request) *testRequest {
	r := &testRequest{Request: request}
	// A test may submit one request several times.
	payload := reflect.New(reflect.TypeOf(request.Payload).Elem())
	payload.Elem().Set(reflect.ValueOf(request.Payload).Elem())
	r.Payload = payload.Interface().(Payload)
	if r.Key == "" {
		r.Key = testKey
	}
	if step := r.GetStep(); step != nil {
		step.RequestID = c.resolveRequestID(step.RequestID)
	}
	r.Done = func(*Request) {
		require.False(c.t, r.isDone, "the request completed twice")
		r.isDone = true
	}
	c.nodes[id].Submit(&r.Request)
	return r
}

// call submits request, settles, and requires that it has completed.
func (c *testCluster) call(id clustermap.Incarnation, request Request) *testRequest {
	c.t.Helper()
	r := c.submit(id, request)
	c.runUntilIdle()
	require.True(c.t, r.isDone, "the request has not completed")
	return r
}

// callWithTicks is call for a request that completes only as time passes.
func (c *testCluster) callWithTicks(id clustermap.Incarnation, request Request) *testRequest {
	c.t.Helper()
	timeout := c.nodes[id].config.GetTimeout(&request)
	r, deadline := c.submit(id, request), c.now.Add(timeout)
	for c.runUntilIdle(); !r.isDone; {
		require.True(c.t, c.now.Before(deadline), "the request has not completed within its timeout of %v", timeout)
		c.runFor(10 * time.Millisecond)
	}
	return r
}

func (c *testCluster) requireSuccess(r *testRequest) *testRequest {
	c.t.Helper()
	require.True(c.t, r.isDone, "the request has not completed")
	require.NoError(c.t, r.Err)
	return r
}

func (c *testCluster) acquire(id clustermap.Incarnation) *Handle {
	c.t.Helper()
	return c.requireSuccess(c.call(id, Request{Payload: &Acquire{}})).GetHandle()
}

func (c *testCluster) execute(id clustermap.Incarnation, operation record.Operation) record.Result {
	c.t.Helper()
	return c.requireSuccess(c.call(id, makeRequest(operation))).GetResults()[0]
}

// requireNoMove requires that no node hands over a record during steps, or before the cluster is idle
// again. A handle would not show that, since it resumes (H20).
func (c *testCluster) requireNoMove(steps func()) {
	c.t.Helper()
	countMoves := func() (moveCount uint64) {
		for _, node := range c.nodes {
			moveCount += node.stats.MovesOut
		}
		return moveCount
	}
	previousCount := countMoves()
	steps()
	c.runUntilIdle()
	require.Equal(c.t, previousCount, countMoves())
}

func (c *testCluster) locate() clientapi.Location {
	c.t.Helper()
	return c.requireSuccess(c.call(nodeC, Request{Payload: &Locate{}})).AsLocate().Location
}

func makeRequest(operations ...record.Operation) Request {
	return Request{Payload: &Execute{Step: Step{Operations: operations}}}
}

func makeFencedRequest(h *Handle, operations ...record.Operation) Request {
	return Request{Payload: &Execute{Step: Step{Operations: operations}, Token: h.Token()}}
}

func isLost(h *Handle) bool {
	select {
	case <-h.Lost():
		return true
	default:
		return false
	}
}
