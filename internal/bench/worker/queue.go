package worker

import "sync"

// deviceQueue holds the operations that wait for the one goroutine of a device.
// It has no limit, so the load stays an open loop. A nil queue holds nothing back.
type deviceQueue struct {
	mutex   sync.Mutex
	isBusy  bool
	waiting []operation
}

// addIfBusy queues op if the device has an operation in progress. Otherwise the
// caller must run op, and then call takeNext until that returns false.
func (q *deviceQueue) addIfBusy(op *operation) bool {
	if q == nil {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isBusy {
		q.isBusy = true
		return false
	}
	q.waiting = append(q.waiting, *op)
	return true
}

// takeNext replaces op with the oldest waiting operation, or marks the device idle.
func (q *deviceQueue) takeNext(op *operation) bool {
	if q == nil {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.isBusy, q.waiting = false, nil
		return false
	}
	*op, q.waiting = q.waiting[0], q.waiting[1:]
	return true
}

// parkedOperations wait for the first acquire of a session.
type parkedOperations struct {
	mutex    sync.Mutex
	isClosed bool
	waiting  []operation
}

func (p *parkedOperations) addIfOpen(op *operation) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosed {
		p.waiting = append(p.waiting, *op)
	}
	return !p.isClosed
}

// close returns the waiting operations.
func (p *parkedOperations) close() []operation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	return p.waiting
}
