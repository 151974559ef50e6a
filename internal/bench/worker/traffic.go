package worker

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/roamkv/roamkv/internal/bench/history"
	"github.com/roamkv/roamkv/internal/bench/schedule"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

const (
	// tickInterval is the shortest sleep of the generator. A wake-up costs as
	// much CPU as a hundred local reads, so each releases all due operations.
	tickInterval = time.Millisecond
	maxSleep     = 50 * time.Millisecond
	// GracePeriod is how long after the end of the traffic an operation may
	// still succeed.
	GracePeriod = 15 * time.Second
	// stopGracePeriod is that time after the action Stop.
	stopGracePeriod = 2 * time.Second
)

// errStopped ends the traffic of a drained, stopped or aborted worker.
var errStopped = errors.New("traffic stopped")

// generator issues the traffic of one node, from one goroutine. It works in
// scheduled time, so a delay never changes what is scheduled.
type generator struct {
	*worker
	random *rand.Rand
	start  time.Duration
	// cursor is the scheduled time that has been issued, and elapsed is the
	// latest reading of the real time. Both count from start.
	cursor, elapsed time.Duration
	isInOutage      bool
	// listenQueue has the first operations of the connections that are not yet accepted.
	listenQueue deviceQueue

	requestSelector, lockSelector selector
}

func (w *worker) runTraffic(ctx context.Context, start time.Duration) error {
	steps, err := schedule.OpenReader(w.config.SchedulePath)
	if err != nil {
		return err
	}
	defer steps.Close()
	// A deadline on the context would replace the store's default timeout.
	trafficCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(start+w.load.Duration.Duration()+GracePeriod-w.clock.Now(), func() { cancel(context.DeadlineExceeded) }).Stop()
	defer context.AfterFunc(w.drained, func() { cancel(errStopped) })()
	defer context.AfterFunc(w.stopped, func() { time.AfterFunc(stopGracePeriod, func() { cancel(errStopped) }) })()
	w.injectFaults(w.stopped, start)
	w.callers = newCallers(maxGoroutineCount, func(op *operation) { w.dispatchOperation(trafficCtx, op) })

	g := &generator{
		worker: w, start: start, cursor: w.config.From, elapsed: w.clock.Now() - start,
		random:     rand.New(rand.NewPCG(uint64(w.load.Seed), history.MakeFirstWriteID(w.config.Node, w.config.StartNumber))),
		isInOutage: w.config.From > 0,
	}
	w.sendSample(true)
	g.startClosedLoopCallers(trafficCtx)
	g.startHostLoad(trafficCtx)
	err = g.issueSchedule(ctx, steps)
	g.callers.close()
	if w.sampler.wasExpelled.Load() {
		w.probeHandles(trafficCtx)
	}
	w.sendSample(true)
	if errors.Is(err, errStopped) {
		return nil
	}
	return err
}

func (w *worker) dispatchOperation(ctx context.Context, op *operation) {
	switch {
	case op.class == history.ClassStale:
		w.useStaleHandle(ctx, op)
	case op.kind == history.KindNone:
		w.releaseSession(ctx, op.session)
	case op.kind == history.KindDelete:
		// A write that followed the deletion would recreate the record.
		op.session.inFlight.Wait()
		w.runOperation(ctx, op)
	case op.session == nil:
		w.runOperation(ctx, op)
	default:
		for hasNext := true; hasNext; hasNext = op.session.queue.takeNext(op) {
			w.runOperation(ctx, op)
			w.submitParked(op.session) // If ctx has ended, op may have made no acquire.
			op.session.inFlight.Done()
		}
	}
}

func (g *generator) issueSchedule(ctx context.Context, steps *schedule.Reader) error {
	for {
		step, err := steps.ReadStep()
		if until := time.Duration(g.until.Load()); errors.Is(err, io.EOF) || step.At >= until {
			return g.issueArrivals(ctx, until)
		} else if err != nil {
			return err
		}
		if step.At < g.config.From {
			continue
		}
		if err := g.issueArrivals(ctx, step.At); err != nil {
			return err
		}
		if err := g.waitUntil(ctx, step.At); err != nil {
			return err
		}
		g.issueStep(ctx, step)
	}
}

// issueArrivals issues the operations of connected devices and on hot keys up to
// limit. Only steps change their rates, and the process has no memory, so the
// first arrival beyond limit is discarded.
func (g *generator) issueArrivals(ctx context.Context, limit time.Duration) error {
	limit = min(limit, g.load.Duration.Duration())
	var hotRate float64
	if hot := g.load.HotKeys; g.config.Node < hot.Nodes && !g.isInOutage {
		hotRate = hot.OpsPerSecond / float64(hot.Nodes)
	}
	clusterRate := g.load.GetLocalRate()
	totalRate := hotRate + clusterRate*g.connected.getWeight()
	scaledRate := totalRate * g.load.GetRateFactor(g.cursor)
	for {
		at := schedule.DrawArrival(g.random, g.cursor, scaledRate)
		if at >= limit {
			g.cursor = max(g.cursor, limit)
			return nil
		}
		g.cursor = at
		var drawn *session
		if point := g.random.Float64()*totalRate - hotRate; point >= 0 {
			if drawn = g.connected.drawSession(g.random, point/clusterRate); drawn == nil {
				continue
			}
		}
		if err := g.waitUntil(ctx, at); err != nil {
			return err
		}
		if drawn == nil {
			g.issueHotOperation(&g.load.HotKeys)
		} else {
			g.issueLocalOperation(drawn)
		}
	}
}

// waitUntil also waits while the connected devices' backlog is full, which bounds the memory of an overload.
func (g *generator) waitUntil(ctx context.Context, at time.Duration) error {
	g.callers.connected.waitForBacklog()
	for g.elapsed < at {
		if ctx.Err() != nil || g.drained.Err() != nil || g.stopped.Err() != nil {
			return errStopped
		}
		time.Sleep(min(max(at-g.elapsed, tickInterval), maxSleep))
		g.elapsed = g.clock.Now() - g.start
	}
	return nil
}

func (g *generator) issueLocalOperation(s *session) {
	op := operation{class: history.ClassWrite, kind: g.load.DrawKind(g.random), key: s.key, session: s, scheduledAt: g.start + g.cursor}
	if op.kind == history.KindRead {
		op.class = history.ClassRead
		if s.queue == nil && g.tryLocalRead(&op) {
			return
		}
	}
	op.isProbed = g.selectForProbe(op.kind)
	g.submitToSession(&op)
}

func (g *generator) submitToSession(op *operation) {
	op.session.inFlight.Add(1)
	if !op.session.queue.addIfBusy(op) && !g.parkOperation(op) {
		g.callers.submit(op)
	}
}

func (g *generator) issueHotOperation(hot *workload.HotKeys) {
	op := operation{class: history.ClassHot, kind: history.KindRead, key: g.load.GetHotKey(g.random.IntN(hot.Count)), scheduledAt: g.start + g.cursor}
	if g.random.Float64() < hot.WriteFraction {
		op.kind = history.KindIncrement
	}
	g.callers.submit(&op)
}

func (g *generator) issueStep(ctx context.Context, step schedule.Step) {
	op := operation{kind: step.Kind, key: step.Key, scheduledAt: g.start + step.At}
	switch step.Action {
	case schedule.Connect, schedule.Create:
		op.class, op.session = history.ClassTakeover, g.connectDevice(step.Key, step.Rank, step.Generation)
		if step.Action == schedule.Create {
			op.class, op.kind = history.ClassCreate, history.KindUpdate
		}
		g.submitConnection(ctx, op)
	case schedule.Disconnect, schedule.DisconnectAndWrite:
		if op.session = g.connected.remove(step.Key); op.session == nil {
			return
		}
		op.session.isDisconnected.Store(true)
		if step.Action == schedule.DisconnectAndWrite {
			op.class = history.ClassStale
			g.callers.submit(&op)
		}
	case schedule.Release:
		if op.session = g.connected.remove(step.Key); op.session != nil {
			op.kind = history.KindNone
			op.session.isDisconnected.Store(true)
			g.callers.submit(&op)
		}
	case schedule.Write:
		if op.class, op.session = history.ClassWrite, g.connected.sessions[step.Key]; op.session != nil {
			g.submitToSession(&op)
		}
	case schedule.Delete:
		if op.session = g.connected.remove(step.Key); op.session != nil {
			op.class, op.kind = history.ClassWrite, history.KindDelete
			g.callers.submit(&op)
		}
	case schedule.Remote:
		op.class, op.isProbed = history.ClassRemote, g.selectForProbe(op.kind)
		g.callers.submit(&op)
	case schedule.BeginOutage:
		g.isInOutage = true
		g.outageCount.Add(1)
		g.connected.deactivateAll()
	case schedule.EndOutage:
		g.isInOutage = false
	case schedule.Advance:
	}
}
