package simulator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/ownership"
)

// This file has the experiment that bounds the delay of an event. The checks that run
// among other faults can require only that an event is not early, and that it arrives.

var eventExperiments = []experimentKind{{"lost holder", 4, 6, (*experiment).loseHolderOnTime}}

// loseHolderOnTime expects the event one grace period after the holder's expulsion, whoever
// reads the record meanwhile (H16), and then at each interval until it is acknowledged (N5, N11).
func (e *experiment) loseHolderOnTime() {
	const key, repeatCount = "session", 3
	config, holder := &e.settings.config, e.shuffleNodes(e.isCoordinator)[0]
	options := clientapi.TokenOptions{ReportsLoss: true, GracePeriod: e.drawDuration(4*e.lease, 20*e.lease).Truncate(time.Millisecond)}
	e.execute(holder.process, &operation{key: key, action: actionAcquire, options: options})
	deliveryCount, receiveEvent := 0, e.onEvent
	e.onEvent = func(event clientapi.Event) {
		if event.Key == key {
			deliveryCount++
		}
		if event.Key != key || deliveryCount > repeatCount {
			receiveEvent(event)
		}
	}

	isExpelled := e.watchExpulsion(holder)
	e.expellable = []*node{holder}
	e.stopNode(holder, true)
	e.expectWithin(5*e.lease, "M3: the expulsion of a crashed node", isExpelled)
	dueAt := e.now + options.GracePeriod
	for range e.random.IntN(3) {
		e.schedule(e.drawDuration(0, options.GracePeriod), func() {
			drawOne(e.random, e.listProcesses()...).submitUnchecked(ownership.Request{Key: key, Operations: []record.Operation{record.Get()}}, func(error) {})
		})
	}
	e.expectThroughout(options.GracePeriod-e.lease/2, "H16: no event within the grace period", func() bool { return deliveryCount == 0 })
	e.expectWithin(dueAt-e.now+config.Replication.ExpiryInterval+2*e.lease, "H16: the event after the grace period", func() bool { return deliveryCount > 0 })
	for previousCount := deliveryCount; previousCount <= repeatCount; previousCount = deliveryCount {
		e.expectWithin(config.Ownership.EventRetryInterval+e.lease, "N11: the repeat of an event", func() bool { return deliveryCount > previousCount })
	}
	e.startNode(holder)
}
