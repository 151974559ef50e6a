package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

const (
	clusterID = "simulated"
	// maxSeedCount limits the seeds of a node in a large cluster.
	maxSeedCount = maxSmallNodeCount
)

// node is a machine, which outlives its processes.
type node struct {
	name, zone string
	// address is that of the running process, or else of the next one.
	address string
	clock   machineClock
	disk    *disk
	// backup is an old copy of disk, or nil.
	backup *disk
	// process is nil while the node is down.
	process *process
	// replacedProcess is paused on another disk while process runs under its name, or is nil.
	replacedProcess *process
	// isRemoved is set if the node is not expected to return.
	isRemoved bool
	// An ephemeral node starts on an empty disk, and under a new name unless keepsName is set.
	isEphemeral, keepsName bool
}

// cluster is the whole simulated system.
type cluster struct {
	// extraFaults are drawn in addition to the usual ones, so that they change no other run.
	extraFaults []fault
	// shardRandom is nil if every process has the shards of settings.config.
	shardRandom *rand.Rand
	// adjustSettings, if not nil, changes those that configure gets.
	adjustSettings func(*settings)
	scheduler
	settings   settings
	nodes      []*node
	network    network
	invariants *invariants
	appends    appendIndex
	sentWrites writeIndex
	// clients is nil while the cluster forms.
	clients *workload
	onEvent func(clientapi.Event)
	// firstDisk is the disk of the first node as of the creation of the cluster.
	firstDisk    *disk
	addressCount int
	// ephemeralNameCount is the number of names that ephemeral nodes have taken.
	ephemeralNameCount int
	// acceptsClocks is set if an operator ends each wait for the wall clocks (T6).
	acceptsClocks bool
	// lacksTimeDaemons is set if no wall clock is synchronized, whatever the settings.
	lacksTimeDaemons bool
	counters         map[string]uint64
	trace            io.Writer
}

func newCluster(seed uint64, trace io.Writer) *cluster {
	c := &cluster{trace: trace, appends: newAppendIndex(), sentWrites: writeIndex{}, counters: map[string]uint64{}}
	c.random = rand.New(rand.NewPCG(seed, 0x9e3779b97f4a7c15))
	c.network = network{cluster: c, listeners: map[string]*node{}, replayable: map[stream][]*packet{}}
	c.invariants = newInvariants(c)
	return c
}

// configure creates the nodes, and the cluster on the first node's disk.
func (c *cluster) configure(chosen settings) {
	if c.adjustSettings != nil {
		c.adjustSettings(&chosen)
	}
	c.settings, c.network.maxLatency = chosen, chosen.maxLatency
	c.tracef("settings %+v", chosen)
	for range chosen.nodeCount {
		c.addNode()
	}
	c.createCluster(c.nodes[0])
	c.firstDisk = c.nodes[0].disk.clone(0)
}

// createCluster gives bootstrapNode a new disk with the first log of the cluster.
func (c *cluster) createCluster(bootstrapNode *node) {
	chosen, coordinatorNames := &c.settings, []string{bootstrapNode.name}
	for _, n := range c.nodes {
		if n.name != bootstrapNode.name && len(coordinatorNames) < membership.CountFirstCoordinators(chosen.initialNodeCount) {
			coordinatorNames = append(coordinatorNames, n.name)
		}
	}
	bootstrapNode.disk = newEmptyDisk()
	err := membership.CreateCluster(c.buildConfig(bootstrapNode).Membership, clustermap.Settings{
		ClusterID: clusterID, PartitionCount: chosen.partitionCount, InitialNodeCount: uint32(chosen.initialNodeCount),
		MemoryDurability: chosen.memoryDurability, FirstHomeTerm: chosen.firstHomeTerm, NodesPerVoter: chosen.nodesPerVoter,
		CounterBits: chosen.counterBits, AwaitedBackup: chosen.awaitedBackup,
	}, coordinatorNames, bootstrapNode.disk)
	if err != nil {
		c.fail("create the cluster: %v", err)
	}
}

func (c *cluster) addNode() *node {
	index := len(c.nodes)
	added := &node{
		name: fmt.Sprintf("n%d", index), zone: fmt.Sprintf("z%d", index%c.settings.zoneCount), disk: newEmptyDisk(),
		clock: machineClock{
			scheduler: &c.scheduler,
			drift:     drawOne(c.random, -1, 1, 2*c.random.Float64()-1) * c.settings.maxDrift,
			wallSkew:  c.drawDuration(-c.settings.maxSkew, c.settings.maxSkew),
		},
	}
	c.nodes = append(c.nodes, added)
	c.assignAddress(added)
	return added
}

// assignAddress gives a node that is down an address that was never used.
func (c *cluster) assignAddress(n *node) {
	c.addressCount++
	c.moveNode(n, fmt.Sprintf("%s:%d", n.name, c.addressCount))
}

// moveNode gives a node that is down an address that no node has.
func (c *cluster) moveNode(n *node, address string) {
	delete(c.network.listeners, n.address)
	n.address = address
	c.network.listeners[address] = n
}

// countNodes returns the number of stable nodes that belong in the cluster.
func (c *cluster) countNodes() (count int) {
	for _, n := range c.nodes {
		if !n.isRemoved && !n.isEphemeral {
			count++
		}
	}
	return count
}

// listSeeds returns the current addresses of the first stable nodes, whether or not they have joined.
func (c *cluster) listSeeds() (seeds []string) {
	stable := c.listStableNodes()
	for _, seed := range stable[:min(len(stable), maxSeedCount)] {
		seeds = append(seeds, seed.address)
	}
	return seeds
}

func (c *cluster) buildConfig(n *node) core.Config {
	config := c.settings.config
	identity := &config.Membership
	identity.Name, identity.Zone, identity.Address, identity.ClusterID = n.name, n.zone, n.address, clusterID
	identity.Random = rand.New(rand.NewPCG(c.random.Uint64(), c.random.Uint64()))
	identity.Seeds = c.listSeeds()
	identity.IsEphemeral, identity.HasDefaultZone = n.isEphemeral, c.settings.zoneCount <= fullCopyCount && !n.isEphemeral
	identity.IsWallClockSynchronized = func() bool { return c.isWallClockSynchronized(n) }
	identity.ReadBootClock = n.clock.readBootClock
	c.drawShards(&config)
	config.Logger = c.newLogger(n)
	identity.Logger = config.Logger
	return config
}

func (c *cluster) startNodes() {
	for _, n := range c.nodes {
		c.startNode(n)
	}
}

// startNode starts a process on n, unless one is running.
func (c *cluster) startNode(n *node) {
	if len(c.listProcesses()) == 0 {
		c.invariants.restartedAt = c.now
	}
	if n.process != nil {
		return
	}
	if n.isEphemeral {
		c.resetEphemeralNode(n)
	}
	c.tracef("%s starts at %s", n.name, n.address)
	if n.clock.resume(); n.replacedProcess == nil {
		n.clock.startProcess(c.drawDuration(0, time.Second))
	}
	p := &process{cluster: c, node: n, address: n.address, zone: n.zone, disk: n.disk, hadEmptyDisk: len(n.disk.controlLog) == 0}
	p.connections.readyAt = map[*process]time.Duration{}
	p.disk.replicas.MaxUnsynced = c.settings.maxUnsynced
	config := c.buildConfig(n)
	p.seeds = config.Membership.Seeds
	config.ExitWatcher, config.Ownership.EventSink = &p.watcher, eventSink{p}
	var err error
	p.core, err = core.New(config, p, observedStore{p.disk.replicas, c.invariants, &p.step}, p, core.Stored{MembershipEntries: n.disk.controlLog, HolderWrites: n.disk.holderLog})
	if err != nil {
		c.fail("start %s: %v", n.name, err)
	}
	if p.step.index = 1; c.settings.checksRules() {
		p.ruleCheckers = newRuleCheckers(p)
	}
	n.process, n.isRemoved = p, false
	p.startTicks()
}

// stopNode kills the process of n, if it has one. If losesData is set, only a
// random prefix of the store's unsynced mutations survives. It may be called
// in the middle of a step of that process.
func (c *cluster) stopNode(n *node, losesData bool) {
	p := n.process
	if p == nil {
		return
	}
	unsyncedCount := n.disk.replicas.CountUnsynced()
	keptCount := unsyncedCount
	if losesData {
		keptCount = drawOne(c.random, 0, c.random.IntN(keptCount+1))
		n.clock.reboot()
	} else {
		p.persistHolderWrites()
	}
	c.tracef("%s stops, and keeps %d of %d unsynced mutations", n.name, keptCount, unsyncedCount)
	n.disk = n.disk.clone(keptCount)
	p.isDead, n.process = true, nil
	p.scheduleExitNotice()
	c.schedule(0, func() {
		c.collectStats(p)
		for _, pending := range p.attempts {
			pending.abandon()
		}
		for _, read := range p.barrierReads {
			read.abandon()
		}
	})
}

// collectStats checks and counts what the last incarnation of p did.
func (c *cluster) collectStats(p *process) {
	stats := p.core.Stats()
	c.invariants.checkHops(p, stats.Ownership)
	c.counters["handovers"] += stats.Ownership.MovesIn
	c.counters["purged tombstones"] += stats.Voter.PurgedTombstones
	c.counters["copies fetched"] += stats.Voter.FetchedCopies
	c.counters["expiry hints"] += stats.Voter.ExpiryHints
	c.counters["patches"] += stats.Client.Patches
	c.counters["refused patches"] += stats.Client.RefusedPatches
	c.counters["loads"] += stats.Ownership.Loads
	c.counters["delayed loads"] += stats.Client.DelayedLoads
	c.counters["forwarded operations"] += stats.Ownership.ForwardedOperations
	c.counters["confirmations"] += stats.Ownership.Confirmations
	c.counters["idle releases"] += stats.Ownership.Releases
	c.counters["frames deferred for a map"] += stats.DeferredFrames
	c.counters["Raft log compactions"] += stats.Membership.Compactions
}

// listProcesses returns the processes that have not been killed.
func (c *cluster) listProcesses() []*process {
	processes := make([]*process, 0, len(c.nodes))
	for _, n := range c.nodes {
		if n.process != nil {
			processes = append(processes, n.process)
		}
	}
	return processes
}

// findNode returns the node of a member of the newest map, or nil.
func (c *cluster) findNode(incarnation clustermap.Incarnation) *node {
	if p := c.invariants.incarnations[incarnation]; p != nil {
		return p.node
	}
	return nil
}

// findLeader returns the running Raft leader with the highest term, or nil.
func (c *cluster) findLeader() *node {
	var leader *node
	var highestTerm uint64
	for _, p := range c.listProcesses() {
		if status := p.core.Status(); status.IsLeader && status.Term > highestTerm {
			leader, highestTerm = p.node, status.Term
		}
	}
	return leader
}

func (c *cluster) runFor(duration time.Duration) {
	deadline := c.now + duration
	for c.hasEventBy(deadline) {
		c.runNext()
	}
	c.now = deadline
}

// waitUntil runs until check returns nil, and fails with its last error after timeout.
func (c *cluster) waitUntil(timeout time.Duration, check func() error) {
	for deadline := c.now + timeout; ; c.runFor(2 * tickInterval) {
		err := check()
		if err == nil {
			return
		}
		if c.now >= deadline {
			c.fail("P5: after %v without faults, %v", timeout, err)
		}
	}
}
