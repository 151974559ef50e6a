package node

import (
	"context"
	"sync"
	"time"
)

// This file orders the end of a planned stop: the front ends finish with their connections,
// the core stops admitting requests, and those in progress finish (M9).

// maxFinishTime limits the wait of Close for requests in progress, which need a quorum that may be stopping too.
const maxFinishTime = 2 * time.Second

// maxDrainAcknowledgementTime is the longest backlog of acknowledgements with which subscribers still get events.
const maxDrainAcknowledgementTime = 5 * time.Second

// frontEndSet has the functions that stop the node's front ends.
type frontEndSet struct {
	drainOnce sync.Once

	mutex         sync.Mutex
	stopFunctions []func()
}

func (s *frontEndSet) stopAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stop := range s.stopFunctions {
		stop()
	}
	s.stopFunctions = nil
}

// AddFrontEnd makes Drain and Close call stop while the node still admits requests.
// stop must return within a bounded time, once the front end has no request in progress.
func (n *Node) AddFrontEnd(stop func()) {
	n.frontEnds.mutex.Lock()
	defer n.frontEnds.mutex.Unlock()
	n.frontEnds.stopFunctions = append(n.frontEnds.stopFunctions, stop)
}

// stopFrontEndsBeforeLeaving precedes the core's drain. Its goroutine outlasts a call of Drain that fails.
func (n *Node) stopFrontEndsBeforeLeaving() {
	n.frontEnds.drainOnce.Do(func() {
		n.core.SetAwaitsFrontEnds(true)
		go func() {
			if n.waitUntil(context.Background(), n.core.IsReadyToLeave) == nil {
				n.StopDelivery()
				_ = n.waitUntil(context.Background(), func() bool { return !n.AwaitsSubscribers() }) // fails only if closed
				n.frontEnds.stopAll()
				waitForAcknowledgements(n, maxDrainAcknowledgementTime)
				n.core.SetAwaitsFrontEnds(false)
			}
		}()
	})
}

// finishRequests precedes the end of the node's loops. Either step blocks if the data path is stuck.
func (n *Node) finishRequests() {
	n.StopDelivery()
	runWithTimeout(closeTimeout, func(context.Context) { n.frontEnds.stopAll() })
	waitForAcknowledgements(n, maxFinishTime)
	runWithTimeout(maxFinishTime, func(ctx context.Context) {
		n.core.StopAdmitting()
		_ = n.waitUntil(ctx, func() bool { return lacksMembers(n) || !n.core.HasClientRequests() }) // Close fails the rest.
	})
}

// waitForAcknowledgements precedes StopAdmitting, which would refuse those that are queued. Their events would then be repeated (N4).
func waitForAcknowledgements(n *Node, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_ = n.waitUntil(ctx, func() bool { return lacksMembers(n) || !n.HasAcknowledgements() }) // The owners repeat the rest.
}

// runWithTimeout returns when run does, or after timeout.
func runWithTimeout(timeout time.Duration, run func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	go func() {
		defer cancel()
		run(ctx)
	}()
	<-ctx.Done()
}
