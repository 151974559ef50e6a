package ownership

import (
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/admission"
)

// This file detaches the tokens that have no handle in this process (H18). No owner
// can tell that by itself, because an unverified handle is invisible to it.

// detachment asks a record's owner to detach one token, and no other.
type detachment struct {
	Token uint64
	// IsUnreturned is set if the acquire of Token has failed, so that no caller has the token.
	IsUnreturned bool
	// IsUndelivered is set if the acquire has succeeded, but its reply has not reached the client (H23).
	IsUndelivered bool
	// KeepsReplaced is set if the handle has ended before that reply was sent, so that a withdrawal may follow.
	KeepsReplaced bool
}

// makeDetachment returns the detachment for a handle that ends without a write.
func makeDetachment(h *Handle) detachment {
	return detachment{Token: h.token, KeepsReplaced: h.isUndelivered.Load()}
}

// Code implements wire.Codable. In format 3 the call is empty, which detaches any token without a handle.
func (d *detachment) Code(c *wire.Codec) {
	if c.Version() < 4 {
		return
	}
	if wire.Uint(c, &d.Token); d.Token != 0 {
		wire.Bool(c, &d.IsUnreturned)
	}
	if d.Token != 0 && c.Version() >= 5 {
		wire.Bool(c, &d.IsUndelivered)
		wire.Bool(c, &d.KeepsReplaced)
	}
}

type queuedDetachment struct {
	key string
	detachment
}

func (p *Process) queueDetachment(key string, d detachment) {
	queued := queuedDetachment{strings.Clone(key), d}
	p.detachQueue = append(p.detachQueue, queued)
	if !d.IsUnreturned {
		return
	}
	if p.unreturned == nil {
		p.unreturned = map[queuedDetachment]bool{}
	}
	p.unreturned[queued] = true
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
func (l *Layer) deferDetachment(next queuedDetachment) {
	partition, process := l.clusterMap.HashKey(next.key), l.process
	deferred := process.deferredByPartition[partition]
	if deferred == nil {
		if process.deferredByPartition == nil {
			process.deferredByPartition = map[clustermap.PartitionID]*deferredDetachments{}
		}
		deferred = &deferredDetachments{partition: partition}
		process.deferredByPartition[partition] = deferred
	}
	if deferred.queue = append(deferred.queue, next); len(deferred.queue) == 1 && !deferred.isRunning {
		process.readyDeferred = append(process.readyDeferred, deferred)
	}
}

// countDetachments returns the number of detachments that wait.
func (p *Process) countDetachments() int {
	count := len(p.detachQueue)
	for _, deferred := range p.deferredByPartition {
		count += len(deferred.queue)
	}
	return count
}

// startDetachments shares the window of hints, and precedes them.
func (l *Layer) startDetachments() {
	for len(l.process.detachQueue) > 0 && l.scheduler.CountFreeSlots(admission.Hints) > 0 {
		if next := takeFirst(&l.process.detachQueue); l.isPartitionAvailable(next.key) {
			l.dispatch(l.holdUntilDone(l.addDetachmentTask(next, func(bool) {}), admission.Hints))
		} else {
			l.deferDetachment(next)
		}
	}
	for len(l.process.readyDeferred) > 0 {
		l.startDeferredDetachment(takeFirst(&l.process.readyDeferred))
	}
}

// startDeferredDetachment returns the others to the detach queue if the first shows that their partition works.
func (l *Layer) startDeferredDetachment(deferred *deferredDetachments) {
	next, process := takeFirst(&deferred.queue), l.process
	deferred.isRunning = true
	l.dispatch(l.addDetachmentTask(next, func(isAnswered bool) {
		if deferred.isRunning = false; isAnswered && l.isPartitionAvailable(next.key) {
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
func (l *Layer) addDetachmentTask(next queuedDetachment, done func(isAnswered bool)) *task {
	format := l.clusterMap.GetFormatVersion()
	return l.addInternalTask(&Request{Key: next.key, detached: next.detachment}, func(err error) {
		switch {
		case err != nil:
			l.deferDetachment(next)
		case format != l.clusterMap.GetFormatVersion():
			// An owner that has the next format may have ignored an empty call.
			l.process.queueDetachment(next.key, next.detachment)
		default:
			delete(l.process.unreturned, next)
		}
		done(err == nil)
	})
}
