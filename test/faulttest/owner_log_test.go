package faulttest

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/protocol/placement"
	"github.com/roamkv/roamkv/internal/testing/mutation"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// The scenarios of this file always have owner logs. The flag -logs gives them to all others.

const logHolderCount = 3

// setMinLogMemberCount gives owner logs to a cluster that is small enough for a test.
func setMinLogMemberCount(count int) mutation.Patch {
	return mutation.Patch{Scope: "protocol/placement", Old: "p.config.MinLogMemberCount", New: fmt.Sprint(count)}
}

// logUnbatchedWrites keeps a light load in the logs (L2).
var logUnbatchedWrites = mutation.Patch{Scope: "protocol/commit", Old: "r.config.OverlapTimeout", New: "0"}

// newLoggingOptions describes a cluster of three zones.
func newLoggingOptions(nodeCount int, durability roamkv.Durability) clusterOptions {
	return clusterOptions{
		nodeCount: nodeCount, zoneCount: 3, durability: durability, crashInterval: getCrashInterval(durability), binaryDirectory: loggingBinaryDirectory,
	}
}

func runWithEachDurability(t *testing.T, nodeCount int, script func(*cluster)) {
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) { runScenario(t, newLoggingOptions(nodeCount, durability), script) })
	}
}

func (n *node) isLogging() bool { return n.readGauge("roamkv_owner_log_active") == 1 }

// waitUntilLogging waits until every running node commits in its only log.
func (c *cluster) waitUntilLogging() (status admin.Status) {
	c.waitUntil("every node has one log", func() bool {
		status = c.waitUntilHealthy()
		return status.Health.Logs == len(status.Nodes) && !slices.ContainsFunc(c.listRunning(), func(n *node) bool { return !n.isLogging() })
	})
	return status
}

func (c *cluster) listHolders(status admin.Status, owner *node) (holders []*node) {
	if member := status.FindMember(owner.name); member != nil {
		for _, name := range member.LogHolders {
			holders = append(holders, c.findNode(name))
		}
	}
	return holders
}

func (c *cluster) hasRunningHolders(status admin.Status, owner *node) bool {
	return len(excludeNodes(c.listRunning(), c.listHolders(status, owner)...)) == len(c.listRunning())-logHolderCount
}

// waitUntilGrouped waits until the nodes form groups of three zones that hold each other's logs (L1).
func (c *cluster) waitUntilGrouped() (status admin.Status) {
	c.waitUntil("the holders form groups", func() bool {
		status = c.waitUntilLogging()
		return !slices.ContainsFunc(c.listRunning(), func(owner *node) bool {
			group, zones := c.listHolders(status, owner), map[string]bool{}
			for _, holder := range group {
				zones[holder.zone] = true
			}
			return len(zones) != logHolderCount || !slices.Contains(group, owner) ||
				slices.ContainsFunc(group, func(partner *node) bool { return !slices.Equal(c.listHolders(status, partner), group) })
		})
	})
	return status
}

// counter is a session that is written many times between two flushes. Its record is
// therefore always dirty, and its latest writes are only in its owner's log.
type counter struct {
	session
	acknowledgedValue atomic.Int64
}

type counters []*counter

const counterKeyPrefix = "counter"

// startCounters opens two counters on each running node, and waits for their first writes.
func (c *cluster) startCounters() (started counters, stop func()) {
	var steps []func()
	for _, owner := range slices.Repeat(c.listRunning(), 2) {
		added := &counter{session: owner.openSession(newKey(counterKeyPrefix))}
		started, steps = append(started, added), append(steps, added.increment)
	}
	stop = repeatUntilStopped(steps...)
	c.t.Cleanup(stop)
	started.waitForWrites(c)
	for _, owner := range c.listRunning() {
		c.waitUntil(owner.name+" has dirty records", func() bool { return !owner.isLogging() || owner.readGauge("roamkv_owner_log_dirty_records") > 0 })
	}
	return started, stop
}

func (k *counter) increment() {
	if reply := k.execute(call.Increment); reply.Outcome == call.Succeeded {
		k.acknowledgedValue.Store(reply.Value)
		time.Sleep(rand.N(2 * maxThinkTime))
	} else {
		time.Sleep(10 * maxThinkTime)
	}
}

// waitForWrites waits until each counter has had a write that began after this call.
func (all counters) waitForWrites(c *cluster) {
	for index, value := range all.listValues() {
		c.waitUntil(all[index].key+" is written", func() bool { return all[index].acknowledgedValue.Load() >= value+2 })
	}
}

func (all counters) listValues() (values []int64) {
	for _, k := range all {
		values = append(values, k.acknowledgedValue.Load())
	}
	return values
}

func (all counters) selectByOwner(owners ...*node) counters {
	return slices.DeleteFunc(slices.Clone(all), func(k *counter) bool { return !slices.Contains(owners, k.node) })
}

// takeOver requires a running node to acquire and write each counter. The history check finds a lost write.
func (all counters) takeOver(c *cluster) {
	for _, k := range all {
		c.pickNode().openSession(k.key)
	}
}

// saveRunningDisk is saveDisk without a restart, so that the copy has the node's current incarnation.
func (n *node) saveRunningDisk() {
	n.pause()
	time.Sleep(pollInterval) // The signal must reach all threads.
	n.copyDirectory(n.getDataDirectory(), n.getDataDirectory()+".old")
	n.resume()
}

// L8. No copy has a seal record, and the changed one lacks acknowledged writes.
func TestLogsOutlastCrashOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, change := range restartChanges[:4] {
		t.Run(change.name, func(t *testing.T) {
			runScenario(t, newLoggingOptions(6, roamkv.DiskDurability), func(c *cluster) {
				for range 2 {
					changed := c.pickNode()
					changed.saveRunningDisk()
					c.waitUntilLogging()
					_, stop := c.startCounters()
					c.killTogether(c.nodes...)
					stop()
					change.inject(changed)
					c.repairAll()
					c.waitForProgress()
				}
			})
		})
	}
}

// One holder of a log stays down and another has an old disk, so only the third has its last writes.
func TestLogsOutlastCrashOfAllNodesWithOldEmptyAndMissingDisks(t *testing.T) {
	options := newLoggingOptions(12, roamkv.DiskDurability)
	options.bypassesProxies, options.pinsLayout = true, true
	runScenario(t, options, func(c *cluster) {
		c.waitUntilGrouped()
		before := c.waitUntilBalanced()
		old, empty, missing := c.chooseBadDisks(before)
		old.saveRunningDisk()
		c.waitUntilGrouped()
		written, stop := c.startCounters()
		isMapUnchanged := c.findNode(before.Leader).getStatus().Epoch == before.Epoch
		c.killTogether(c.nodes...)
		stop()
		old.restoreDisk()
		empty.wipeDisk()
		missing.isRetired = true
		c.startStopped()
		var status admin.Status
		c.waitUntil("the logs are recovered or blocked", func() bool {
			status = c.pickNode().getStatus()
			// Beside a blocked log, the others stay sealed too (L10).
			isOldDiskDetected := slices.ContainsFunc(status.Health.Waiting, func(wait placement.Waiting) bool { return wait.Node == old.name && wait.AdvisesDeclaration() })
			return len(status.Nodes) == len(c.nodes)-1 && (status.Health.SealedLogs == status.Health.BlockedLogs || isOldDiskDetected)
		})
		// A log may wait only if the map names an incarnation or a sync mark that the old disk lacks (L8).
		if status.Health.BlockedLogs > 0 && !isMapUnchanged {
			c.removeNode(missing, "--disk-lost")
			// The leader records a possible loss if it knew of the old disk by then (R23).
			c.waitUntil("the acknowledgement succeeds", func() bool { return c.pickNode().runBinary("acknowledge-loss") == nil })
		}
		written.takeOver(c)
	})
}

// chooseBadDisks keeps the assumption that no log, partition or Raft group has two bad disks.
// missing is no voter, and shares its logs with old. empty is a voter.
func (c *cluster) chooseBadDisks(status admin.Status) (old, empty, missing *node) {
	for _, member := range status.Nodes {
		if member.Replicas > 0 {
			continue
		}
		missing = c.findNode(member.Name)
		group := c.listHolders(status, missing)
		old = pickOne(excludeNodes(group, missing))
		for range 32 {
			voters := c.locateKey(newKey("probe")).voters
			for _, empty := range excludeNodes(voters, slices.Concat(group, c.listCoordinators(status))...) {
				if !slices.Contains(voters, old) {
					return old, empty, missing
				}
			}
		}
	}
	c.t.Fatalf("no three nodes suit in %+v", status.Nodes)
	return nil, nil, nil
}

// Any two copies of a log or a partition suffice, so a missing node blocks nothing (R4).
func TestCrashOfAllNodesDoesNotAwaitMissingHolder(t *testing.T) {
	t.Parallel()
	for name, matches := range map[string]func(admin.Member) bool{
		"voter":        func(member admin.Member) bool { return member.Replicas > 0 },
		"coordinator":  func(member admin.Member) bool { return member.IsCoordinator },
		"other member": func(member admin.Member) bool { return member.Replicas == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			options := newLoggingOptions(12, roamkv.DiskDurability)
			options.bypassesProxies, options.pinsLayout = true, true
			runScenario(t, options, func(c *cluster) {
				members := c.waitUntilBalanced().Nodes
				c.crashAllNodesAndLose(pickOne(slices.DeleteFunc(members, func(member admin.Member) bool { return !matches(member) })))
			})
		})
	}
}

func (c *cluster) crashAllNodesAndLose(member admin.Member) {
	const newKeyCount = 64
	missing := c.findNode(member.Name)
	written, stop := c.startCounters()
	var keys []string
	for _, k := range written {
		keys = append(keys, k.key)
	}
	for range newKeyCount {
		keys = append(keys, newKey("new"))
	}
	c.killTogether(c.nodes...)
	stop()
	missing.isRetired = true
	c.startStopped()

	for _, key := range keys {
		c.pickNode().openSession(key)
	}
	require.Zero(c.t, c.pickNode().getStatus().Health.BlockedLogs)
}

// One copy of a log could be old, so it waits for a second or for a declaration (L8).
func TestLogWithOneCopyWaitsForDeclaration(t *testing.T) {
	options := newLoggingOptions(12, roamkv.DiskDurability)
	options.bypassesProxies, options.pinsLayout = true, true
	runScenario(t, options, func(c *cluster) {
		c.waitUntilGrouped()
		written, stop := c.startCounters()
		c.waitUntilBalanced()
		status := c.waitUntilGrouped()
		var missing []*node
		for _, member := range status.Nodes {
			// The first is no voter, since a partition that loses two disks can lose writes.
			first := c.findNode(member.Name)
			partners := excludeNodes(c.listHolders(status, first), first)
			if coordinators := c.listCoordinators(status); member.IsCoordinator && len(coordinators) <= 4 {
				// The other coordinators must be a majority.
				partners = excludeNodes(partners, coordinators...)
			}
			if member.Replicas == 0 && len(partners) > 0 {
				missing = []*node{first, partners[0]}
			}
		}
		require.NotEmpty(c.t, missing)
		c.killTogether(c.nodes...)
		stop()
		for _, n := range missing {
			n.isRetired = true
		}
		c.startStopped()
		// An owner has two logs if the leader replaced a holder between the kills.
		c.waitUntil("the status names the missing holders", func() bool {
			health := c.pickNode().getStatus().Health
			return health.BlockedLogs >= logHolderCount && len(health.Waiting) == len(missing) && health.Waiting[0].Logs == health.BlockedLogs
		})
		require.True(t, c.pickNode().execute(call.Request{Action: call.Get, Key: written.selectByOwner(missing[0])[0].key}).IsRetryable())
		survivor := excludeNodes(c.listHolders(status, missing[0]), missing...)[0]
		c.waitUntil("the metrics show the blocked logs", func() bool {
			return int(survivor.readGauge("roamkv_owner_logs_blocked")) == survivor.getStatus().Health.BlockedLogs
		})
		var blocked admin.Status
		c.waitUntil("only the missing holders are absent", func() bool {
			blocked = survivor.getStatus()
			return len(blocked.Absent) == len(missing) && len(blocked.Nodes) == len(c.nodes)-len(missing) && blocked.State != admin.StateUnknown
		})
		require.Equal(t, admin.StateUnavailable, blocked.State)
		require.False(t, blocked.Self.IsReady, "a roll must not restart the node that has the only copy")
		require.Error(t, runBinary("safe-to-stop", survivor.name, "--address", survivor.process.Load().httpAddress))

		for _, n := range missing {
			c.removeNode(n, "--disk-lost")
		}
		written.takeOver(c)
		c.acknowledgeDataLoss() // The last holder's disk could have been old (R23).
	})
}

func TestLogsOutlastLossOfZone(t *testing.T) {
	runWithEachDurability(t, 9, func(c *cluster) {
		for _, isCrash := range []bool{true, false} {
			c.waitUntilGrouped()
			lost := c.listZone(c.pickNode().zone)
			written, stop := c.startCounters()
			if isCrash {
				c.killTogether(lost...)
			} else {
				c.network.isolateNodes(linkDropping, lost...)
			}
			survivors := excludeNodes(c.nodes, lost...)
			for _, k := range written.selectByOwner(lost...) {
				pickOne(survivors).openSession(k.key)
			}
			c.waitUntil("the survivors hold their own logs", func() bool {
				return survivors[0].getStatus().Health.Logs == len(survivors) && survivors[0].isLogging()
			})
			stop()
			c.repairAll()
		}
	})
}

func TestHolderWithSlowDiskIsReplaced(t *testing.T) {
	runHolderFault(t, func(holder *node) (repair func()) {
		setDelay := func(delay time.Duration) {
			require.NoError(holder.cluster.t, (*holder.process.Load().connection.Load()).(rpcConnection).Call("Service.SetSyncDelay", delay, new(struct{})))
		}
		setDelay(300 * time.Millisecond)
		return func() { setDelay(0) }
	})
}

// runHolderFault requires all writes to continue beside a holder's bad disk, and its logs to move (L3, L7).
// An owner then crashes, so that its new log must have its writes.
func runHolderFault(t *testing.T, inject func(holder *node) (repair func())) {
	options := newLoggingOptions(6, roamkv.DiskDurability)
	options.isSerial = true
	runScenario(t, options, func(c *cluster) {
		holder := c.nodes[1] // It is embedded.
		partner := excludeNodes(c.listHolders(c.waitUntilGrouped(), holder), holder)[0]
		written, stop := c.startCounters()
		repair := inject(holder)
		written.waitForWrites(c)
		c.waitUntil(holder.name+" holds no log", func() bool {
			status := partner.getStatus()
			return !slices.ContainsFunc(c.nodes, func(owner *node) bool {
				holders := c.listHolders(status, owner)
				return len(holders) == 0 || slices.Contains(holders, holder) || !owner.isLogging()
			})
		})
		written.waitForWrites(c)
		partner.kill()
		stop()
		repair()
		written.takeOver(c)
	})
}

// L3 needs no lease and no leader. The owners then crash with records that they could not flush.
func TestLoggedWritesOutlastLossOfMostCoordinators(t *testing.T) {
	options := newLoggingOptions(12, roamkv.DiskDurability)
	options.pinsLayout = true
	runScenario(t, options, func(c *cluster) {
		c.waitUntilGrouped()
		before := c.waitUntilBalanced()
		coordinators := c.listCoordinators(before)
		// The dead ones share as few groups as they can, so one group is intact.
		slices.SortFunc(coordinators, func(a, b *node) int {
			return slices.Compare(before.FindMember(a.name).LogHolders, before.FindMember(b.name).LogHolders)
		})
		written, stop := c.startCounters()
		c.network.resetSilence()
		if c.killCoordinators(before, coordinators[:len(coordinators)/2+1]) {
			owners := slices.DeleteFunc(c.listRunning(), func(n *node) bool { return !c.hasRunningHolders(before, n) })
			require.NotEmpty(t, owners)
			entryCount := owners[0].readCounter("roamkv_owner_log_entries_total")
			written.selectByOwner(owners...).waitForWrites(c)
			require.Greater(t, owners[0].readCounter("roamkv_owner_log_entries_total"), entryCount)
			c.killTogether(owners...)
		}
		stop()
	})
}

// L13. The second backup begins just after an owner's crash, while its log is sealed.
func TestBackupsAndScansHaveLoggedWrites(t *testing.T) {
	runWithEachDurability(t, 6, func(c *cluster) {
		written, stop := c.startCounters()
		stopScans := c.repeatSteps((&scanChecker{cluster: c}).writeAndScan)
		defer stopScans()
		address := c.nodes[0].process.Load().httpAddress
		minValues := map[string][]int64{}
		for _, crashed := range [][]*node{nil, c.nodes[5:]} {
			path := filepath.Join(c.directory, newKey("backup"))
			written.waitForWrites(c)
			c.killTogether(crashed...)
			minValues[path] = written.listValues()
			require.NoError(c.t, runBinary("backup", path, "--address", address))
		}
		stop()

		c.finishRound()
		for path, expected := range minValues {
			require.NoError(c.t, runBinary("restore", path, "--prefix", counterKeyPrefix, "--address", address))
			for index, k := range written {
				require.GreaterOrEqual(c.t, c.nodes[0].attemptUntilAnswered(call.Get, k.key).Value, expected[index], "%s in %s", k.key, path)
				c.nodes[0].attemptUntilAnswered(call.Delete, k.key)
			}
		}
		c.history = newHistory()
		c.startLoad()
	})
}

// attemptUntilAnswered records nothing.
func (n *node) attemptUntilAnswered(action call.Action, key string) (reply call.Reply) {
	n.cluster.waitUntil(fmt.Sprint(n, " answers for ", key), func() bool {
		reply = n.attemptCall(call.Request{Action: action, Key: key})
		return !reply.IsRetryable()
	})
	return reply
}

// L7. The timeout is long, as in TestRollingRestartWithDrain.
func TestRollByZoneKeepsLogs(t *testing.T) {
	options := newLoggingOptions(9, roamkv.DiskDurability)
	options.timeout = retryWindow / 2
	runScenario(t, options, func(c *cluster) {
		for _, first := range c.nodes[:options.zoneCount] {
			drained := c.listZone(first.zone)
			c.waitUntilGrouped()
			c.waitUntil("the stop of "+first.zone+" is safe", func() bool {
				return runBinary("safe-to-stop", "--zone", first.zone, "--address", first.process.Load().httpAddress) == nil
			})
			c.network.resetSilence()
			written, stop := c.startCounters()
			for _, n := range drained {
				n.beginDrain()
			}
			for _, n := range drained {
				n.waitForExit()
			}
			kept := written.selectByOwner(excludeNodes(c.nodes, drained...)...)
			kept.waitForWrites(c)
			c.repairAll()
			stop()
			for _, k := range kept {
				isFailure := func(o *operation) bool { return o.Reply.Outcome != call.Succeeded }
				c.requireNoFailureUnlessStalled(k.key, isFailure, "a roll causes no error in other zones", drained...)
			}
		}
		c.waitUntilGrouped()
	})
}

// L1. Logs begin at six members here, and so end below four. The last departure is a crash.
func TestLogsBeginAndEndWithClusterSize(t *testing.T) {
	directory := buildPatchedBinaries(t, setMinLogMemberCount(6), logUnbatchedWrites)
	runScenario(t, clusterOptions{nodeCount: 5, unstartedCount: 1, zoneCount: 3, binaryDirectory: directory}, func(c *cluster) {
		written, stop := c.startCounters()
		defer stop()
		defer c.repeatSteps((&scanChecker{cluster: c}).writeAndScan)()
		require.Zero(t, c.waitUntilBalanced().Health.Logs)
		for range 2 {
			for _, n := range c.nodes[3:] {
				n.isRetired = false
			}
			c.repairAll()
			c.waitUntilLogging()
			for _, n := range c.nodes[4:] {
				n.isRetired = true
				n.beginDrain()
				n.waitForExit()
				c.waitUntilLogging()
			}
			c.nodes[3].isRetired = true
			c.nodes[3].kill()
			c.waitUntil("the logs end", func() bool { return c.waitUntilHealthy().Health.Logs == 0 })
			written.selectByOwner(c.nodes[:3]...).waitForWrites(c)
		}
	})
}
