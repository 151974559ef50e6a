package owner

import (
	"errors"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/admission"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
)

// This file detaches the tokens that have no handle in this process (H18). No owner
// can tell that by itself, because an unverified handle is invisible to it.

// makeDetachment returns the detachment for a handle that has ended without a write.
func makeDetachment(h *Handle) lookup.Detachment {
	return lookup.Detachment{Token: h.token, IsUndelivered: h.IsUndelivered()}
}

type queuedDetachment struct {
	key string
	lookup.Detachment
}

func (p *Process) queueDetachment(key string, d lookup.Detachment) {
	p.detachQueue = append(p.detachQueue, queuedDetachment{strings.Clone(key), d})
}

// deferredDetachments are those of one partition that have failed, or that met its outage.
// They run one at a time and outside the window of hints, so they delay no other partition's work.
type deferredDetachments struct {
	partition clustermap.PartitionID
	queue     []queuedDetachment
	// isRunning is set while one more is in progress.
	isRunning bool
}

// deferDetachment adds next to the deferredDetachments of its partition.
func (p *Process) deferDetachment(partition clustermap.PartitionID, next queuedDetachment) {
	deferred := p.deferredByPartition[partition]
	if deferred == nil {
		if p.deferredByPartition == nil {
			p.deferredByPartition = map[clustermap.PartitionID]*deferredDetachments{}
		}
		deferred = &deferredDetachments{partition: partition}
		p.deferredByPartition[partition] = deferred
	}
	if deferred.queue = append(deferred.queue, next); len(deferred.queue) == 1 && !deferred.isRunning {
		p.readyDeferred = append(p.readyDeferred, deferred)
	}
}

// countDetachments returns the number of detachments that wait.
func (p *Process) countDetachments() int {
	count := len(p.detachQueue) + len(p.pausedDiscards)
	for _, deferred := range p.deferredByPartition {
		count += len(deferred.queue)
	}
	return count
}

// startDetachments shares the window of hints, and precedes them.
func (shard *Shard) startDetachments() {
	for len(shard.process.detachQueue) > 0 && shard.scheduler.CountFreeSlots(admission.Hints) > 0 {
		if next := collections.TakeFirst(&shard.process.detachQueue); shard.isPartitionAvailable(next.key) {
			shard.origins.dispatch(shard.admitter.holdUntilDone(shard.addDetachmentTask(next, func(bool) {}), admission.Hints))
		} else {
			shard.process.deferDetachment(shard.clusterMap.HashKey(next.key), next)
		}
	}
	for len(shard.process.readyDeferred) > 0 {
		shard.startDeferredDetachment(collections.TakeFirst(&shard.process.readyDeferred))
	}
}

// startDeferredDetachment returns the others to the detach queue if the first shows that their partition works.
func (shard *Shard) startDeferredDetachment(deferred *deferredDetachments) {
	next, process := collections.TakeFirst(&deferred.queue), shard.process
	deferred.isRunning = true
	shard.origins.dispatch(shard.addDetachmentTask(next, func(isAnswered bool) {
		if deferred.isRunning = false; isAnswered && shard.isPartitionAvailable(next.key) {
			process.detachQueue, deferred.queue = append(process.detachQueue, deferred.queue...), nil
		}
		if len(deferred.queue) > 0 {
			process.readyDeferred = append(process.readyDeferred, deferred)
		} else {
			delete(process.deferredByPartition, deferred.partition)
		}
	}))
}

// addDetachmentTask returns the task of next, which queues next again unless it takes effect.
func (shard *Shard) addDetachmentTask(next queuedDetachment, done func(isAnswered bool)) *task {
	return shard.tasks.addInternal(&Request{Key: next.key, Payload: &detachToken{detachment: next.Detachment}}, func(err error) {
		if errors.Is(err, errDiscardTooEarly) {
			shard.process.pausedDiscards, err = append(shard.process.pausedDiscards, pausedDiscard{next, shard.now.Monotonic + shard.config.RetryInterval}), nil
		} else if err != nil {
			shard.process.deferDetachment(shard.clusterMap.HashKey(next.key), next)
		}
		done(err == nil)
	})
}
