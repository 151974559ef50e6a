package runner

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/bench/worker"
	"github.com/roamkv/roamkv/internal/bench/workload"
)

// supervisor runs the successive processes of one node, and injects its faults.
type supervisor struct {
	*runner
	node int
	// current is nil until the node's first start.
	current atomic.Pointer[process]
	// waitForRun waits for the end of the current process's traffic. It is nil once that has been seen.
	waitForRun func(context.Context) (worker.Message, error)
	pauseCount int
	// hasFullHistory is false on a resumed machine that has lost its history files.
	hasFullHistory bool
}

// transition is the beginning or the end of an event, for one node.
type transition struct {
	at    time.Duration
	event *workload.Event
	isEnd bool
}

func (s *supervisor) listTransitions() []transition {
	var transitions []transition
	for index := range s.load.Events {
		event := &s.load.Events[index]
		if slices.Contains(s.load.ListAddedNodes(index), s.node) {
			transitions = append(transitions, transition{at: event.At.Duration(), event: event, isEnd: true})
		}
		if !event.MayHitNode(s.node) {
			continue
		}
		if event.Action == workload.Slow {
			transitions = appendThrottling(transitions, event)
			continue
		}
		transitions = append(transitions, transition{at: event.At.Duration(), event: event})
		if end := event.GetEnd(); end != workload.Forever {
			transitions = append(transitions, transition{at: end, event: event, isEnd: true})
		}
	}
	// At equal times, the transitions of the earlier event come first.
	slices.SortStableFunc(transitions, func(a, b transition) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.event.At, b.event.At))
	})
	return transitions
}

// appendThrottling applies cpu_fraction as a CPU quota does: it pauses the process
// for the rest of each period. The worker applies the event's other limits.
func appendThrottling(transitions []transition, event *workload.Event) []transition {
	const period = 100 * time.Millisecond
	pause := *event
	pause.Action = workload.Pause
	for at := event.At.Duration(); event.CPUFraction > 0 && at < event.GetEnd(); at += period {
		end := min(at+time.Duration((1-event.CPUFraction)*float64(period)), event.GetEnd())
		transitions = append(transitions, transition{at: at, event: &pause}, transition{at: end, event: &pause, isEnd: true})
	}
	return transitions
}

// getRunningProcess returns nil if the node is down.
func (s *supervisor) getRunningProcess() *process {
	if current := s.current.Load(); current != nil && current.isRunning() {
		return current
	}
	return nil
}

// startWorker starts the process that runs the node's schedule from the given time.
func (s *supervisor) startWorker(from time.Duration) error {
	startNumber := len(s.workspace.listHistories(s.node))
	config := worker.Config{
		Plan: s.plan, Node: s.node, StartNumber: startNumber, ClockOffset: s.clockOffset, From: from, Until: workload.Forever,
		SchedulePath: s.workspace.getSchedulePath(s.node), HistoryPath: s.workspace.getHistoryPath(s.node, startNumber),
	}
	if s.config.ProfileDirectory != "" {
		config.ProfilePrefix = filepath.Join(s.config.ProfileDirectory, formatProcessName(s.node, startNumber))
	}
	var nextStop *workload.Event
	for _, next := range s.listTransitions() {
		if nextStop == nil && next.at >= from && next.event.StopsProcess() && next.event.HasNode(s.node) && !next.isEnd && next.event.GetEnd() > from {
			nextStop, config.Until = next.event, next.event.GetEnd()
		}
	}
	environment := []string{"GOMAXPROCS=" + s.config.formatWorkerThreads(len(s.supervisors))}
	started, err := startProcess(s.config.WorkerCommand, environment, config,
		s.workspace.getLogPath(s.node, startNumber), s.monitor.addProcess(s.node), s.reportFailure)
	if err != nil {
		return err
	}
	started.mayExit.Store(nextStop != nil && nextStop.External)
	if former := s.current.Swap(started); former != nil {
		former.resumeWatcher()
	}
	s.pauseCount = 0
	return nil
}

func (s *supervisor) beginTraffic() {
	s.waitForRun = s.current.Load().sendCommand(worker.Command{Action: worker.Run, Start: s.start})
}

// runTraffic applies the node's transitions, and waits for its traffic to end.
func (s *supervisor) runTraffic(ctx context.Context) error {
	transitions := s.listTransitions()
	if s.plan.IsResumed {
		transitions = s.skipToRestart(transitions)
	} else if s.current.Load() != nil {
		s.beginTraffic()
	}
	for _, next := range transitions {
		if err := next.event.WaitForSelection(ctx); err != nil {
			return err
		}
		if next.event.IsFault() && !next.event.HasNode(s.node) {
			continue
		}
		if err := s.clock.SleepUntil(ctx, s.start+next.at); err != nil {
			return err
		}
		apply := s.beginFault
		if next.isEnd {
			apply = s.endFault
		}
		if err := apply(ctx, next.event); err != nil {
			return err
		}
	}
	// A generator that is behind needs some time to record its remaining operations as failed.
	const backlogTimeout = 2 * time.Minute
	return s.waitForTraffic(ctx, max(0, s.start+s.load.Duration.Duration()+worker.GracePeriod-s.clock.Now())+backlogTimeout)
}

// waitForTraffic waits until the current process has ended its traffic, or has exited.
func (s *supervisor) waitForTraffic(ctx context.Context, timeout time.Duration) error {
	if s.waitForRun == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := s.waitForRun(ctx); err != nil && !errors.Is(err, errExited) {
		return err
	}
	s.waitForRun = nil
	return nil
}

// stopTraffic ends the node's traffic and faults early, and kills a worker that does not comply.
func (s *supervisor) stopTraffic(ctx context.Context) error {
	const stopTimeout = 20 * time.Second
	current := s.getRunningProcess()
	if current == nil {
		return nil
	}
	for range s.pauseCount {
		if err := s.endFault(ctx, &workload.Event{Action: workload.Pause}); err != nil {
			return err
		}
	}
	current.sendCommand(worker.Command{Action: worker.Stop})
	if s.waitForTraffic(ctx, stopTimeout) != nil {
		current.kill()
	}
	return nil
}

// skipToRestart drops the transitions up to the external kill that ended the
// machine's previous runner: the one nearest before now.
func (s *supervisor) skipToRestart(transitions []transition) []transition {
	const earlyKillMargin = 2 * time.Second
	first := len(transitions)
	for index, candidate := range transitions {
		isKill := candidate.event.External && candidate.event.Action == workload.Kill && !candidate.isEnd
		if isKill && (first == len(transitions) || s.start+candidate.at < s.clock.Now()+earlyKillMargin) {
			first = index + 1
		}
	}
	return transitions[first:]
}

func (s *supervisor) beginFault(ctx context.Context, event *workload.Event) error {
	current := s.getRunningProcess()
	if event.External || current == nil {
		return nil
	}
	switch event.Action {
	case workload.Kill:
		current.injectWatcherFault(event.Watcher)
		current.kill()
	case workload.Pause:
		s.pauseCount++
		current.sendSignal(syscall.SIGSTOP)
	case workload.Drain:
		err := current.runCommand(ctx, worker.Command{Action: worker.Drain})
		if err == nil {
			err = s.waitForTraffic(ctx, s.config.Timeout)
		}
		if err != nil {
			current.kill()
			return err
		}
		current.stop()
	}
	return s.deployment.BeginFault(event, s.node)
}

func (s *supervisor) endFault(_ context.Context, event *workload.Event) error {
	current := s.getRunningProcess()
	if event.Action == workload.Pause && !event.External && current != nil && s.pauseCount > 0 {
		if s.pauseCount--; s.pauseCount == 0 {
			current.sendSignal(syscall.SIGCONT)
		}
	}
	needsStart := event.StopsProcess() || event.Action == workload.AddNodes
	if needsStart {
		if current != nil {
			current.kill()
		}
		if err := s.replaceDisk(event.Disk); err != nil {
			return err
		}
	}
	if err := s.deployment.EndFault(event, s.node); err != nil || !needsStart {
		return err
	}
	if err := s.startWorker(event.GetEnd()); err != nil {
		return err
	}
	s.beginTraffic()
	return nil
}

// saveStaleCopy copies the node's disk if an event will revert to it.
func (s *supervisor) saveStaleCopy() error {
	isNeeded := slices.ContainsFunc(s.load.Events, func(event workload.Event) bool {
		return event.Disk == workload.DiskStale && event.MayHitNode(s.node)
	})
	if _, err := os.Stat(s.plan.GetNodeDirectory(s.node)); !isNeeded || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := copyDirectory(s.workspace.getStaleCopyPath(s.node), s.plan.GetNodeDirectory(s.node))
	// An external power loss would otherwise turn the old disk into a damaged one.
	syscall.Sync()
	return err
}

func (s *supervisor) replaceDisk(disk workload.Disk) error {
	if disk != workload.DiskWipe && disk != workload.DiskStale {
		return nil
	}
	directory, staleCopy := s.plan.GetNodeDirectory(s.node), s.workspace.getStaleCopyPath(s.node)
	if _, err := os.Stat(staleCopy); disk == workload.DiskStale && err == nil {
		return copyDirectory(directory, staleCopy)
	}
	return os.RemoveAll(directory)
}
