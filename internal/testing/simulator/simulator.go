// Package simulator runs whole clusters of real cores on one goroutine, with
// simulated clocks, disks and network. A seed determines a schedule: the
// cluster's shape, its settings, the workload, the faults and every delay.
//
// A schedule forms a cluster, injects faults under load, heals them, and then
// requires every node to find and move every record. The global invariants
// (invariants.go) and the protocol's rules (step.go) are checked after every step, and
// the clients' history at the end (model.go). The odd seeds have one kind of
// fault, and also check availability (experiment.go). In the others, faults overlap.
// They target an owner, a home, a voter or the leader, often just after a given
// message or a change of incarnation:
//
//	process   crash, power loss, pause, suspend, a slow CPU; a late, lost or false exit notice
//	network   loss, delay, replay, reordering; full, one-way and partial partitions;
//	          a new or reused address
//	disk      lost unsynced writes; an old, empty, corrupt, slow, hung or full disk; failing reads
//	clock     rate drift; wall clocks that step by hours; an operator's step of cluster time
//	operator  drain, join, removal, a change of zone or settings, a disk declared lost that returns;
//	          an upgrade from the former format
//	log       several holders of an owner log fail just after a write, or during its recovery
//	ephemeral many such nodes start, drain or crash at once; one takes the name of a stable node
//	shards    another number of them at each start
//	client    a burst of requests or scans, with windows of one slot and short deadlines; a reader of the
//	          change feed that changes nodes and repeats pages
//
// The simulator does not run node, storage or transport, and it interleaves only
// whole calls into a core. Request ids expire only in a third of the runs.
package simulator

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"
)

const (
	// convergenceTimeout is how long a cluster without faults may take to become
	// healthy. It exceeds the longest rejoin back-off.
	convergenceTimeout = 20 * time.Second
	// verificationTimeout limits the final phase.
	verificationTimeout = 20 * time.Second
)

// Result is the outcome of one schedule.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// Digest covers the content and time of every frame. Equal seeds give equal digests.
	Digest uint64
	// Counters says what the schedule exercised.
	Counters map[string]uint64
}

// Run runs the schedule of seed. If trace is not nil, it receives every step.
// Runs share no state, so they may be concurrent.
func Run(seed uint64, trace io.Writer) Result {
	c := newCluster(seed, trace)
	c.varyShardCounts(seed)
	err := c.catchFailure(func() {
		switch {
		case c.drawChance(faultPairRate):
			runFaultPair(c, hasEphemeralNodes(seed))
		case seed%2 == 1:
			// In rotation, so that a short range of seeds has every experiment.
			rotation, index := seed/2/uint64(len(experimentPlans)), seed/2%uint64(len(experimentPlans))
			runExperiment(c, experimentPlans[index], experimentCoordinatorCounts[rotation%uint64(len(experimentCoordinatorCounts))])
		default:
			runFaultRounds(c, hasEphemeralNodes(seed))
		}
	})
	c.counters["simulated milliseconds"] = uint64(c.now.Milliseconds())
	c.counters["frames"] = c.network.countFrames()
	c.counters["expulsions"] = c.invariants.expulsionCount
	return Result{Err: err, Digest: c.network.digest, Counters: c.counters}
}

func runFaultRounds(c *cluster, addsEphemeralNodes bool) {
	var outdated []*process
	if c.drawChance(logRate) {
		c.configure(drawLogSettings(c.random))
	} else if chosen := drawSettings(c.random); c.drawChance(upgradeRate) {
		outdated = c.configureForUpgrade(chosen)
	} else {
		chosen.drawTimedIDs(c.random)
		c.configure(chosen)
	}
	c.startNodes()
	if !c.settings.faultsDuringFormation {
		c.awaitHealth()
	}
	if addsEphemeralNodes && c.settings.initialNodeCount > 1 {
		c.startEphemeralNodes(1 + c.random.IntN(maxEphemeralCount-2))
		c.superviseEphemeralNodes()
		c.runFor(c.drawDuration(0, 2*c.settings.leaseDuration))
	}
	clients := newWorkload(c)
	injector := newInjector(clients)
	var reader *feedReader
	if c.drawChance(feedRate) {
		reader = startFeedReader(clients)
	}
	for round := range c.settings.roundCount {
		c.tracef("round %d begins", round)
		// The fault model allows one bad disk until the cluster has repaired it.
		injector.start(c.countNodes() > 1 && (round > 0 || !c.settings.faultsDuringFormation))
		injector.scheduleUpgrades(outdated)
		clients.start()
		formatVersion := c.invariants.newest.GetFormatVersion()
		c.runFor(c.settings.faultPhase)
		if c.invariants.newest.GetFormatVersion() > formatVersion && !c.settings.faultsDuringFormation {
			c.counters["format raised among faults"]++
		}
		c.tracef("faults end")
		injector.heal()
		c.runFor(c.drawSkewedDuration(2 * c.settings.leaseDuration))
		clients.stop()
		c.awaitHealth()
	}
	if reader != nil {
		reader.finishRounds()
	}
	clients.verify()
}

// violation is the panic value that ends a run at its first failed check.
type violation struct{ error }

// fail ends the run. It may be called under a core's mutex, because no core is
// used afterwards.
func (c *cluster) fail(format string, arguments ...any) {
	panic(violation{fmt.Errorf(format, arguments...)})
}

// catchFailure returns the violation or the panic of run, if any.
func (c *cluster) catchFailure(run func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %w", c.now.Round(time.Microsecond), cause.error)
		default:
			err = fmt.Errorf("at %v: panic: %v\n%s", c.now.Round(time.Microsecond), cause, debug.Stack())
		}
	}()
	run()
	return nil
}
