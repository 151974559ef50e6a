package worker

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// maxGoroutineCount limits the operations in flight in one pool. Further ones
	// wait in its backlog, and that wait counts as latency.
	maxGoroutineCount = 1 << 17
	// The generator goes on until connectedBacklogFactor times as many wait for the connected devices'
	// pool. It also issues the reconnects, which a real server would not hold behind those.
	connectedBacklogFactor = 8
	maxIdleCount           = 1024
	// yieldInterval keeps a generator that is behind from filling the run queue
	// with new goroutines, in front of the store's own.
	yieldInterval = 128
)

// callers runs the operations of one node. Those that may wait for another node's recovery
// have pools of their own, so that they cannot take the goroutines of the connected devices.
type callers struct {
	// connected is for sessions with a handle, acquiring for the other sessions, and byKey for the rest.
	connected, acquiring, byKey pool
	goroutines                  sync.WaitGroup
}

// newCallers returns callers whose pools each run up to goroutineLimit operations at once.
func newCallers(goroutineLimit int, run func(*operation)) *callers {
	c := &callers{connected: pool{maxBacklog: connectedBacklogFactor * goroutineLimit}}
	for _, p := range c.listPools() {
		p.run, p.goroutineLimit, p.goroutines, p.hasNoBacklog.L = run, goroutineLimit, &c.goroutines, &p.mutex
	}
	return c
}

func (c *callers) listPools() []*pool { return []*pool{&c.connected, &c.acquiring, &c.byKey} }

// submit does not wait for a goroutine.
func (c *callers) submit(op *operation) {
	switch {
	case op.session == nil:
		c.byKey.submit(op)
	case op.session.handle.Load() == nil:
		c.acquiring.submit(op)
	default:
		c.connected.submit(op)
	}
}

// close waits for the submitted operations, which may submit more.
func (c *callers) close() {
	for _, p := range c.listPools() {
		p.close()
	}
	c.goroutines.Wait()
}

// pool runs operations on reused goroutines, whose stacks have already grown.
// It reuses the one that became idle last, because that one is in the cache and
// has credit with the garbage collector.
type pool struct {
	run            func(*operation)
	goroutineLimit int
	goroutines     *sync.WaitGroup
	// waitForBacklog waits while the backlog exceeds maxBacklog. hasBacklog lets it skip the mutex.
	maxBacklog int
	hasBacklog atomic.Bool

	mutex          sync.Mutex
	hasNoBacklog   sync.Cond
	idle           []*caller
	backlog        operationQueue
	goroutineCount int
	isClosed       bool
}

// caller is one goroutine of a pool.
type caller struct {
	op operation
	// wake gets a value once op is set, and is closed to end the goroutine.
	wake chan struct{}
}

func (p *pool) submit(op *operation) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		idle := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		idle.op = *op
		idle.wake <- struct{}{}
		return
	}
	if p.goroutineCount == p.goroutineLimit {
		p.backlog.push(op)
		p.hasBacklog.Store(p.backlog.count > p.maxBacklog)
		p.mutex.Unlock()
		return
	}
	p.goroutineCount++
	count := p.goroutineCount
	p.mutex.Unlock()
	p.goroutines.Add(1)
	go p.serve(&caller{op: *op, wake: make(chan struct{}, 1)})
	if count%yieldInterval == 0 {
		runtime.Gosched()
	}
}

func (p *pool) serve(c *caller) {
	defer p.goroutines.Done()
	growStack()
	for hasNext := true; hasNext; hasNext = p.waitForOperation(c) {
		p.run(&c.op)
	}
}

// growStack gives a new goroutine the 4 KiB that a server's goroutine has long before its call.
// A stack that grows inside a call costs several times as much, because each frame must be adjusted.
//
//go:noinline
func growStack() {
	var frame [2 << 10]byte
	runtime.KeepAlive(&frame)
}

// waitForOperation sets c.op, or returns false if the goroutine must exit.
func (p *pool) waitForOperation(c *caller) bool {
	p.mutex.Lock()
	if p.backlog.count > 0 {
		if p.backlog.pop(&c.op); p.backlog.count == p.maxBacklog {
			p.hasBacklog.Store(false)
			p.hasNoBacklog.Broadcast()
		}
		p.mutex.Unlock()
		return true
	}
	if p.isClosed || len(p.idle) == maxIdleCount {
		p.goroutineCount--
		p.mutex.Unlock()
		return false
	}
	p.idle = append(p.idle, c)
	p.mutex.Unlock()
	_, isOpen := <-c.wake
	return isOpen
}

// waitForBacklog waits until at most maxBacklog operations lack a goroutine.
func (p *pool) waitForBacklog() {
	if !p.hasBacklog.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.backlog.count > p.maxBacklog {
		p.hasNoBacklog.Wait()
	}
}

// close ends the idle goroutines, and the others once they are idle.
func (p *pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, idle := range p.idle {
		close(idle.wake)
	}
	p.goroutineCount -= len(p.idle)
	p.idle = nil
}
