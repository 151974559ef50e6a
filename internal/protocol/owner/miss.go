package owner

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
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

// answerMiss completes the reads that wait for a load that found nothing, and releases
// the record. It reports whether it did. A key that is read again gets a tombstone
// instead, so that later reads are local.
func (shard *Shard) answerMiss(p *pipeline) bool {
	if len(p.queued) == 0 || slices.ContainsFunc(p.queued, needsWriteBack) {
		return false
	}
	if !shard.canExecute(p) || !shard.hasTrustedLease() || p.transfer != nil || shard.recentMisses.addKey(p.entry.key) {
		return false
	}
	for _, j := range p.queued {
		request := j.task.request
		record.Apply("", request.GetOperations(), record.Context{Now: shard.now.UnixMilli()}, request.GetResults())
		shard.stats.Operations++
		shard.stats.LocalOperations++
		shard.tasks.complete(j.task, nil)
	}
	p.queued = nil
	p.slot.Complete(shard.now.Monotonic)
	shard.replicator.Cancel(p.entry.key) // It awaits a write-back (R18).
	shard.reporter.SendDisowns(shard.releaseEntry(p.entry))
	shard.admitWaitingWork()
	return true
}

// needsWriteBack reports whether j is more than a local client's plain read.
func needsWriteBack(j job) bool {
	if j.task == nil || j.task.isDone() {
		return true
	}
	request := j.task.request
	isPlain := request.GetAction() == clientapi.Execute && request.GetToken() == 0 && request.GetRequestID() == "" && request.GetTurn() == clientapi.NoTurn
	return !isPlain || request.ConfirmRead || len(request.GetOperations()) == 0 || !record.AreReadOnly(request.GetOperations()) || readsRevision(request.GetOperations())
}
