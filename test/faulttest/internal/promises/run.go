package promises

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Config describes the cluster under test.
type Config struct {
	// ListProcesses returns the processes that accept clients, including paused ones.
	ListProcesses func() []Process
	// RunCommand runs the roamkv executable.
	RunCommand func(arguments ...string) error
	// Timeout is the nodes' operation timeout.
	Timeout time.Duration
	// Scale multiplies the number of clients and the size of bursts.
	Scale int
}

// Run is the workloads of one history.
type Run struct {
	recorder
	config    Config
	isStopped atomic.Bool
	workers   sync.WaitGroup
	// timedWrites has a sample of the writes with a timed request id, and idleHandles
	// a read through the last handle of each session.
	timedWrites, idleHandles requestPool
}

// Start starts the workloads.
func Start(t *testing.T, config Config) *Run {
	r := &Run{config: config, recorder: recorder{
		listProcesses: config.ListProcesses, maxPendingCount: 8 * config.Scale, origin: time.Now(),
		clients: map[Process]client{}, pendingCounts: map[Process]int{}, history: history{timeout: config.Timeout},
	}}
	backups := newBackupReader(t)
	t.Cleanup(func() {
		r.isStopped.Store(true)
		r.closeClients()
		r.workers.Wait()
	})
	r.startWorkers(16*config.Scale, r.runSession)
	r.startWorkers(2*config.Scale, r.repeatOldWrite)
	r.startWorkers(4*config.Scale, r.takeOverIdleHandle)
	r.startWorkers(4*config.Scale, r.runQueue)
	r.startWorkers(12*config.Scale, r.runLifetime)
	r.startWorkers(config.Scale, r.runLockContention)
	r.startWorkers(2, r.scanRecentKeys)
	r.startWorkers(1, func() { r.backUpRecentKeys(backups) })
	return r
}

func (r *Run) startWorkers(count int, step func()) {
	for range count {
		r.workers.Go(func() {
			for !r.isStopped.Load() {
				step()
			}
		})
	}
}

// BeginFault records a fault of the named processes. Call it before injecting the fault.
func (r *Run) BeginFault(kind FaultKind, processNames ...string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.faults = append(r.history.faults, fault{Kind: kind, ProcessNames: processNames, Start: r.getTime(), RepairedAt: never, End: never})
}

// RecordStall records a stall of the whole machine.
func (r *Run) RecordStall(start, end time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stall := fault{Kind: Stall, Start: start.Sub(r.origin), RepairedAt: end.Sub(r.origin), End: end.Sub(r.origin) + r.config.Timeout}
	for process := range r.clients {
		stall.ProcessNames = append(stall.ProcessNames, process.Name)
	}
	r.history.faults = append(r.history.faults, stall)
}

// RepairFaults calls repair, which must end all faults and wait until the cluster is healthy.
func (r *Run) RepairFaults(repair func()) {
	repairedAt := r.getTime()
	repair()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, f := range r.history.faults {
		if f.End == never {
			r.history.faults[index].RepairedAt, r.history.faults[index].End = repairedAt, r.getTime()
		}
	}
}

// Finish stops the workloads, uses and ends every handle, and then moves and reads every record.
// All faults must have been repaired.
func (r *Run) Finish() {
	r.isStopped.Store(true)
	r.workers.Wait()
	r.isFinishing.Store(true)

	sessionCalls := filterCalls(r.copyHistory().calls, func(c *call) bool { return getKeyKind(c.Key) == sessionKey })
	acquires := filterCalls(sessionCalls, func(c *call) bool { return c.Action == acquire && c.isOK() })
	var liveHandles []*call
	for _, probe := range r.sendToHolders(acquires, func(c *call) Request { return Request{Action: read, Key: c.Key, Token: c.Number} }) {
		if probe.isOK() {
			liveHandles = append(liveHandles, probe)
		}
	}
	r.waitUntilKept((*checker).checkNotices)
	r.sendToHolders(liveHandles, func(c *call) Request { return Request{Action: detach, Key: c.Key, Token: c.Token} })
	r.waitUntilKept((*checker).checkEventArrival)

	var keys []string
	for _, c := range r.copyHistory().calls {
		if kind := getKeyKind(c.Key); kind == sessionKey || kind == lifetimeKey {
			keys = append(keys, c.Key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	for _, action := range []Action{acquire, read} {
		processes, requests := r.listProcesses(), map[Process][]Request{}
		for _, key := range keys {
			process := pickOne(processes...)
			requests[process] = append(requests[process], Request{Action: action, Key: key})
		}
		for _, process := range processes {
			r.sendAll(process, requests[process])
		}
	}
	r.closeClients()
}

// sendToHolders sends a request for each of calls to the process of that call, if it still runs.
func (r *Run) sendToHolders(calls []*call, newRequest func(*call) Request) (answered []*call) {
	for _, process := range r.listProcesses() {
		var requests []Request
		for _, c := range calls {
			if c.ProcessName == process.Name {
				requests = append(requests, newRequest(c))
			}
		}
		answered = append(answered, r.sendAll(process, requests)...)
	}
	return answered
}

// sendAll retries requests until each is answered, and returns those answers.
func (r *Run) sendAll(process Process, requests []Request) (answered []*call) {
	for deadline := r.getTime() + recoveryTimeout; len(requests) > 0 && r.getTime() < deadline; {
		batch := requests[:min(len(requests), batchSize)]
		requests = requests[len(batch):]
		for _, c := range r.sendBatch(process, batch) {
			if c.isRetryable() {
				requests = append(requests, c.Request)
			} else {
				answered, deadline = append(answered, c), r.getTime()+recoveryTimeout
			}
		}
	}
	return answered
}

// waitUntilKept waits for the notices or events that checkSession expects. Check reports those that never arrive.
func (r *Run) waitUntilKept(checkSession func(*checker, *session)) {
	for deadline := r.getTime() + recoveryTimeout; r.getTime() < deadline; time.Sleep(time.Second) {
		k := newChecker(r.copyHistory())
		for key := range k.callsByKey {
			if getKeyKind(key) == sessionKey {
				checkSession(k, k.newSession(key))
			}
		}
		if len(k.report.Violations) == 0 {
			return
		}
	}
}

// Check checks the history of a finished run.
func (r *Run) Check() *Report { return checkHistory(r.copyHistory()) }
