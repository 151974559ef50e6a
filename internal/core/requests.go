package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/ownership"
	"github.com/roamkv/roamkv/internal/record"
	"github.com/roamkv/roamkv/internal/replication"
)

var (
	errClosed    = fmt.Errorf("%w: the node is closed", ownership.ErrUnavailable)
	errDrained   = fmt.Errorf("%w: the node has left the cluster", ownership.ErrUnavailable)
	errNotMember = fmt.Errorf("%w: the node is not a member of the cluster", ownership.ErrUnavailable)
)

// waitingRequest was submitted while the node was not a member, or before the end of a restore.
type waitingRequest struct {
	request  *ownership.Request
	deadline time.Duration
}

// Submit starts request. While the node is not a member, the request waits up
// to its timeout, and its Timeout field is then reduced by the wait.
func (c *Core) Submit(request *ownership.Request) {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	c.submitLocked(request)
}

func (c *Core) submitLocked(request *ownership.Request) {
	owner := &c.owner
	switch {
	case owner.layer != nil && request.IsRestore == owner.awaitsRestore():
		owner.layer.Submit(request)
	case owner.layer != nil && request.IsRestore:
		failRequest(request, errRestoreEnded)
	case request.Action == ownership.Release || request.Token != 0 && request.RequestID == "":
		// Handles end with their incarnation (M5). A request with an id may have
		// run before that, which only the record's owner can tell (O13).
		failRequest(request, ownership.ErrFenced)
	case c.isClosed.Load():
		failRequest(request, errClosed)
	case c.isDraining.Load():
		failRequest(request, errDrained)
	case len(owner.waiting) >= c.config.MaxWaitingRequests:
		failRequest(request, owner.getWaitError())
	default:
		timeout := c.config.Ownership.GetTimeout(request)
		owner.waiting = append(owner.waiting, waitingRequest{request, c.host.Now().Monotonic + timeout})
	}
}

// Cancel completes request now, unless it has completed already.
func (c *Core) Cancel(request *ownership.Request) {
	owner := &c.owner
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	index := slices.IndexFunc(owner.waiting, func(waiting waitingRequest) bool { return waiting.request == request })
	if index >= 0 {
		owner.waiting = slices.Delete(owner.waiting, index, index+1)
		failRequest(request, owner.getWaitError())
	} else if owner.layer != nil {
		owner.layer.Cancel(request)
	}
}

func (c *Core) expireWaitingRequests(now time.Duration) {
	c.owner.waiting = slices.DeleteFunc(c.owner.waiting, func(waiting waitingRequest) bool {
		if now < waiting.deadline {
			return false
		}
		failRequest(waiting.request, c.owner.getWaitError())
		return true
	})
}

func (c *Core) resubmitWaitingRequests() {
	now := c.host.Now().Monotonic
	c.expireWaitingRequests(now)
	requests := c.owner.waiting
	c.owner.waiting = nil
	for _, waiting := range requests {
		waiting.request.Timeout = waiting.deadline - now
		c.submitLocked(waiting.request)
	}
}

func failRequest(request *ownership.Request, err error) {
	request.Err = err
	request.Done(request)
}

// IsBacklogged reports whether requests waited for a slot at the last tick. It takes no lock.
func (c *Core) IsBacklogged() bool { return c.owner.isBacklogged.Load() }

// ReadLocal returns the record of key without a lock or an allocation. It
// returns false if the node cannot answer alone; use Submit then.
func (c *Core) ReadLocal(key string) (record.Record, bool) {
	if layer := c.owner.published.Load(); layer != nil {
		return layer.ReadLocal(key)
	}
	return "", false
}

// ReadFenced is ReadLocal through the handle that has token.
func (c *Core) ReadFenced(key string, token uint64) (record.Record, bool) {
	if layer := c.owner.published.Load(); layer != nil {
		return layer.ReadFenced(key, token)
	}
	return "", false
}

// Scan reads the page of a partition's keys that follows afterKey, and moves no
// record. done must not block or call the Core.
func (c *Core) Scan(partition clustermap.PartitionID, afterKey string, withValues bool, timeout time.Duration, done func(replication.ScanPage, error)) {
	c.owner.mutex.Lock()
	defer c.owner.mutex.Unlock()
	if c.owner.client == nil || c.owner.awaitsRestore() {
		done(replication.ScanPage{}, c.owner.getWaitError())
		return
	}
	c.owner.client.Scan(partition, afterKey, withValues, min(timeout, ownership.MaxDuration), done)
}
