package membership

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const (
	testClusterID = "test-cluster"
	stepInterval  = time.Millisecond
	tickInterval  = 10 * time.Millisecond
	// wallOrigin is the true time at the start of a test.
	wallOrigin = 1000 * time.Hour
)

// cluster runs layers on simulated time. It checks the safety properties
// whenever a node installs a map, gets a lease or leads.
type cluster struct {
	t         testing.TB
	random    *rand.Rand
	now       time.Duration
	nodes     []*testNode
	byAddress map[string]*testNode
	// inFlight holds packets by delivery time.
	inFlight map[time.Duration][]*packet

	// usesMapFormat encodes messages in the format of the sender's map, instead of the newest.
	usesMapFormat bool

	configure   func(*Config)
	syncLatency time.Duration
	maxDelay    time.Duration
	// lossRate is also the rate of duplication.
	lossRate float64
	// shouldDrop filters packets as they are sent.
	shouldDrop func(*packet) bool

	mapDigests  map[uint64]uint64
	latestMap   *clustermap.Map
	termLeaders map[uint64]*Layer
	// trace is a digest of all traffic.
	trace uint64
}

type packet struct {
	from, to    *testNode
	fromAddress string
	toAddress   string
	kind        wire.Kind
	body        []byte
	isVersioned bool
}

func (p *packet) decode(t testing.TB) wire.Message {
	message := NewMessage(p.kind)
	if p.isVersioned {
		require.NoError(t, wire.DecodeVersioned(p.body, wire.Version, message))
	} else {
		require.NoError(t, wire.Decode(p.body, message))
	}
	return message
}

// testNode implements Host, LogWriter and Log.
type testNode struct {
	cluster             *cluster
	name, zone, address string
	seeds               []string
	disk                [][]byte
	diskError           error
	// clockRate is relative to the hardware clock, as a time daemon sets it.
	clockRate, hardwareRate float64
	slewFilter              *clock.SlewFilter
	clockOffset             time.Duration
	wallError               time.Duration
	// reportedSuspends is clock.Instant.Suspended.
	reportedSuspends time.Duration
	// isWallClockSynchronized is what the kernel says about wallError.
	isWallClockSynchronized bool
	// bootID is 0 unless the host has a boot clock.
	bootID uint64
	// layer is nil while the node is down.
	layer *Layer
	// logWrite is in progress until syncedAt. syncLatency overrides the cluster's.
	logWrite              *LogWrite
	syncedAt, syncLatency time.Duration
	// busyUntil ends a pause.
	busyUntil, nextTickAt time.Duration
	inbox                 []*packet
	// holdsReports stops the node from reporting each reconfiguration at once.
	holdsReports bool

	current      *clustermap.Map
	reported     *clustermap.Map
	self         clustermap.Incarnation
	expiresAt    clock.Instant
	messageCount int
}

// newCluster creates a cluster of nodes in separate zones, without starting them.
func newCluster(t testing.TB, seed uint64, nodeCount int, configure func(*Config)) *cluster {
	c := &cluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), configure: configure, syncLatency: 2 * time.Millisecond,
		byAddress: map[string]*testNode{}, inFlight: map[time.Duration][]*packet{},
		mapDigests: map[uint64]uint64{}, termLeaders: map[uint64]*Layer{},
	}
	for index := range nodeCount {
		c.addNode(fmt.Sprintf("zone%d", index))
	}
	if nodeCount == 1 {
		c.nodes[0].seeds = nil
	}
	settings := clustermap.Settings{ClusterID: testClusterID, PartitionCount: 8, InitialNodeCount: uint32(nodeCount), FirstHomeTerm: 1}
	require.NoError(t, CreateCluster(c.nodes[0].newConfig(), settings, c.listFirstNames(nodeCount), c.nodes[0]))
	return c
}

// listFirstNames returns the first coordinators of a cluster of initialNodeCount nodes.
func (c *cluster) listFirstNames(initialNodeCount int) (names []string) {
	for _, node := range c.nodes[:CountFirstCoordinators(initialNodeCount)] {
		names = append(names, node.name)
	}
	return names
}

// keepThreeCoordinators selects the coordinator count of a cluster with two single-node zones.
func keepThreeCoordinators(config *Config) { config.LargeClusterSize = 50 }

// startCluster returns a stable cluster. Only a cluster of over five nodes has plain members.
func startCluster(t testing.TB, nodeCount int) *cluster {
	c := newCluster(t, 1, nodeCount, nil)
	c.startAll()
	c.waitUntilStable()
	return c
}

func (c *cluster) addNode(zone string) *testNode {
	name := fmt.Sprintf("node-%d", len(c.nodes))
	node := &testNode{cluster: c, name: name, zone: zone, address: name + ":1", seeds: []string{"node-0:1", "node-1:1", "node-2:1"}, clockRate: 1, hardwareRate: 1}
	c.nodes = append(c.nodes, node)
	return node
}

func (c *cluster) startAll() {
	for _, node := range c.nodes {
		if node.layer == nil {
			node.start()
		}
	}
}

func (c *cluster) crashAll() {
	for _, node := range c.nodes {
		node.crash()
	}
}

func (n *testNode) newConfig() Config {
	config := DefaultConfig()
	config.Name, config.Zone, config.Address, config.ClusterID, config.Seeds = n.name, n.zone, n.address, testClusterID, n.seeds
	config.Random = rand.New(rand.NewPCG(n.cluster.random.Uint64(), 0))
	config.IsWallClockSynchronized = func() bool { return n.isWallClockSynchronized }
	config.ReadBootClock = func() (uint64, time.Duration) { return n.bootID, n.Now().Wall - wallOrigin - n.wallError }
	if n.cluster.configure != nil {
		n.cluster.configure(&config)
	}
	return config
}

func (n *testNode) start() {
	c := n.cluster
	n.clockOffset = time.Duration(c.random.Int64N(int64(time.Hour))) - c.now
	n.slewFilter = &clock.SlewFilter{ReadRaw: func() time.Duration { return n.clockOffset + time.Duration(float64(c.now)*n.hardwareRate) }}
	n.busyUntil, n.nextTickAt = c.now, c.now+time.Duration(c.random.Int64N(int64(tickInterval)))
	layer, err := New(n.newConfig(), n, n, n.disk)
	require.NoError(c.t, err)
	n.layer, c.byAddress[n.address] = layer, n
}

func (n *testNode) crash() {
	if n.cluster.byAddress[n.address] == n {
		delete(n.cluster.byAddress, n.address)
	}
	n.logWrite = nil
	n.layer, n.inbox, n.current, n.self, n.expiresAt = nil, nil, nil, 0, clock.Instant{}
}

func (n *testNode) restartWithDisk(disk [][]byte) {
	n.crash()
	n.disk = slices.Clone(disk)
	n.start()
}

func (n *testNode) pause(duration time.Duration) { n.busyUntil = n.cluster.now + duration }

func (n *testNode) hasLease() bool { return n.self != 0 && n.Now().Before(n.expiresAt) }

func (n *testNode) Now() clock.Instant {
	elapsed := time.Duration(float64(n.cluster.now) * n.hardwareRate * n.clockRate)
	now := n.slewFilter.Apply(clock.Instant{Monotonic: n.clockOffset + elapsed, Wall: wallOrigin + n.wallError + elapsed})
	now.Suspended = n.reportedSuspends
	return now
}

func (n *testNode) Send(address string, message wire.Message) {
	c := n.cluster
	n.messageCount++
	sent := &packet{from: n, to: c.byAddress[address], fromAddress: n.address, toAddress: address, kind: message.Kind(), body: wire.Append(nil, message)}
	if sent.isVersioned = c.usesMapFormat && n.layer != nil; sent.isVersioned {
		sent.body = wire.EncodeVersioned(n.layer.GetMap().GetFormatVersion(), message)
	}
	c.trace = xxh3.HashSeed(sent.body, c.trace)
	if sent.to == nil || c.shouldDrop != nil && c.shouldDrop(sent) || c.random.Float64() < c.lossRate {
		return
	}
	c.deliver(sent, n.busyUntil)
	if c.random.Float64() < c.lossRate {
		c.deliver(sent, n.busyUntil+time.Duration(c.random.Int64N(int64(2*time.Second))))
	}
}

// deliver schedules a packet that leaves its sender no earlier than sentAt.
func (c *cluster) deliver(sent *packet, sentAt time.Duration) {
	dueAt := max(c.now, sentAt) + time.Duration(c.random.Int64N(int64(c.maxDelay)+1))
	dueAt = dueAt.Truncate(stepInterval) + stepInterval
	c.inFlight[dueAt] = append(c.inFlight[dueAt], sent)
}

func (n *testNode) StartLogWrite(write LogWrite) {
	require.Nil(n.cluster.t, n.logWrite)
	n.logWrite, n.syncedAt = &write, n.cluster.now+cmp.Or(n.syncLatency, n.cluster.syncLatency)
}

func (n *testNode) Append(entries ...[]byte) error {
	return n.Replace(append(slices.Clip(n.disk), entries...)...)
}

func (n *testNode) Replace(entries ...[]byte) error {
	if n.diskError == nil {
		n.disk = entries
	}
	return n.diskError
}

func (n *testNode) InstallMap(current *clustermap.Map, self clustermap.Incarnation) {
	c := n.cluster
	if n.current != nil {
		require.GreaterOrEqual(c.t, current.Epoch, n.current.Epoch, "the map of %s went back", n.name)
	}
	if self != 0 {
		require.Equal(c.t, n.name, current.FindMember(self).Name)
	}
	if self != n.self {
		n.expiresAt = clock.Instant{}
	}
	n.current, n.self = current, self
	digest := xxh3.Hash(wire.Append(nil, current))
	c.mapDigests[current.Epoch] = cmp.Or(c.mapDigests[current.Epoch], digest)
	require.Equal(c.t, c.mapDigests[current.Epoch], digest, "two maps have epoch %d", current.Epoch)
	if c.latestMap == nil || current.Epoch > c.latestMap.Epoch {
		c.latestMap = current
		for _, node := range c.nodes {
			node.checkLease()
		}
	}
}

func (n *testNode) SetLease(self clustermap.Incarnation, expiresAt clock.Instant) {
	require.Equal(n.cluster.t, n.self, self)
	n.expiresAt = expiresAt
	n.checkLease()
}

func (n *testNode) checkLease() {
	if n.hasLease() && !n.cluster.latestMap.IsMember(n.self) {
		n.cluster.t.Fatalf("%s holds a lease for the expelled incarnation %d", n.name, n.self)
	}
}

// step advances time by stepInterval.
func (c *cluster) step() {
	c.now += stepInterval
	for _, arrived := range c.inFlight[c.now] {
		if node := c.byAddress[arrived.toAddress]; node != nil {
			node.inbox = append(node.inbox, arrived)
		}
	}
	delete(c.inFlight, c.now)
	for _, node := range c.nodes {
		if node.layer != nil && node.busyUntil <= c.now {
			node.step()
		}
	}
}

func (n *testNode) step() {
	c := n.cluster
	if write := n.logWrite; write != nil && n.syncedAt <= c.now {
		n.logWrite = nil
		n.layer.FinishLogWrite(write.Run(n))
	}
	if n.nextTickAt <= c.now {
		n.nextTickAt = c.now + tickInterval
		n.layer.Tick()
	}
	for len(n.inbox) > 0 && n.busyUntil <= c.now {
		received := n.inbox[0]
		n.inbox = n.inbox[1:]
		n.messageCount++
		n.layer.Receive(received.fromAddress, received.decode(c.t))
	}
	if n.self != 0 && n.reported != n.current && !n.holdsReports {
		n.reportSyncs()
	}
	if n.layer.isLeader() {
		term := n.layer.coordinator.Log.Term
		if c.termLeaders[term] = cmp.Or(c.termLeaders[term], n.layer); c.termLeaders[term] != n.layer {
			c.t.Fatalf("term %d has two leaders", term)
		}
	}
}

// reportSyncs stands in for the replication layer.
func (n *testNode) reportSyncs() {
	n.reported = n.current
	for id, partition := range n.current.Partitions {
		if partition.IsCopying && clustermap.HasReplica(partition.Voters, n.self) || clustermap.HasReplica(partition.Next, n.self) {
			n.layer.ReportSync(clustermap.PartitionID(id), partition.ConfigNumber, false)
		}
	}
}

func (c *cluster) run(duration time.Duration) {
	for deadline := c.now + duration; c.now < deadline; {
		c.step()
	}
}

// waitUntil runs until condition holds, and returns the simulated time that took.
func (c *cluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	const timeout = 30 * time.Second
	startedAt := c.now
	for !condition() {
		if c.now-startedAt > timeout {
			for _, node := range c.listRunning()[:min(8, len(c.listRunning()))] {
				c.t.Logf("%s: %+v", node.name, node.layer.Status())
			}
			c.t.Fatalf("timed out waiting until %s", description)
		}
		c.step()
	}
	return c.now - startedAt
}

func (c *cluster) waitUntilStable() time.Duration {
	c.t.Helper()
	return c.waitUntil("the cluster is stable", c.isStable)
}

// isStable reports whether exactly the running nodes are members with leases and
// the latest map, and whether enough of them are Raft voters that run Raft.
func (c *cluster) isStable() bool {
	leader, running := c.findLeader(), c.listRunning()
	if leader == nil || len(c.latestMap.Members) != len(running) {
		return false
	}
	known := leader.layer.GetRegistry()
	for _, node := range running {
		if !node.hasLease() || node.current.Epoch != c.latestMap.Epoch || node.layer.GetRegistry().Index != known.Index {
			return false
		}
		entry, own := known.Coordinators.FindByName(node.name), node.layer.coordinator
		if (entry != nil) != (own != nil) || own != nil && (!own.HasLeader() || !entry.IsRaftVoter || entry.Address != node.address) {
			return false
		}
	}
	absentCount := 0
	for _, entry := range known.Coordinators {
		if c.byAddress[entry.Address] == nil {
			absentCount++
		}
	}
	// A third Raft voter stays until it has a successor (M18).
	mayBeAbsent := len(running) == messages.MinRaftVoterCount && absentCount == 1
	return (absentCount == 0 || mayBeAbsent) &&
		len(known.Coordinators)-absentCount == min(len(running), leader.layer.getLeader().GetTargetRaftVoterCount())
}

func (c *cluster) filterNodes(matches func(*testNode) bool) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.layer == nil || !matches(node) })
}

func (c *cluster) listRunning() []*testNode {
	return c.filterNodes(func(*testNode) bool { return true })
}

func (c *cluster) listFollowers() []*testNode {
	return c.filterNodes(func(node *testNode) bool { return node.layer.coordinator != nil && !node.layer.isLeader() })
}

func (c *cluster) listPlainMembers() []*testNode {
	return c.filterNodes(func(node *testNode) bool { return node.layer.coordinator == nil })
}

// findLeader returns the leader of the highest term, or nil.
func (c *cluster) findLeader() *testNode {
	var leader *testNode
	for _, node := range c.nodes {
		if node.layer != nil && node.layer.isLeader() && (leader == nil || node.layer.coordinator.Log.Term > leader.layer.coordinator.Log.Term) {
			leader = node
		}
	}
	return leader
}

// isolate drops all packets between the given nodes and the others.
func (c *cluster) isolate(nodes ...*testNode) {
	c.shouldDrop = func(sent *packet) bool { return slices.Contains(nodes, sent.from) != slices.Contains(nodes, sent.to) }
}

func (c *cluster) heal() { c.shouldDrop = nil }

// waitUntilExpelled runs until no running node's map lists incarnation.
func (c *cluster) waitUntilExpelled(incarnation clustermap.Incarnation) time.Duration {
	c.t.Helper()
	return c.waitUntil("the member is expelled", func() bool {
		return len(c.filterNodes(func(node *testNode) bool { return node.current == nil || node.current.IsMember(incarnation) })) == 0
	})
}

func (c *cluster) waitUntilPlaced() {
	c.t.Helper()
	c.waitUntil("every partition has settled voters", func() bool {
		return !slices.ContainsFunc(c.latestMap.Partitions, func(partition *clustermap.Partition) bool {
			return !partition.IsPlaced() || partition.IsCopying || len(partition.ClosedSets)+len(partition.Next) > 0 || slices.ContainsFunc(partition.Voters, func(replica clustermap.Replica) bool {
				return !c.latestMap.IsMember(replica.Incarnation)
			})
		})
	})
}

func (c *cluster) listIncarnations() []clustermap.Incarnation {
	var incarnations []clustermap.Incarnation
	for _, node := range c.listRunning() {
		incarnations = append(incarnations, node.self)
	}
	return incarnations
}

func (c *cluster) waitUntilPlacedAndStable() {
	c.t.Helper()
	c.waitUntilStable()
	c.waitUntilPlaced()
	c.run(time.Second)
	c.waitUntilStable()
}
