package faulttest

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

const (
	// waitTimeout only ends a test that is stuck. It asserts no speed.
	waitTimeout  = 2 * time.Minute
	pollInterval = 25 * time.Millisecond
	// faultDuration outlasts an election followed by an expulsion.
	faultDuration = 1500 * time.Millisecond
	// toleratedPause is the longest pause that must not expel a node.
	toleratedPause = 250 * time.Millisecond
	seedCount      = 3
	// memoryCrashInterval is five times what memory durability assumes between two crashes.
	memoryCrashInterval = 250 * time.Millisecond
)

var durabilities = []roamkv.Durability{roamkv.DiskDurability, roamkv.MemoryDurability}

// getCrashInterval keeps a scenario that crashes several zones within what durability assumes.
func getCrashInterval(durability roamkv.Durability) time.Duration {
	if durability == roamkv.MemoryDurability {
		return memoryCrashInterval
	}
	return 0
}

type clusterOptions struct {
	// nodeCount is 5 if zero. unstartedCount more nodes exist, but are not started.
	nodeCount, unstartedCount int
	// ephemeralCount ephemeral nodes follow all those.
	ephemeralCount int
	// partitionCount is 64 if zero.
	partitionCount int
	// zoneCount zones take the nodes in turn. If it is zero, each node has its own.
	zoneCount int
	// nodesPerVoter is the default of 'roamkv init' if zero.
	nodesPerVoter int
	durability    roamkv.Durability
	// timeout is the nodes' operation timeout, or 2 s if zero.
	timeout time.Duration
	// crashInterval is the least time between two kills.
	crashInterval time.Duration
	// isSerial runs the scenario while no other one runs.
	isSerial bool
	// pinsLayout calls pinLayout before the nodes start.
	pinsLayout bool
	// bypassesProxies connects the nodes directly, for a scenario without faults of links.
	bypassesProxies bool
	// binaryDirectory, if set, holds the executables of the nodes.
	binaryDirectory string
	// isPreviousRelease is set if those executables are of release.Commit.
	isPreviousRelease bool
}

// cluster is a set of real processes, their network and their clients.
type cluster struct {
	t         *testing.T
	options   clusterOptions
	directory string
	nodes     []*node
	// seeds, if not nil, are the nodes that join addresses name.
	seeds   []*node
	network *network
	history *history
	load    *load
	// awaitsRestore or isStandby is set while the nodes must not be ready for clients.
	awaitsRestore, isStandby bool
	isPinned                 atomic.Bool
	// skippedChecks describes the failures that requireUnlessStalled attributed to the machine.
	skippedChecks []string
	// shortStallRefusals describes the failures of K1980, which are reported after all other checks.
	shortStallRefusals []string

	// nextCrashAt is the earliest time of the next kill. crashMutex guards it.
	crashMutex  sync.Mutex
	nextCrashAt time.Time

	goroutines sync.WaitGroup
	closers    []io.Closer
}

// runScenario injects the faults of script into a loaded cluster, repairs them,
// and checks the history.
func runScenario(t *testing.T, options clusterOptions, script func(*cluster)) {
	c := createCluster(t, options)
	c.repairAll()
	c.runRound(script)
	knownissue.AllowFailure(t, "K1980", func(t knownissue.T) { require.Empty(t, c.shortStallRefusals) })
	if len(c.skippedChecks) > 0 {
		t.Skipf("the history is correct, but a stall of the machine prevented these checks: %q", c.skippedChecks)
	}
}

func (c *cluster) runRound(script func(*cluster)) {
	if c.options.binaryDirectory == loggingBinaryDirectory || c.options.binaryDirectory == binaryDirectory && *prefersLogs {
		c.waitUntilLogging()
	}
	c.startLoad()
	c.waitForProgress()
	script(c)
	c.finishRound()
}

// finishRound repairs all faults, stops the load and checks the history.
func (c *cluster) finishRound() {
	c.repairAll()
	c.waitForProgress()
	c.load.stop()
	c.verifyRecords()
	c.history.check(c.t, c.directory)
}

// createCluster creates a cluster without starting its nodes. A failed test keeps its files.
func createCluster(t *testing.T, options clusterOptions) *cluster {
	if testing.Short() {
		t.Skip("the fault suite does not run with -short")
	}
	if !options.isSerial {
		t.Parallel()
	}
	options.nodeCount, options.timeout = cmp.Or(options.nodeCount, 5), cmp.Or(options.timeout, 2*time.Second)
	options.binaryDirectory = cmp.Or(options.binaryDirectory, binaryDirectory)
	if options.durability == "" && *prefersMemory {
		options.durability, options.crashInterval = roamkv.MemoryDurability, memoryCrashInterval
	}
	directory, err := os.MkdirTemp("", "roamkv-faulttest")
	require.NoError(t, err)
	c := &cluster{t: t, options: options, directory: directory, history: newHistory()}
	require.NoError(t, runBinary("credentials", "create", c.getCredentialsDirectory()))
	c.network = newNetwork(c)
	t.Cleanup(c.stopAll)
	stableCount := options.nodeCount + options.unstartedCount
	for index := range stableCount + options.ephemeralCount {
		added := &node{cluster: c, name: fmt.Sprint("node-", index), isRetired: index >= options.nodeCount && index < stableCount, isEphemeral: index >= stableCount}
		added.isEmbedded, added.scalesProcessors = index%3 == 1, index%3 == 2
		added.zone = fmt.Sprint("zone-", index%cmp.Or(options.zoneCount, index+1))
		if added.address = c.network.openProxy(added); options.bypassesProxies {
			added.address = pickAddress(t)
		}
		c.nodes = append(c.nodes, added)
	}
	if options.pinsLayout {
		c.pinLayout()
	}
	c.runInit()
	return c
}

// listFirstCoordinators starts with the bootstrap node.
func (c *cluster) listFirstCoordinators() []*node {
	return c.nodes[:membership.CountFirstCoordinators(c.options.nodeCount)]
}

// runInit creates the cluster on the bootstrap node's empty disk.
func (c *cluster) runInit(extraFlags ...string) {
	var coordinatorNames []string
	for _, n := range c.listFirstCoordinators() {
		coordinatorNames = append(coordinatorNames, n.name)
	}
	if c.options.nodesPerVoter != 0 {
		extraFlags = append(extraFlags, "--nodes-per-voter", strconv.Itoa(c.options.nodesPerVoter))
	}
	require.NoError(c.t, runBinaryFrom(c.options.binaryDirectory, slices.Concat([]string{
		"init", "--nodes", strconv.Itoa(c.options.nodeCount), "--coordinators", strings.Join(coordinatorNames, ","),
		"--partitions", strconv.Itoa(cmp.Or(c.options.partitionCount, 64)),
		"--durability", string(cmp.Or(c.options.durability, roamkv.DiskDurability)),
	}, c.nodes[0].listIdentityFlags(), extraFlags)...))
}

func (c *cluster) stopAll() {
	c.killAll()
	c.network.healLinks()
	if c.load != nil {
		c.load.stop()
	}
	for _, closer := range c.closers {
		closer.Close()
	}
	c.goroutines.Wait()
	if c.t.Failed() {
		c.t.Logf("the logs, disks and failed histories are in %s", c.directory)
	} else {
		require.NoError(c.t, os.RemoveAll(c.directory))
	}
}

func (c *cluster) getCredentialsDirectory() string { return filepath.Join(c.directory, "credentials") }

// runBinary runs one roamkv command.
func runBinary(arguments ...string) error { return runBinaryFrom(binaryDirectory, arguments...) }

func runBinaryFrom(directory string, arguments ...string) error {
	command := exec.Command(filepath.Join(directory, "roamkv"), arguments...)
	command.Env = []string{}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("roamkv %q: %w: %s", arguments, err, output)
	}
	return nil
}

func (c *cluster) logEvent(format string, arguments ...any) {
	c.t.Logf("%s %s", time.Now().Format(timeFormat), fmt.Sprintf(format, arguments...))
}

func (c *cluster) listSeeds() (addresses []string) {
	seeds := c.seeds
	if seeds == nil {
		seeds = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.isRetired || n.isEphemeral })
	}
	for _, seed := range seeds[:min(len(seeds), seedCount)] {
		addresses = append(addresses, seed.address)
	}
	return addresses
}

func (c *cluster) listRunning() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.isRunning() })
}

// pickNode returns a random running node that is not excluded.
func (c *cluster) pickNode(excluded ...*node) *node {
	return pickOne(excludeNodes(c.listRunning(), excluded...))
}

func (c *cluster) findNode(name string) *node {
	index := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name })
	require.NotEqual(c.t, -1, index, "no node is named %q", name)
	return c.nodes[index]
}

func (c *cluster) killAll() {
	for _, n := range c.nodes {
		n.kill()
	}
}

// startStopped starts every node that is neither running nor retired.
func (c *cluster) startStopped() {
	for _, n := range c.nodes {
		if !n.isRunning() && !n.isRetired {
			n.start()
		}
	}
}

// repairAll ends every fault, and waits until the cluster has all its copies.
func (c *cluster) repairAll() {
	c.endFaults()
	c.waitUntilHealthy()
}

func (c *cluster) endFaults() {
	c.logEvent("repair all faults")
	c.network.healLinks()
	for _, n := range c.nodes {
		n.resume()
	}
	for _, n := range c.listRunning() {
		if n.process.Load().isDraining.Load() {
			n.waitForExit()
		}
	}
	c.startStopped()
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if c.t.Failed() {
			c.t.FailNow()
		}
		if time.Now().After(deadline) {
			for _, n := range c.listRunning() {
				c.logEvent("status of %s: %+v", n, n.getStatus())
			}
			c.t.Fatalf("timed out after %v waiting until %s", waitTimeout, description)
		}
	}
}

// waitUntilHealthy waits until the running nodes are the members, and all report
// a healthy cluster at one epoch.
func (c *cluster) waitUntilHealthy() (status admin.Status) {
	c.t.Helper()
	c.waitUntil("the cluster is healthy", func() bool {
		running := c.listRunning()
		for index, n := range running {
			previousEpoch := status.Epoch
			status = n.getStatus()
			if !c.hasExpectedState(&status) || status.Leader == "" ||
				len(status.Nodes) != len(running) || index > 0 && status.Epoch != previousEpoch {
				return false
			}
		}
		return true
	})
	return status
}

func (c *cluster) hasExpectedState(status *admin.Status) bool {
	if c.isStandby {
		return status.State == admin.StateStandby && status.Self.IsReadyForRestore && !status.Self.IsReady
	}
	if c.awaitsRestore {
		return status.State == admin.StateAwaitingRestore && status.Self.IsReadyForRestore && !status.Self.IsReady
	}
	return status.State == admin.StateHealthy && status.Self.IsReady
}

// waitUntilBalanced waits until a healthy cluster has kept its map for longer than the planner delays a rebalance.
func (c *cluster) waitUntilBalanced() (status admin.Status) {
	c.waitUntil("the map stops changing", func() bool {
		previousEpoch := c.waitUntilHealthy().Epoch
		time.Sleep(placement.DefaultConfig().RebalanceDelay * 5 / 4)
		status = c.waitUntilHealthy()
		return status.Epoch == previousEpoch
	})
	return status
}

// waitUntilExpelled waits until another node's map lacks the target.
func (c *cluster) waitUntilExpelled(target *node) {
	c.waitUntil(target.name+" is expelled", func() bool {
		status := c.pickNode(target).getStatus()
		return status.Self.IsReady && getIncarnation(status, target) == 0
	})
}

func (c *cluster) findLeader() *node { return c.findNode(c.waitUntilHealthy().Leader) }

func (c *cluster) listCoordinators(status admin.Status) (coordinators []*node) {
	for _, member := range status.Nodes {
		if member.IsCoordinator {
			coordinators = append(coordinators, c.findNode(member.Name))
		}
	}
	return coordinators
}

// pickNonCoordinator waits until a running node is no coordinator. During a replacement, all may be.
func (c *cluster) pickNonCoordinator() *node {
	var others []*node
	c.waitUntil("a node is no coordinator", func() bool {
		others = excludeNodes(c.listRunning(), c.listCoordinators(c.waitUntilHealthy())...)
		return len(others) > 0
	})
	return pickOne(others)
}

// location names the nodes that have a role for one key.
type location struct {
	home   *node
	voters []*node
}

func (c *cluster) locateKey(key string) (result location) {
	var located admin.Location
	c.waitUntil("a node locates "+key, func() bool {
		var err error
		located, err = c.pickNode().process.Load().admin.LocateRecord(context.Background(), key)
		return err == nil && located.Home != ""
	})
	for _, name := range located.Replicas {
		result.voters = append(result.voters, c.findNode(name))
	}
	result.home = c.findNode(located.Home)
	return result
}

// getIncarnation returns 0 if target is not a member.
func getIncarnation(status admin.Status, target *node) uint64 {
	for _, member := range status.Nodes {
		if member.Name == target.name {
			return member.Incarnation
		}
	}
	return 0
}

func excludeNodes(nodes []*node, excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

func pickOne[T any](choices []T) T { return choices[rand.IntN(len(choices))] }

// repeatUntilStopped calls each step in a loop on its own goroutine. stop waits for them.
func repeatUntilStopped(steps ...func()) (stop func()) {
	var isStopped atomic.Bool
	var loops sync.WaitGroup
	for _, step := range steps {
		loops.Go(func() {
			for !isStopped.Load() {
				step()
			}
		})
	}
	return func() {
		isStopped.Store(true)
		loops.Wait()
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
