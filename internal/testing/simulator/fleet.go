package simulator

import (
	"fmt"
	"io"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/core"
)

const (
	fleetPartitionCount = 4096
	fleetNodesPerZone   = 10
	fleetStartSpread    = 5 * time.Second
	// fleetSettlingTime lets the coordinators connect to the members.
	fleetSettlingTime = 5 * time.Second
	fleetTimeout      = 2 * time.Minute
)

// RunFleet forms a cluster of nodeCount nodes with the production settings. It
// then kills a node, the Raft leader and a zone, each while the faulty node holds a
// record, and writes the simulated recovery times to report. handshakeTime is the
// CPU time of one side of a TLS handshake.
func RunFleet(seed uint64, nodeCount int, handshakeTime time.Duration, report io.Writer) error {
	if minCount := 2 * fleetNodesPerZone * fullCopyCount; nodeCount < minCount {
		return fmt.Errorf("node count is %d, expected at least %d", nodeCount, minCount)
	}
	c := newCluster(seed, nil)
	return c.catchFailure(func() {
		chosen := newQuietSettings(nodeCount)
		chosen.zoneCount, chosen.partitionCount, chosen.config = nodeCount/fleetNodesPerZone, fleetPartitionCount, core.DefaultConfig()
		chosen.leaseDuration, chosen.maxLatency = chosen.config.Membership.LeaseDuration, 400*time.Microsecond
		chosen.handshakeTime, chosen.immediateNoticeRate = handshakeTime, 1
		c.configure(chosen)
		f := &fleet{workload: newWorkload(c), report: report}
		f.formCluster()
		f.runFor(fleetSettlingTime)
		f.crash("one node", c.nodes[nodeCount-1])
		f.crash("the Raft leader", c.findLeader())
		var zone []*node
		for _, n := range c.nodes {
			if n.zone == c.nodes[nodeCount-2].zone && !n.isRemoved {
				zone = append(zone, n)
			}
		}
		c.settings.immediateNoticeRate = 0 // It loses power.
		f.crash("a zone", zone...)
		f.history.check()
	})
}

type fleet struct {
	*workload
	report io.Writer
}

// measure reports the cost of phase, and fails if it expels more than expulsionCount nodes.
func (f *fleet) measure(name string, expulsionCount int, phase func()) {
	startedAt, frameCount, expulsions := f.now, f.network.countFrames(), f.invariants.expulsionCount
	var epoch uint64
	if f.invariants.newest != nil {
		epoch = f.invariants.newest.Epoch
	}
	phase()
	f.waitUntil(fleetTimeout, f.checkHealth)
	fmt.Fprintf(f.report, "%s: healthy after %v, %d epochs and %d frames\n",
		name, (f.now - startedAt).Round(time.Millisecond), f.invariants.newest.Epoch-epoch, f.network.countFrames()-frameCount)
	if count := f.invariants.expulsionCount - expulsions; count != uint64(expulsionCount) {
		f.fail("%s caused %d expulsions, expected %d", name, count, expulsionCount)
	}
}

func (f *fleet) formCluster() {
	f.measure("formation", 0, func() {
		f.startNode(f.nodes[0])
		for _, n := range f.nodes[1:] {
			f.schedule(f.drawDuration(0, fleetStartSpread), func() { f.startNode(n) })
		}
	})
}

func (f *fleet) crash(name string, faultyNodes ...*node) {
	f.takeOver(faultyNodes[0].process, name)
	f.measure("loss of "+name, len(faultyNodes), func() {
		for _, n := range faultyNodes {
			f.stopNode(n, true)
			n.isRemoved = true
		}
		crashedAt := f.now
		f.takeOver(drawOne(f.random, f.listProcesses()...), name)
		fmt.Fprintf(f.report, "loss of %s: its record was written after %v\n", name, (f.now - crashedAt).Round(time.Millisecond))
	})
}

func (w *workload) takeOver(p *process, key string) {
	token := w.execute(p, &operation{key: key, action: actionAcquire}).token
	w.execute(p, &operation{key: key, action: actionIncrement, token: token})
}

// execute runs the cluster until o has succeeded on p.
func (w *workload) execute(p *process, o *operation) result {
	w.history.recordCall(o)
	// The attempt times out, so the loop ends.
	for pending := w.history.submit(p, o, verificationTimeout, func() {}); !pending.isDone; {
		w.runFor(time.Millisecond)
	}
	if o.err != nil {
		w.fail("%v failed on %s: %v", o, p.node.name, o.err)
	}
	return o.result
}
