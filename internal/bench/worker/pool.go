package worker

import (
	"runtime"
	"sync"
)

const (
	// maxGoroutineCount limits the operations in flight. Beyond it the generator
	// waits, and that wait counts as latency.
	maxGoroutineCount = 1 << 17
	maxIdleCount      = 1024
	// yieldInterval keeps a generator that is behind from filling the run queue
	// with new goroutines, in front of the store's own.
	yieldInterval = 128
)

// pool runs operations on reused goroutines, whose stacks have already grown.
// It reuses the one that became idle last, because that one is in the cache and
// has credit with the garbage collector.
type pool struct {
	run        func(*operation)
	goroutines sync.WaitGroup

	mutex          sync.Mutex
	hasCapacity    sync.Cond
	idle           []chan operation
	goroutineCount int
	isClosed       bool
}

func newPool(run func(*operation)) *pool {
	p := &pool{run: run}
	p.hasCapacity.L = &p.mutex
	return p
}

// submit waits while maxGoroutineCount operations run.
func (p *pool) submit(op operation) {
	p.mutex.Lock()
	for len(p.idle) == 0 && p.goroutineCount == maxGoroutineCount {
		p.hasCapacity.Wait()
	}
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- op
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		return
	}
	p.goroutineCount++
	count := p.goroutineCount
	p.mutex.Unlock()
	p.goroutines.Add(1)
	go p.serve(op)
	if count%yieldInterval == 0 {
		runtime.Gosched()
	}
}

func (p *pool) serve(op operation) {
	defer p.goroutines.Done()
	next := make(chan operation, 1)
	for isOpen := true; isOpen; op, isOpen = <-next {
		p.run(&op)
		if !p.addIdle(next) {
			return
		}
	}
}

// addIdle returns false if the goroutine that receives from next must exit.
func (p *pool) addIdle(next chan operation) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasCapacity.Signal()
	if p.isClosed || len(p.idle) == maxIdleCount {
		p.goroutineCount--
		return false
	}
	p.idle = append(p.idle, next)
	return true
}

// close waits for the submitted operations.
func (p *pool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, next := range p.idle {
		close(next)
	}
	p.idle = nil // A paced accept loop may still submit.
	p.mutex.Unlock()
	p.goroutines.Wait()
}
