package replication

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication/replicationtest"
)

const tickInterval = 10 * time.Millisecond

// testCluster runs Clients and Voters on a scripted network, and plays the
// coordinator. Nodes have one-letter names, so a string names a set of nodes.
type testCluster struct {
	t      testing.TB
	config Config
	now    time.Duration
	// maps is indexed by epoch.
	maps []*clustermap.Map
	// nodes holds every incarnation that ever existed, in order.
	nodes   []*testNode
	packets []packet
	// sentCounts and sentBytes total the traffic.
	sentCounts map[wire.Kind]int
	sentBytes  int
	// lastSequence is that of the last tryLoad.
	lastSequence uint64
	// frameFormat, if not 0, replaces wire.Version in the frames.
	frameFormat uint32
}

type packet struct {
	from, to *testNode
	kind     wire.Kind
	frame    []byte
}

type syncReport struct {
	number  uint64
	blocked bool
}

type loadResult struct {
	copied versioned.Copy
	found  bool
}

// testNode is one incarnation. It records what its Client and Voter report.
type testNode struct {
	cluster    *testCluster
	member     clustermap.Member
	clusterMap *clustermap.Map
	store      *replicationtest.Store
	client     *Client
	voter      *Voter
	crashed    bool
	// isOnlyOwner is set once another incarnation has the disk.
	isOnlyOwner bool
	// holdsReads leaves the voter's reads for the test to perform.
	holdsReads bool
	// isCongested is set while the node answers no marker.
	isCongested bool

	committed    map[string]versioned.Version
	loaded       map[string]loadResult
	confirmed    map[string]uint64
	superseded   map[string]uint64
	reports      map[clustermap.PartitionID]syncReport
	hints        []string
	refusesHints bool
}

func newEmptyCluster(t testing.TB, config Config, settings clustermap.Settings, names string) *testCluster {
	c := &testCluster{t: t, config: config, maps: []*clustermap.Map{clustermap.New(settings)}, sentCounts: map[wire.Kind]int{}}
	for _, name := range strings.Split(names, "") {
		c.join(name, name, replicationtest.NewStore())
	}
	return c
}

// newCluster returns nodes a to f, of which a, b and c are the voters of the
// only partition. Tests use nodes o and p as owners.
func newCluster(t testing.TB, config Config) *testCluster {
	config.HedgeTimeout = 0 // The scripts decide which voters acknowledge.
	return newHedgingCluster(t, config)
}

func newHedgingCluster(t testing.TB, config Config) *testCluster {
	c := newEmptyCluster(t, config, clustermap.Settings{PartitionCount: 1}, "abcdefop")
	c.reconfigure("abc")
	return c
}

func (c *testCluster) getMap() *clustermap.Map { return c.maps[len(c.maps)-1] }

func (c *testCluster) applyDelta(delta clustermap.Delta) {
	delta.BaseEpoch = c.getMap().Epoch
	next, err := c.getMap().Apply(&delta)
	require.NoError(c.t, err)
	c.maps = append(c.maps, next)
}

// getNode returns the latest incarnation of name.
func (c *testCluster) getNode(name string) *testNode {
	for _, node := range slices.Backward(c.nodes) {
		if node.member.Name == name {
			return node
		}
	}
	panic("unknown node " + name)
}

func (c *testCluster) join(name, zone string, store *replicationtest.Store) {
	c.addMember(clustermap.Member{Name: name, Zone: zone}, store)
}

func (c *testCluster) addMember(member clustermap.Member, store *replicationtest.Store) {
	member.Incarnation = c.getMap().LastIncarnation + 1
	c.applyDelta(clustermap.Delta{Members: []clustermap.Member{member}})
	node := &testNode{
		cluster: c, member: member, clusterMap: c.getMap(), store: store,
		committed: map[string]versioned.Version{}, loaded: map[string]loadResult{}, confirmed: map[string]uint64{},
		superseded: map[string]uint64{}, reports: map[clustermap.PartitionID]syncReport{},
	}
	node.client = NewClient(c.config, member.Incarnation, node.clusterMap, node)
	node.client.SetListener(node)
	node.voter = NewVoter(c.config, member.Incarnation, node.clusterMap, store, node)
	c.nodes = append(c.nodes, node)
}

func (c *testCluster) expel(name string) {
	c.applyDelta(clustermap.Delta{Removed: []clustermap.Incarnation{c.getNode(name).member.Incarnation}})
}

// restartOn replaces the named node with a new incarnation that has store.
func (c *testCluster) restartOn(name string, store *replicationtest.Store) {
	c.getNode(name).crashed = true
	c.expel(name)
	store.Crash(0)
	c.join(name, c.getNode(name).member.Zone, store)
}

func (c *testCluster) restart(names string) {
	for _, name := range strings.Split(names, "") {
		c.restartOn(name, c.getNode(name).store)
	}
}

func (c *testCluster) makeReplicas(names string) (replicas []clustermap.Replica) {
	for _, name := range strings.Split(names, "") {
		member := c.getNode(name).member
		replicas = append(replicas, clustermap.Replica{Incarnation: member.Incarnation, Name: member.Name, Zone: member.Zone})
	}
	return replicas
}

// changePartitions raises the number of every partition. No node installs the map yet.
func (c *testCluster) changePartitions(change func(*clustermap.Partition)) {
	var delta clustermap.Delta
	for index, current := range c.getMap().Partitions {
		changed := *current
		change(&changed)
		changed.ConfigNumber++
		delta.Partitions = append(delta.Partitions, clustermap.PartitionChange{ID: clustermap.PartitionID(index), Partition: changed})
	}
	c.applyDelta(delta)
}

// setNext begins a reconfiguration, or abandons one if names is empty.
func (c *testCluster) setNext(names string) {
	c.changePartitions(func(p *clustermap.Partition) { p.Next, p.RecoverySources = c.makeReplicas(names), nil })
}

// beginRecovery begins a reconfiguration that reads the disks of all voters (R8).
func (c *testCluster) beginRecovery(names string) {
	c.changePartitions(func(p *clustermap.Partition) {
		p.Next, p.RecoverySources = c.makeReplicas(names), nil
		for _, replica := range p.Voters {
			p.RecoverySources = append(p.RecoverySources, c.getNode(replica.Name).member.Incarnation)
		}
	})
}

// listCopyingReplicas returns those that must report their copies of configuration.
func listCopyingReplicas(configuration *clustermap.Partition) []clustermap.Replica {
	if configuration.IsCopying {
		return configuration.Voters
	}
	return configuration.Next
}

func (c *testCluster) canCommit() bool {
	for index, configuration := range c.getMap().Partitions {
		for _, replica := range listCopyingReplicas(configuration) {
			if c.nodes[replica.Incarnation-1].reports[clustermap.PartitionID(index)] != (syncReport{number: configuration.ConfigNumber}) {
				return false
			}
		}
	}
	return len(listCopyingReplicas(c.getMap().Partitions[0])) > 0
}

func (c *testCluster) commit() {
	require.True(c.t, c.canCommit(), "every copying replica has reported")
	if c.getMap().Partitions[0].HasSets {
		c.changeSets((*clustermap.Partition).FinishCopy)
		return
	}
	c.changePartitions(func(p *clustermap.Partition) {
		p.Voters, p.Next, p.RecoverySources, p.CopiedConfigNumber = p.Next, nil, nil, p.ConfigNumber
	})
}

// finishReconfiguration copies, commits and purges, with no faults.
func (c *testCluster) finishReconfiguration() {
	c.installEverywhere()
	for ticks := 0; ticks < 10_000 && !c.canCommit(); ticks++ {
		c.markEmptyDisks()
		c.runFor(tickInterval, allPackets)
	}
	c.commit()
	c.installEverywhere()
	c.runFor(3*tickInterval, allPackets)
}

func (c *testCluster) reconfigure(names string) {
	c.setNext(names)
	c.finishReconfiguration()
}

func (c *testCluster) install(names string) {
	for _, name := range strings.Split(names, "") {
		c.getNode(name).installMap(c.getMap())
	}
}

func (c *testCluster) installEverywhere() {
	for _, node := range c.nodes {
		node.installMap(c.getMap())
	}
}

func allPackets(packet) bool { return true }

// matchNodes selects the packets that stay within the named nodes.
func matchNodes(names string) func(packet) bool {
	return func(p packet) bool {
		return strings.Contains(names, p.from.member.Name) && strings.Contains(names, p.to.member.Name)
	}
}

func excludeKind(kind wire.Kind) func(packet) bool {
	return func(p packet) bool { return p.kind != kind }
}

// deliver delivers the selected packets and their selected replies. The others
// stay in the network. It syncs nothing.
func (c *testCluster) deliver(isSelected func(packet) bool) {
	for {
		index := slices.IndexFunc(c.packets, isSelected)
		if index < 0 {
			return
		}
		c.takePacket(index).deliver()
	}
}

func (c *testCluster) takePacket(index int) packet {
	taken := c.packets[index]
	c.packets = slices.Delete(c.packets, index, index+1)
	return taken
}

// takePackets removes all packets from the network.
func (c *testCluster) takePackets() (taken []packet) {
	taken, c.packets = c.packets, nil
	return taken
}

// runUntilIdle delivers the selected packets and syncs every disk, until neither is left.
func (c *testCluster) runUntilIdle(isSelected func(packet) bool) {
	for done := false; !done; done = !slices.ContainsFunc(c.packets, isSelected) {
		c.deliver(isSelected)
		for _, node := range c.nodes {
			node.sync()
		}
	}
}

func (c *testCluster) tick() {
	c.now += tickInterval
	for _, node := range c.nodes {
		if !node.crashed {
			node.client.Tick()
			if !node.isOnlyOwner {
				node.voter.Tick()
			}
		}
	}
}

func (c *testCluster) runFor(duration time.Duration, isSelected func(packet) bool) {
	for end := c.now + duration; c.now < end; {
		c.tick()
		c.runUntilIdle(isSelected)
	}
}

// write commits copied from owner o on the named replicas. The others never receive it.
func (c *testCluster) write(replicas, key string, copied versioned.Copy) {
	c.getNode("o").client.Write(key, copied)
	c.runUntilIdle(matchNodes(replicas + "o"))
	c.packets = slices.DeleteFunc(c.packets, func(p packet) bool { return p.kind == KindWriteRequest })
	require.Equal(c.t, copied.Version, c.getNode("o").committed[key])
}

// load reads "key" from the named replicas, for owner p.
func (c *testCluster) load(replicas string, sequence uint64) loadResult {
	const key = "key"
	owner := c.getNode("p")
	delete(owner.loaded, key)
	owner.client.Load(key, sequence, nil)
	c.deliver(matchNodes(replicas + "p"))
	require.Contains(c.t, owner.loaded, key)
	return owner.loaded[key]
}

// requireHeld checks the copy of key on each named node. The zero Copy means none.
func (c *testCluster) requireHeld(names, key string, expected versioned.Copy) {
	c.t.Helper()
	for _, name := range strings.Split(names, "") {
		held, _, err := c.getNode(name).store.Get(uint32(c.getMap().HashKey(key)), key)
		require.NoError(c.t, err)
		require.Equal(c.t, expected, held, "copy of %q on node %s", key, name)
	}
}

func (p packet) decode() wire.Message {
	header, body, err := wire.SplitFrame(p.frame)
	message := NewMessage(p.kind)
	if err == nil {
		err = header.Decode(body, message)
	}
	require.NoError(p.to.cluster.t, err)
	return message
}

// deliver applies M1, then hands the message to its receiver.
func (p packet) deliver() {
	node, c, message := p.to, p.to.cluster, p.decode()
	header, _, _ := wire.SplitFrame(p.frame)
	node.installMap(c.maps[header.Epoch])
	from := clustermap.Incarnation(header.From)
	switch {
	case node.crashed || node.isOnlyOwner && IsVoterKind(header.Kind):
	case IsVoterKind(header.Kind):
		node.voter.Receive(from, message)
		if !node.holdsReads {
			node.finishReads()
		}
	case node.clusterMap.IsMember(from):
		node.client.Receive(from, message)
	}
}

// installMap stops a node that learns of its own expulsion (M5).
func (n *testNode) installMap(clusterMap *clustermap.Map) {
	if n.crashed || clusterMap.Epoch <= n.clusterMap.Epoch {
		return
	}
	if n.crashed = !clusterMap.IsMember(n.member.Incarnation); !n.crashed {
		n.clusterMap = clusterMap
		if !n.isOnlyOwner {
			n.voter.InstallMap(clusterMap)
		}
		n.client.InstallMap(clusterMap)
	}
}

func (n *testNode) sync() {
	if !n.crashed && !n.isOnlyOwner {
		n.voter.OnSynced(n.store.Sync())
	}
}

// beginRead performs the voter's next read, and returns the function that completes it.
func (n *testNode) beginRead() (complete func()) {
	read := n.voter.TakeRead()
	require.NotNil(n.cluster.t, read)
	copied, found, err := n.store.GetInto(read.Buffer, read.Partition, read.Key)
	return func() {
		if !n.crashed && !n.isOnlyOwner {
			n.voter.OnRead(read, copied, found, err)
		}
	}
}

func (n *testNode) finishReads() {
	for n.voter.HasQueuedRead() {
		n.beginRead()()
	}
}

func (n *testNode) Now() clock.Instant {
	return clock.Instant{Monotonic: n.cluster.now, Wall: n.cluster.now, Cluster: n.cluster.now}
}

func (n *testNode) Send(to clustermap.Incarnation, _ wire.Lane, message wire.Message) {
	c := n.cluster
	frame := wire.AppendFrame(nil, wire.Header{From: uint64(n.member.Incarnation), To: uint64(to), Epoch: n.clusterMap.Epoch, Version: cmp.Or(c.frameFormat, wire.Version)}, message)
	c.packets = append(c.packets, packet{from: n, to: c.nodes[to-1], kind: message.Kind(), frame: frame})
	c.sentCounts[message.Kind()]++
	c.sentBytes += len(frame)
}

func (n *testNode) IsCongested(peer clustermap.Incarnation) bool {
	return n.cluster.nodes[peer-1].isCongested
}

func (n *testNode) HasConsumed(peer clustermap.Incarnation, _ time.Duration) bool {
	return !n.IsCongested(peer)
}

func (n *testNode) ReportSync(partition clustermap.PartitionID, number uint64, blocked bool) {
	n.reports[partition] = syncReport{number: number, blocked: blocked}
}

func (*testNode) RequestBarrier(clustermap.PartitionID)        {}
func (*testNode) HasPassedBarrier(clustermap.PartitionID) bool { return true }

func (n *testNode) ExpireRecord(key string) bool {
	if !n.refusesHints {
		n.hints = append(n.hints, key)
	}
	return !n.refusesHints
}

func (n *testNode) OnCommitted(key string, version versioned.Version) { n.committed[key] = version }

func (n *testNode) OnLoaded(key string, _ uint64, copied versioned.Copy, found bool) {
	n.loaded[key] = loadResult{copied: copied, found: found}
}

func (n *testNode) OnConfirmed(key string, id uint64) { n.confirmed[key] = id }

func (n *testNode) OnSuperseded(key string, sequence uint64) { n.superseded[key] = sequence }

func (n *testNode) overwrite(key string, base, copied versioned.Copy) {
	n.client.Overwrite(key, base, copied, WriteOptions{})
}

func makeCopy(sequence, counter uint64, value string) versioned.Copy {
	return versioned.Copy{Header: versioned.Header{Version: versioned.Version{Sequence: sequence, Counter: counter}}, Value: value}
}

func makeTombstone(sequence, counter uint64) versioned.Copy {
	tombstone := makeCopy(sequence, counter, "")
	tombstone.Tombstone = true
	return tombstone
}

// noCopy is what requireHeld expects of a key that a node does not hold.
var noCopy versioned.Copy

// Write is Overwrite without a base, which sends the whole value.
func (c *Client) Write(key string, copied versioned.Copy) {
	c.Overwrite(key, versioned.Copy{}, copied, WriteOptions{})
}
