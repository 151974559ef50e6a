package owner

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
)

// This file refuses the requests that would take the reserve of a voter's disk (R27).

var errDiskFull = fmt.Errorf("%w: a node that stores this key has too little free space; delete keys, enlarge the disks or add nodes", clientapi.ErrDiskFull)

func hasFullDisk(member clustermap.Member) bool { return member.DiskSpace >= clustermap.SpaceFull }

// getDiskSpace returns the highest level among the voters of partition, or any lower one if that is below SpaceFull.
// The node knows its own level before the map does, and in every format.
func (n *shardState) getDiskSpace(partition clustermap.PartitionID) (space clustermap.DiskSpace) {
	own := n.config.GetDiskSpace()
	if own < clustermap.SpaceFull && !n.hasFullMember {
		return clustermap.SpaceAmple
	}
	for _, voter := range n.clusterMap.Partitions[partition].Voters {
		if voter.Incarnation == n.self {
			space = max(space, own)
		} else if member := n.clusterMap.FindMember(voter.Incarnation); member != nil && n.hasFullMember {
			space = max(space, member.DiskSpace)
		}
	}
	return space
}

// lacksDiskSpace reports whether the change of p to next must be refused. An expiry may always be set, because it frees space later.
func (n *shardState) lacksDiskSpace(p *pipeline, operations []record.Operation, next record.Record) bool {
	space, previous := n.getDiskSpace(p.entry.partition), p.latest.record
	if space < clustermap.SpaceFull || previous.Exists() && !next.Exists() || len(next) < len(previous) || next == previous || !slices.ContainsFunc(operations, changesContents) {
		return false
	}
	return space == clustermap.SpaceExhausted || len(next) > len(previous)
}

// lacksDiskSpaceForMetadata reports whether s must be refused for the results that it logs or the token that it stores.
// They are negligible in a large record, but in each of many small ones they would exceed the rest of the reserve.
func (n *shardState) lacksDiskSpaceForMetadata(p *pipeline, s *step, next record.Record) bool {
	const logEntryBytes, recordBytesPerAddedByte = 32, 32
	if !s.hasRequestID && s.addedTokenBytes == 0 || n.getDiskSpace(p.entry.partition) < clustermap.SpaceExhausted {
		return false
	}
	addedBytes := len(next) - len(p.latest.record) + s.addedTokenBytes
	if s.hasRequestID && !record.HasFailedGuard(s.results) {
		addedBytes += logEntryBytes + record.MeasureResults(s.results)
	}
	return addedBytes > len(p.latest.record)/recordBytesPerAddedByte
}

// estimateTokenGrowth returns how much acquire adds to the stored token of p.
func estimateTokenGrowth(p *pipeline, acquire *Acquire) int {
	const firstTokenBytes = 32
	switch stored := p.latest.getToken(); {
	case acquire.resumed != nil:
		return 0
	case stored.Token == 0:
		return firstTokenBytes + len(acquire.Options.LossData)
	default:
		return max(0, len(acquire.Options.LossData)-len(stored.Options.LossData))
	}
}

func changesContents(operation record.Operation) bool {
	return !operation.IsReadOnly() && operation.Kind != record.KindSetExpiry && operation.Kind != record.KindSetIdleTimeout
}

// mayHaveDroppedWrite reports whether a voter without room may be dropping the write in flight. A move would wait for it.
func (e *entry) mayHaveDroppedWrite(n *shardState) bool {
	p := e.pipeline
	return p != nil && p.sent != nil && !p.sent.Tombstone && n.getDiskSpace(e.partition) >= clustermap.SpaceExhausted
}

// canReplaceSent reports whether a delete must not wait for the write in flight. If each disk is full of
// writes that another has dropped, only their deletes can free any space.
func (p *pipeline) canReplaceSent(n *shardState, replicator Replicator) bool {
	if !p.isDirty || p.latest.record.Exists() || p.awaitsTime || p.acquirer != nil || p.isLeaving {
		return false
	}
	// A record that needs no flush has no write in an owner log.
	return p.entry.mayHaveDroppedWrite(n) && !replicator.Flush(p.entry.key)
}

// withdrawSent makes the jobs of the write in flight wait for the next one, as if they had shared it from the start.
func (p *pipeline) withdrawSent() {
	p.committing, p.uncommitted = nil, append(p.committing, p.uncommitted...)
	p.outsideChanges.markUnsent()
	p.sent = nil
}

// refuseNewRecord follows a load that has found nothing, while a voter's disk is full. Its write-back would store a tombstone for over an hour,
// even for a request that is then refused. So it fails those requests first, and reports whether the record is released.
func (shard *Shard) refuseNewRecord(p *pipeline) (isReleased bool) {
	if p.transfer != nil || !shard.now.IsSynchronized() {
		return false
	}
	var refused []*task
	isExhausted := shard.getDiskSpace(p.entry.partition) == clustermap.SpaceExhausted
	p.queued = slices.DeleteFunc(p.queued, func(j job) bool {
		if !j.isAbandoned() && j.task != nil && !j.task.inDoubt && (shard.mayCreateRecord(j.task.request) || isExhausted && needsTombstone(j.task.request)) {
			refused = append(refused, j.task)
			return true
		}
		return j.isAbandoned()
	})
	if slices.Contains(refused, p.acquirer) {
		p.acquirer = nil
	}
	for _, t := range refused {
		shard.stats.Refusals++
		shard.tasks.complete(t, errDiskFull)
	}
	if isReleased = len(refused) > 0 && len(p.queued) == 0; isReleased {
		shard.answerMiss(p)
	}
	return isReleased
}

// mayCreateRecord is for a request whose key is absent.
func (n *shardState) mayCreateRecord(request *Request) bool {
	if request.GetAction() == clientapi.Acquire {
		return request.getResumed() == nil && request.AsAcquire().Condition.Token == 0
	}
	operations := request.GetOperations()
	return request.GetAction() == clientapi.Execute && request.GetToken() == 0 && (readsRevision(operations) || n.changesAbsentRecord(operations))
}

// needsTombstone reports whether a client's request for an absent key would store one, even if it has no effect.
func needsTombstone(request *Request) bool {
	if request.GetAction() == clientapi.Acquire {
		return request.getResumed() == nil
	}
	return request.GetRequestID() != "" && !request.IsCleanup()
}

func (n *shardState) changesAbsentRecord(operations []record.Operation) bool {
	if record.AreReadOnly(operations) {
		return false
	}
	if _, _, hasStamp := operations[0].GetStamp(); hasStamp {
		operations = operations[1:]
	}
	_, isChanged := record.Apply("", operations, n.buildMissContext(), make([]record.Result, len(operations)))
	return isChanged
}
