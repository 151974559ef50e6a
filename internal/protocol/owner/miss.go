package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
)

// This file answers reads of an absent key without a write (O17).

// missCache is a direct-mapped cache of the hashes of keys that were absent.
type missCache [4096]uint32

// addKey reports whether key was probably in the cache already.
func (c *missCache) addKey(key string) (isRepeated bool) {
	hash := versioned.ComputeChecksum(key)
	slot := &c[hash%uint32(len(c))]
	isRepeated, *slot = *slot == hash, hash
	return isRepeated
}

// isFirstMiss reports whether a load that has found nothing can do without a write-back. A key
// that is read again gets a tombstone instead, so that later reads are local.
func (c *missCache) isFirstMiss(p *pipeline) bool {
	return p.hasOnlyPlainReads() && !c.addKey(p.entry.key)
}

func (p *pipeline) hasOnlyPlainReads() bool {
	return len(p.queued) > 0 && !slices.ContainsFunc(p.queued, p.needsWriteBack) && p.entry.shard.now.IsSynchronized() && p.transfer == nil
}

// confirmMiss answers the reads of a first miss once the node has shown that it is still the owner (O7). The record counts as loading until then.
func (shard *Shard) confirmMiss(p *pipeline) {
	if shard.hasTrustedLease() && !slices.ContainsFunc(p.queued, func(j job) bool { return j.requiresConfirmation() }) {
		shard.answerMiss(p)
		return
	}
	p.lastMissSerial, p.confirmID = p.queued[len(p.queued)-1].task.serial, shard.allocateID()
	shard.stats.Confirmations++
	shard.replicator.Confirm(p.entry.key, p.entry.sequence, p.confirmID)
}

// finishMiss follows that confirmation, which does not cover the jobs that have arrived since.
func (shard *Shard) finishMiss(p *pipeline) {
	lastSerial := p.lastMissSerial
	if p.lastMissSerial = 0; shard.getDiskSpace(p.entry.partition) >= clustermap.SpaceFull && shard.refuseNewRecord(p) {
		return
	}
	if p.hasOnlyPlainReads() && p.queued[len(p.queued)-1].task.serial == lastSerial {
		shard.answerMiss(p)
	} else {
		shard.writeBackLoad(p, &versioned.Copy{}, false)
	}
}

// answerMiss completes the reads, and releases the record.
func (shard *Shard) answerMiss(p *pipeline) {
	for _, j := range p.queued {
		request := j.task.request
		record.Apply("", request.GetOperations(), shard.buildMissContext(), request.GetResults())
		shard.stats.Operations++
		shard.stats.LocalOperations++
		shard.tasks.complete(j.task, nil)
	}
	p.queued, p.isLoading = nil, false
	p.slot.Complete(shard.now.Monotonic)
	shard.replicator.Cancel(p.entry.key) // It awaits a write-back (R18).
	shard.reporter.SendDisowns(shard.releaseEntry(p.entry))
	shard.admitWaitingWork()
}

func (n *shardState) buildMissContext() record.Context {
	return record.Context{Now: n.now.UnixMilli(), MaxBytes: n.clusterMap.Settings.GetParameters().MaxRecordBytes}
}

// needsWriteBack reports whether j is more than a local client's plain read. On a full disk, so is a write that has no effect.
func (p *pipeline) needsWriteBack(j job) bool {
	if j.task == nil || j.task.isDone() {
		return true
	}
	request := j.task.request
	isPlain := request.GetAction() == clientapi.Execute && request.GetToken() == 0 && request.GetRequestID() == "" && request.GetTurn() == clientapi.NoTurn
	operations, shard := request.GetOperations(), p.entry.shard
	if !isPlain || len(operations) == 0 || readsRevision(operations) {
		return true
	}
	_, _, hasStamp := operations[0].GetStamp()
	return !record.AreReadOnly(operations) && (hasStamp || shard.getDiskSpace(p.entry.partition) < clustermap.SpaceFull || shard.changesAbsentRecord(operations))
}
