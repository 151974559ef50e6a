package simulator

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/readbarrier"
)

const tickInterval = 10 * time.Millisecond

// stall holds the steps of a goroutine, or of a process, that cannot run.
type stall struct {
	// depth counts the faults that cause the stall.
	depth int
	steps []func()
}

// process is one run of a node, from its start to its crash. It does for a
// core what package node does with goroutines, sockets and files.
type process struct {
	cluster       *cluster
	node          *node
	address, zone string
	seeds         []string
	core          *core.Core
	disk          *disk
	connections   connections
	readers       readers
	watcher       exitWatcher

	isDead, hadEmptyDisk bool
	// paused stops everything, controlStall only membership (as a starved
	// goroutine does), and syncStall only the fsyncs.
	paused, controlStall, syncStall       stall
	isSyncing                             bool
	isBatchTimerArmed, isWritingHolderLog bool
	isControlTickPending                  bool
	// syncedHolderStep is the last step whose appends are durable.
	syncedHolderStep int
	// linkDelay is added to each data frame, and syncDelay to each fsync.
	linkDelay, syncDelay time.Duration
	narrowLink           narrowLink
	// isDiskBroken makes writes to the control log fail, and isStoreFull the syncs of the replica store.
	isDiskBroken, isStoreFull bool
	controlWriteCount         int
	// drainEndsAt is the monotonic time at which the period of beginDrain ends, or 0.
	drainEndsAt time.Duration
	// onControlWrite, if not nil, crashes the process at its next write to the control log.
	onControlWrite func()

	// handles has the recent handles of the process's clients, stale ones too.
	handles []*owner.Handle
	// hadFreeEventSlots is set once the process may have given a credit for events.
	hadFreeEventSlots bool
	// attempts has the requests in progress.
	attempts     []*attempt
	barrierReads []*barrierRead
	// checkedMap is the last map that the invariants have seen.
	checkedMap   *clustermap.Map
	lastMemberAt time.Duration
	// hasReplacedReplicas is set from the first map in which no earlier process of the node is a voter.
	hasReplacedReplicas bool
	// step collects the effects of the current step.
	step         step
	ruleCheckers []ruleChecker
}

// Now implements core.Host.
func (p *process) Now() clock.Instant { return p.node.clock.Now() }

// Send implements core.Host. A process that crashes in the middle of a step
// finishes the step, but without effects.
func (p *process) Send(address string, lane wire.Lane, frame []byte) {
	if p.isDead {
		return
	}
	if !health.IsEnvelope(frame) {
		sent := p.cluster.newPacket(p.node, p.address, address, frame)
		p.step.sent = append(p.step.sent, sent)
		p.sendPacket(sent, lane)
		return
	}
	// Faults apply to the enclosed frame on both hops. The rules see it once, at its origin.
	_, message, err := core.DecodeFrame(frame)
	if err != nil {
		p.failRule("M15", "sent an invalid envelope: %v", err)
	}
	envelope := message.(*health.Envelope)
	sent := p.cluster.newPacket(p.node, p.address, envelope.Address, envelope.Frame)
	if !envelope.IsForwarded {
		p.step.sent = append(p.step.sent, new(*sent))
	} else if sent.getKind() != health.KindPing {
		p.cluster.counters["relayed frames"]++
		if envelope.Lane != wire.ControlLane {
			p.cluster.counters["relayed data frames"]++
		}
	}
	sent.toAddress, sent.envelope = address, slices.Clone(frame)
	p.sendPacket(sent, lane)
}

func (p *process) sendPacket(sent *packet, lane wire.Lane) {
	if p.isDead {
		return
	}
	network := &p.cluster.network
	if target := network.listeners[sent.toAddress]; target != nil && lane == wire.ControlLane {
		if delay := p.connect(target.process); delay > 0 {
			p.cluster.schedule(delay, func() { p.sendPacket(sent, lane) })
			return
		}
	}
	network.send(sent)
}

// StartLogWrite implements membership.LogWriter.
func (p *process) StartLogWrite(write membership.LogWrite) {
	p.step.logWrite = &write
	p.cluster.schedule(p.drawSyncTime(), func() {
		p.runBehind(&p.syncStall, func() {
			p.core.FinishLogWrite(p.writeControlLog(func() error { return write.Run(p.disk) }))
		})
	})
}

// writeControlLog lets a failure or a crash come before or after write.
func (p *process) writeControlLog(write func() error) error {
	p.controlWriteCount++
	if !p.isDiskBroken && p.onControlWrite == nil {
		return write()
	}
	var err error
	if p.cluster.drawChance(0.5) {
		err = write()
	}
	if p.isDiskBroken {
		return errDisk
	}
	runOnce(&p.onControlWrite)
	return err
}

// runStep runs step now or, if the process is paused, when it resumes.
func (p *process) runStep(step func()) {
	switch {
	case p.isDead:
	case p.paused.depth > 0:
		p.paused.steps = append(p.paused.steps, func() { p.runStep(step) })
	default:
		p.sendOverdueLogBatch()
		p.sendSpacedReadRequests()
		step()
		if !p.isDead {
			p.runShardQueues()
		}
		if !p.isDead {
			p.core.SendReadRequests(readbarrier.RequestSpacing)
			p.sendLogBatch()
			p.startHolderWrite()
			p.startSync()
			p.startReads()
			p.wakeBarrierReads()
			p.finishStep()
		}
	}
}

// runBehind runs step like runStep, but not during blocker.
func (p *process) runBehind(blocker *stall, step func()) {
	if blocker.depth > 0 {
		blocker.steps = append(blocker.steps, func() { p.runBehind(blocker, step) })
		return
	}
	p.runStep(step)
}

// beginStall returns the function that ends the stall. The held steps then race.
func (p *process) beginStall(blocker *stall) (end func()) {
	blocker.depth++
	return func() {
		if blocker.depth--; blocker.depth > 0 {
			return
		}
		for _, step := range blocker.steps {
			p.cluster.schedule(p.cluster.drawDuration(0, time.Millisecond), step)
		}
		blocker.steps = nil
	}
}

func (p *process) receive(sent *packet) {
	step := func() {
		p.cluster.tracePacket("recv", sent)
		if err := p.passToCore(sent); err != nil {
			p.cluster.fail("%s rejected a frame from %s: %v", p.node.name, sent.fromAddress, err)
		}
	}
	if sent.getKind() < wire.FirstCoreKind {
		p.runBehind(&p.controlStall, step)
	} else {
		p.runStep(step)
	}
}

func (p *process) passToCore(sent *packet) error {
	if sent.envelope != nil {
		origin, frame, err := p.core.OpenEnvelope(sent.fromAddress, sent.envelope)
		if frame == nil {
			return err
		}
		sent = new(*sent)
		sent.fromAddress, sent.frame = origin, frame
	}
	p.step.received, p.step.startedAt = sent, p.core.Now()
	return p.core.Receive(sent.fromAddress, sent.frame)
}

// startTicks runs both tick loops from one timer, which halves the events.
func (p *process) startTicks() {
	var tick func()
	tickMembership := func() {
		p.isControlTickPending = false
		p.core.TickMembership()
		p.sendHeartbeat()
		p.acceptClocks()
		if !p.cluster.settings.isLarge() {
			p.step.tickStatus = new(p.core.Status())
		}
	}
	tickData := func() {
		p.step.isDataTick = true
		p.core.TickData()
	}
	tick = func() {
		if p.paused.depth > 0 {
			p.paused.steps = append(p.paused.steps, tick)
			return
		}
		if p.runStep(tickData); p.isDead {
			return
		}
		if !p.isControlTickPending {
			p.isControlTickPending = true
			p.runBehind(&p.controlStall, tickMembership)
		}
		p.cluster.schedule(p.cluster.drawDuration(tickInterval*9/10, tickInterval*11/10), tick)
	}
	p.cluster.schedule(p.cluster.drawDuration(0, tickInterval), tick)
}

// startSync begins an fsync if the store has unsynced mutations.
func (p *process) startSync() {
	if p.isSyncing || p.isStoreFull || !p.disk.replicas.IsDirty() {
		return
	}
	p.isSyncing = true
	position := p.disk.replicas.Position()
	p.cluster.schedule(p.drawSyncTime(), func() {
		p.runBehind(&p.syncStall, func() {
			p.isSyncing = false
			p.disk.replicas.SyncTo(position)
			p.core.OnSynced(position)
		})
	})
}

// beginDrain is Core.Drain for a process that may be expelled during period.
func (p *process) beginDrain(period time.Duration) {
	if !p.core.IsDraining() {
		p.drainEndsAt = p.Now().Monotonic + period
	}
	p.core.Drain(period)
}
