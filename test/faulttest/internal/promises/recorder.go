package promises

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/rpc"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	retryInterval = 50 * time.Millisecond
	// recoveryTimeout limits each wait for a call or a notice. It asserts no speed.
	recoveryTimeout = 90 * time.Second
)

// Process is one run of a node.
type Process struct {
	// Name differs for each run.
	Name                       string
	ClientAddress, HTTPAddress string
	// IsEmbedded is set if ClientAddress serves RegisterLibrary instead of the Redis protocol.
	IsEmbedded bool
}

type client interface {
	// execute makes one attempt of each request, concurrently.
	execute([]Request) []Reply
	io.Closer
}

// recorder sends requests to the running processes, and keeps the history.
type recorder struct {
	listProcesses func() []Process
	// maxPendingCount keeps a paused process from blocking every client.
	maxPendingCount int
	origin          time.Time
	lastID          atomic.Int64
	// isFinishing is set after the last fault, and isClosed after the last call.
	isFinishing, isClosed atomic.Bool
	pollers               sync.WaitGroup

	mutex   sync.Mutex
	clients map[Process]client
	// pendingCounts has the number of batches that each process has not answered.
	pendingCounts map[Process]int
	history       history
}

func (r *recorder) getTime() time.Duration { return time.Since(r.origin) }

func (r *recorder) newID() int64 { return r.lastID.Add(1) }

func (r *recorder) newTimedID() string {
	return fmt.Sprintf("once@%d:%d", time.Now().UnixMilli(), r.newID())
}

func (r *recorder) isRunning(process Process) bool {
	return slices.Contains(r.listProcesses(), process)
}

// pickProcess waits until some process runs. It returns the zero Process if the run has ended.
func (r *recorder) pickProcess() Process {
	for ; !r.isClosed.Load(); time.Sleep(retryInterval) {
		processes := r.listProcesses()
		r.mutex.Lock()
		responsive := slices.DeleteFunc(slices.Clone(processes), func(p Process) bool { return r.pendingCounts[p] > r.maxPendingCount })
		r.mutex.Unlock()
		if len(responsive) > 0 {
			return pickOne(responsive...)
		} else if len(processes) > 0 {
			return pickOne(processes...)
		}
	}
	return Process{}
}

// getClient returns nil if process has stopped. A new client starts to poll for notices and events.
func (r *recorder) getClient(process Process) client {
	if !r.isRunning(process) {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.clients[process] != nil || r.isClosed.Load() {
		return r.clients[process]
	}
	if !process.IsEmbedded {
		r.clients[process] = newRedisClient(process.ClientAddress)
	} else if connection, err := rpc.Dial("tcp", process.ClientAddress); err == nil {
		r.clients[process] = libraryClient{connection}
	} else {
		return nil
	}
	for _, action := range []Action{pollEvents, pollNotices} {
		r.pollers.Go(func() {
			for r.isRunning(process) && !r.isClosed.Load() {
				r.send(process, Request{Action: action})
				time.Sleep(retryInterval / 5)
			}
		})
	}
	return r.clients[process]
}

func (r *recorder) closeClients() {
	r.mutex.Lock()
	r.isClosed.Store(true)
	for _, connected := range r.clients {
		connected.Close()
	}
	r.mutex.Unlock()
	r.pollers.Wait()
}

// sendBatch records one attempt of each request. If process has stopped, it sends and records nothing.
func (r *recorder) sendBatch(process Process, requests []Request) []*call {
	for index := range requests {
		requests[index].ID = r.newID()
	}
	connected, start, isFinal := r.getClient(process), r.getTime(), r.isFinishing.Load()
	replies := repeatReply(Reply{Outcome: unavailable}, len(requests))
	if connected != nil {
		r.addPendingCount(process, 1)
		replies = connected.execute(requests)
		r.addPendingCount(process, -1)
	}
	calls, end := make([]*call, len(requests)), r.getTime()
	for index, request := range requests {
		calls[index] = &call{Request: request, Reply: replies[index], ProcessName: process.Name, Start: start, End: end, IsFinal: isFinal}
	}
	if connected != nil {
		r.appendCalls(calls...)
	}
	return calls
}

func (r *recorder) addPendingCount(process Process, delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pendingCounts[process] += delta
}

func (r *recorder) appendCalls(calls ...*call) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.calls = append(r.history.calls, calls...)
}

// send makes one attempt. It slows the caller after a retryable failure, as a client's backoff would.
func (r *recorder) send(process Process, request Request) *call {
	sent := r.sendBatch(process, []Request{request})[0]
	if sent.isRetryable() && request.Timeout == 0 {
		time.Sleep(retryInterval)
	}
	return sent
}

// sendUntilAnswered retries request on the holder of its token, or else on any process of one
// interface, since Apply and a Redis command cannot share a request id. It gives up if that holder stops.
func (r *recorder) sendUntilAnswered(holder Process, request Request) (last *call, process Process) {
	if process = holder; request.Token == 0 {
		process = r.pickProcess()
	}
	for deadline := r.getTime() + recoveryTimeout; ; {
		last = r.send(process, request)
		if !last.isRetryable() || last.End > deadline || r.isClosed.Load() || request.Token != 0 && !r.isRunning(holder) {
			return last, process
		}
		if next := r.pickProcess(); request.Token == 0 && next.IsEmbedded == process.IsEmbedded {
			process = next
		}
	}
}

// copyHistory returns the history so far.
func (r *recorder) copyHistory() *history {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return &history{calls: slices.Clip(r.history.calls), faults: slices.Clone(r.history.faults), timeout: r.history.timeout}
}

func repeatReply(reply Reply, count int) []Reply { return slices.Repeat([]Reply{reply}, count) }

func pickOne[T any](choices ...T) T { return choices[rand.IntN(len(choices))] }

func hasChance(percent int) bool { return rand.IntN(100) < percent }
