package simulator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// injector chooses faults, their targets and their times. Each run enables a
// random subset of the faults, so that some runs have many of one kind.
type injector struct {
	*cluster
	// faults has the tables of faults, to which their functions cannot refer.
	faults       []fault
	weights      []int
	meanInterval time.Duration
	// maxActiveCount keeps most runs available enough for operations to race
	// with the faults.
	maxActiveCount, activeCount int
	// canSuspend excludes jumps of the wall clock: a suspend that such a jump
	// hides is outside the fault model.
	canSuspend bool

	// round rises with every start and heal, and cancels what was scheduled.
	round int
	// mayDamageDisk is set while the fault model allows a bad disk.
	mayDamageDisk bool
	drainingCount int
	lastTarget    *node
	// formerAddress is the address that a node last gave up, or empty.
	formerAddress string
	// repairs end the active faults. Each does nothing the second time.
	repairs []func()
}

func newInjector(clients *workload) *injector {
	clients.acceptsClocks = clients.settings.hasWrongClocks || clients.settings.maxDrift != 0 || !clients.hasTimeDaemons()
	c := clients.cluster
	j := &injector{
		cluster:        c,
		maxActiveCount: drawOne(c.random, 1, 1, 2, 2, 3, 100),
		faults:         slices.Concat(generalFaults, logFaults),
		meanInterval:   drawOne[time.Duration](c.random, 1, 2, 4, 8) * c.settings.leaseDuration / 4,
		canSuspend:     c.drawChance(0.5),
	}
	if slices.ContainsFunc(c.nodes, isEphemeral) {
		j.faults = append(j.faults, ephemeralFaults...)
	}
	j.faults = append(j.faults, c.extraFaults...)
	for index, kind := range j.faults {
		j.weights = append(j.weights, drawOne(c.random, 0, 0, 1, 4)*kind.weight)
		if c.settings.favorsLogFaults && index >= len(generalFaults) {
			j.weights[index] += logFaultFactor * kind.weight
		}
	}
	j.weights[c.random.IntN(len(j.weights))]++
	return j
}

// start begins a fault phase. isHealthy says that all data has a second copy.
func (j *injector) start(isHealthy bool) {
	j.round++
	j.mayDamageDisk = isHealthy
	j.degradeNetwork()
	for _, n := range j.nodes {
		if isHealthy && n.backup == nil {
			n.backup = n.disk.clone(0)
		}
	}
	j.scheduleNextFault()
}

// heal ends all faults, and starts the nodes that are down.
func (j *injector) heal() {
	j.round++
	j.network.quality, j.network.qualityByKind, j.network.intercept = linkQuality{}, [256]*linkQuality{}, nil
	j.network.slowSender = nil
	j.invariants.onMapChange, j.invariants.onIncarnationChange, j.clients.onWrite = nil, nil, nil
	for _, p := range j.listProcesses() {
		p.onControlWrite = nil
	}
	for _, repair := range j.repairs {
		repair()
	}
	j.repairs = nil
}

// scheduleInRound runs action after delay, unless the fault phase has ended.
func (j *injector) scheduleInRound(delay time.Duration, action func()) {
	round := j.round
	j.schedule(delay, func() {
		if j.round == round {
			action()
		}
	})
}

// drawFaultDuration makes many faults shorter than a lease, and many longer.
func (j *injector) drawFaultDuration() time.Duration {
	lease := j.settings.leaseDuration
	return drawOne(j.random, j.drawSkewedDuration(lease), j.drawDuration(lease, 2*lease), j.drawDuration(lease, 7*lease))
}

func (j *injector) scheduleRepair(end func()) { j.scheduleRepairAfter(j.drawFaultDuration(), end) }

// scheduleRepairAfter runs end once: after delay, when the fault phase ends, or
// when the result is called.
func (j *injector) scheduleRepairAfter(delay time.Duration, end func()) (repair func()) {
	j.activeCount++
	repair = sync.OnceFunc(func() {
		j.activeCount--
		end()
	})
	j.repairs = append(j.repairs, repair)
	j.schedule(delay, repair)
	return repair
}

func (j *injector) scheduleNextFault() {
	// Two faults often come in quick succession.
	delay := drawOne(j.random, j.drawDuration(0, 3*j.meanInterval), j.drawDuration(0, 2*j.meanInterval), j.drawSkewedDuration(j.meanInterval))
	j.scheduleInRound(delay, func() {
		j.allowNextBadDisk()
		kind := j.drawFault()
		injectSoon := func() {
			j.scheduleInRound(j.drawSkewedDuration(8*j.settings.maxLatency), func() { j.inject(kind, j.drawTarget()) })
		}
		switch j.random.IntN(5) {
		case 0:
			j.runAtNextFrame(j.drawKind(), func(target *node) { j.inject(kind, target) })
		case 1:
			j.invariants.onMapChange = injectSoon
		case 2:
			j.clients.onWrite = injectSoon
		case 3:
			j.injectAtHolder(kind)
		default:
			injectSoon()
		}
		if j.drawChance(0.3) {
			j.invariants.onIncarnationChange = func(n *node) {
				j.scheduleInRound(j.drawSkewedDuration(4*j.settings.maxLatency), func() { j.inject(kind, n) })
			}
		}
		if n := drawOne(j.random, j.nodes...); n.backup != nil && j.drawChance(0.3) {
			n.backup = n.disk.clone(0)
		}
		j.scheduleNextFault()
	})
}

func (j *injector) drawFault() fault { return j.faults[drawWeighted(j.random, j.weights)] }

// allowNextBadDisk allows another bad disk once the cluster has repaired all faults.
func (j *injector) allowNextBadDisk() {
	if !j.mayDamageDisk && j.activeCount == 0 && j.countNodes() > 1 && j.checkHealth() == nil {
		j.mayDamageDisk = true
	}
}

func (j *injector) inject(kind fault, target *node) {
	if target == nil || target.process == nil || j.activeCount >= j.maxActiveCount {
		return
	}
	j.tracef("fault: %s, target %s", kind.name, target.name)
	j.counters["fault: "+kind.name]++
	for _, k := range slices.Clone(j.clients.activeKeys) {
		if j.findOwner(k) == target.process {
			j.scheduleInRound(j.drawSkewedDuration(j.settings.leaseDuration), func() { j.clients.drawRetirement(k) })
		}
	}
	j.lastTarget = target
	kind.inject(j, target)
}

// injectAtHolder first gives its target handles, and uses them around the fault.
func (j *injector) injectAtHolder(kind fault) {
	w, p, lease := j.clients, j.clients.drawProcess(), j.settings.leaseDuration
	if p == nil || j.activeCount >= j.maxActiveCount {
		return
	}
	for _, k := range w.activeKeys[max(0, len(w.activeKeys)-maxRetainedHandles/2):] {
		if k.pendingCount < maxPendingPerKey {
			w.runAcquire(p, k, &operation{key: k.name, action: actionAcquire}, 1)
		}
	}
	j.scheduleInRound(j.drawDuration(lease/10, lease/2), func() {
		w.useHandles(p)
		j.inject(kind, p.node)
		j.scheduleInRound(j.drawSkewedDuration(2*lease), func() { w.useHandles(p) })
	})
}

// injectSecondFault sometimes adds a fault at target while a change of duration is under way.
func (j *injector) injectSecondFault(target *node, duration time.Duration) {
	if j.drawChance(0.5) {
		j.scheduleInRound(j.drawSkewedDuration(duration), func() { j.inject(j.drawFault(), target) })
	}
}

// runAtNextFrame calls action with the sender or receiver of the next frame of the kind
// trigger. That hits short phases, such as a handover or a copy.
func (j *injector) runAtNextFrame(trigger wire.Kind, action func(*node)) {
	j.network.intercept = func(sent *packet) bool {
		if sent.getKind() == trigger {
			j.network.intercept = nil
			target := drawOne(j.random, sent.source, cmp.Or(j.network.listeners[sent.toAddress], sent.source))
			j.scheduleInRound(j.drawDuration(0, 2*j.settings.maxLatency), func() { action(target) })
		}
		return false
	}
}

// drawKind returns a kind of message that has been sent. Rare kinds are as
// likely as frequent ones.
func (j *injector) drawKind() wire.Kind {
	kinds := []wire.Kind{wire.FirstOwnershipKind, wire.FirstReplicationKind}
	for kind, count := range j.network.sentByKind {
		if count > 0 {
			kinds = append(kinds, wire.Kind(kind))
		}
	}
	return drawOne(j.random, kinds...)
}

// drawTarget prefers the Raft leader, an owner, a home, a voter or the last target.
func (j *injector) drawTarget() *node {
	if newest := j.invariants.newest; newest != nil {
		partition := drawOne(j.random, newest.Partitions...)
		switch replicas := slices.Collect(partition.ListReplicas()); j.random.IntN(7) {
		case 0:
			return j.findLeader()
		case 1:
			return j.findNode(partition.Home)
		case 2:
			if last := j.invariants.owners[j.clients.drawKey().name]; last != nil {
				return last.process.node
			}
		case 3:
			if j.lastTarget != nil {
				return j.lastTarget
			}
		case 4:
			if len(replicas) > 0 {
				return j.findNode(drawOne(j.random, replicas...).Incarnation)
			}
		}
	}
	return drawOne(j.random, j.nodes...)
}

// degradeNetwork draws the quality of all links, and makes a few kinds of
// message much less reliable than the others.
func (j *injector) degradeNetwork() {
	lease := j.settings.leaseDuration
	j.network.quality = linkQuality{
		lossRate:      drawOne(j.random, 0, 0, 0.01, 0.03, 0.1),
		duplicateRate: drawOne(j.random, 0, 0.02, 0.15),
		replayRate:    drawOne(j.random, 0, 0, 0.05, 0.3),
		delayRate:     drawOne(j.random, 0, 0.02, 0.15),
		maxDelay:      drawOne(j.random, lease/8, lease, 6*lease),
	}
	// Kinds that were never sent, such as those of ownership before the first
	// operation, are drawn again in the middle of the phase.
	degradeKinds := func() {
		for range j.random.IntN(3) {
			j.network.qualityByKind[j.drawKind()] = &linkQuality{
				lossRate:      drawOne(j.random, 0, 0.5),
				duplicateRate: drawOne(j.random, 0, 0.7),
				replayRate:    drawOne(j.random, 0, 0.7),
				delayRate:     drawOne(j.random, 0, 0.5),
				maxDelay:      drawOne(j.random, lease/2, 6*lease, 20*lease),
			}
		}
	}
	degradeKinds()
	j.scheduleInRound(j.settings.faultPhase/4, degradeKinds)
	// In some runs one node's requests are slow, and so outlive what they refer to.
	if j.drawChance(0.15) {
		j.network.slowSender = drawOne(j.random, j.nodes...)
	}
}
