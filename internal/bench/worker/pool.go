package worker

import (
	"runtime"
	"sync"
	"sync/atomic"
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
type pool struct {
	run   func(*operation)
	queue chan operation

	goroutines                sync.WaitGroup
	goroutineCount, idleCount atomic.Int32
}

func newPool(run func(*operation)) *pool { return &pool{run: run, queue: make(chan operation)} }

// submit must be called from one goroutine.
func (p *pool) submit(op operation) {
	select {
	case p.queue <- op:
	default:
		if p.goroutineCount.Load() == maxGoroutineCount {
			p.queue <- op
			return
		}
		p.goroutines.Add(1)
		count := p.goroutineCount.Add(1)
		go p.serve(op)
		if count%yieldInterval == 0 {
			runtime.Gosched()
		}
	}
}

func (p *pool) serve(op operation) {
	defer p.goroutines.Done()
	defer p.goroutineCount.Add(-1)
	for isOpen := true; isOpen; {
		p.run(&op)
		if p.idleCount.Load() >= maxIdleCount {
			return
		}
		p.idleCount.Add(1)
		op, isOpen = <-p.queue
		p.idleCount.Add(-1)
	}
}

// close waits for the submitted operations.
func (p *pool) close() {
	close(p.queue)
	p.goroutines.Wait()
}
