package ownerlog

import (
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// sentBatch is what the owner remembers of a batch. It keeps no payload: the writes
// of a batch that is lost or late go to the voters too.
type sentBatch struct {
	position uint64
	// origin is the lowest position at which one of its writes was first logged (L6, L13).
	origin        uint64
	byteCount     int
	writes        []loggedWrite
	confirmations []confirmation
	// repeatedPartitions has the partition of each repetition. Unlike writes, it outlasts their flushes.
	repeatedPartitions []clustermap.PartitionID
	// liveCount counts its entries that are not obsolete.
	liveCount int

	// awaitedHolders has a bit for each holder that has not acknowledged.
	awaitedHolders   uint
	sentAt, deadline time.Duration
	// isBypassed is set once the voters have been given its writes.
	isBypassed bool
}

type loggedWrite struct {
	record   *dirtyRecord
	version  versioned.Version
	isRepeat bool
}

// ownedLog is the owner's state of one of its logs.
type ownedLog struct {
	id      clustermap.LogID
	holders []clustermap.Incarnation
	// syncedStarts has each holder's durable start position.
	syncedStarts []uint64
	// retained has the batches with entries that some holder may still store, and
	// inFlight those that await acknowledgements. Both are in order of position.
	retained, inFlight []*sentBatch
	retainedBytes      int
	// obsoleteCount batches at the start of retained have no live entry.
	obsoleteCount int
	// stalledAt is not 0 from a late batch until one commits in time (L3).
	stalledAt time.Duration
}

// findFirstLive returns the oldest batch with an entry that is not obsolete, or nil.
func (l *ownedLog) findFirstLive() *sentBatch {
	for index := l.obsoleteCount; index < len(l.retained); index++ {
		// The last batch is never counted, because it may be open and get another entry.
		if l.obsoleteCount = index; l.retained[index].liveCount > 0 {
			return l.retained[index]
		}
	}
	return nil
}

// appender builds an owner's batches, sends them and counts their acknowledgements (L3).
type appender struct {
	config *Config
	host   Host
	stats  *WriterStats
	// logs has the owner's logs in the map. current is the one that is not closed, or nil.
	logs    []*ownedLog
	current *ownedLog

	// open is nil unless entries or confirmations await a batch of current.
	open         *sentBatch
	payload      []byte
	lastPosition uint64
	pacer        pacer
	// polledAt is when the last batch without entries left.
	polledAt time.Duration
	// voterDelay is a multiple of the voters' mean latency. It extends every timeout,
	// because the later they answer, the less a bypass or a repetition gains.
	voterDelay time.Duration

	// These are reused, because they escape to the encoder.
	entry   Entry
	message Append
}

func newAppender(config *Config, host Host, stats *WriterStats) appender {
	return appender{config: config, host: host, stats: stats, pacer: pacer{interval: config.BatchInterval}}
}

func (a *appender) hasRoom() bool {
	return a.current != nil && a.current.retainedBytes < a.config.MaxLogBytes
}

// hasReserve reports whether the log has room for the requests whose voters may lack a quorum.
func (a *appender) hasReserve() bool {
	return a.hasRoom() || a.current != nil && a.current.retainedBytes+a.countClosedBytes() < blockedLogFactor*a.config.MaxLogBytes
}

// countClosedBytes returns the size of the closed logs' batches whose entries the current log may have to repeat (L7).
func (a *appender) countClosedBytes() (byteCount int) {
	for _, log := range a.logs {
		if log == a.current {
			continue
		}
		for _, batch := range log.retained[log.obsoleteCount:] {
			if batch.liveCount > 0 {
				byteCount += batch.byteCount
			}
		}
	}
	return byteCount
}

func (a *appender) isStalled() bool { return a.current != nil && a.current.stalledAt != 0 }

func (a *appender) findLog(id clustermap.LogID) *ownedLog {
	for _, log := range a.logs {
		if log.id == id {
			return log
		}
	}
	return nil
}

// installLogs adopts the owner's logs in a new map. A log is usually closed because a
// holder has failed, so its batches in flight are bypassed.
func (a *appender) installLogs(listed []clustermap.Log, bypass func(*sentBatch)) {
	var logs []*ownedLog
	var current *ownedLog
	for index := range listed {
		log := a.findLog(listed[index].ID)
		if log == nil {
			log = &ownedLog{id: listed[index].ID, syncedStarts: make([]uint64, len(listed[index].Holders))}
			for _, holder := range listed[index].Holders {
				log.holders = append(log.holders, holder.Incarnation)
			}
		}
		if logs = append(logs, log); !listed[index].IsClosed {
			current = log
		}
	}
	if a.current != nil && a.current != current {
		if a.open != nil {
			a.sendBatch(a.host.Now().Monotonic)
		}
		a.bypassBatches(bypass)
	}
	a.logs, a.current = logs, current
}

// appendEntry logs record.logged, as patch unless that is zero, and returns the entry's size.
func (a *appender) appendEntry(record *dirtyRecord, patch *versioned.Patch, isRepeat bool, now time.Duration) int {
	open := a.joinBatch(now)
	if open.byteCount == 0 {
		a.current.retained = append(a.current.retained, open)
	}
	a.entry = Entry{Key: record.key, Copy: patch.TrimCopy(record.logged), Patch: *patch}
	if !patch.IsZero() {
		a.entry.BaseCount = uint32(len(record.entries))
	}
	if isRepeat {
		open.origin = min(open.origin, record.entries[0].batch.origin)
		open.repeatedPartitions = append(open.repeatedPartitions, record.partition)
	}
	a.payload = wire.Append(a.payload, &a.entry)
	entryBytes := len(a.payload) - open.byteCount
	open.byteCount += entryBytes
	a.current.retainedBytes += entryBytes
	open.writes = append(open.writes, loggedWrite{record, record.logged.Version, isRepeat})
	record.addEntry(open, entryBytes)
	a.stats.Entries++
	if len(a.payload) >= a.config.MaxMessageBytes {
		a.sendBatch(now)
	}
	return entryBytes
}

// joinBatch returns the open batch, to which the caller adds a request.
func (a *appender) joinBatch(now time.Duration) *sentBatch {
	a.pacer.recordEntry(now, a.open == nil, a.isAwaitingWrites())
	if a.open == nil {
		a.open = a.newBatch()
	}
	return a.open
}

func (a *appender) newBatch() *sentBatch {
	a.lastPosition++
	return &sentBatch{position: a.lastPosition, origin: a.lastPosition}
}

// isAwaitingWrites reports whether callers wait for the last batch that has left.
func (a *appender) isAwaitingWrites() bool {
	inFlight := a.current.inFlight
	return len(inFlight) > 0 && inFlight[len(inFlight)-1].byteCount > 0 && !inFlight[len(inFlight)-1].isBypassed
}

func (a *appender) getSendTime() time.Duration { return a.pacer.getSendTime(a.isAwaitingWrites()) }

func (a *appender) sendBatch(now time.Duration) {
	a.pacer.recordSend(now)
	a.transmit(a.open, unsafe.String(unsafe.SliceData(a.payload), len(a.payload)), now)
	a.open, a.payload = nil, a.payload[:0]
}

func (a *appender) transmit(batch *sentBatch, payload string, now time.Duration) {
	log := a.current
	batch.awaitedHolders, batch.sentAt, batch.deadline = 1<<len(log.holders)-1, now, now+a.config.MaxTimeout+a.voterDelay
	log.inFlight = append(log.inFlight, batch)
	a.message = Append{Log: log.id, Start: batch.position, Batch: Batch{batch.position, payload}}
	if first := log.findFirstLive(); first != nil {
		a.message.Start = first.position
	}
	for _, holder := range log.holders {
		a.host.Send(holder, wire.DataLane, &a.message)
	}
	a.stats.Batches++
}

// handleReply calls onCommit for each batch that reply completes.
func (a *appender) handleReply(from clustermap.Incarnation, reply *AppendReply, onCommit func(*sentBatch)) {
	log := a.findLog(reply.Log)
	if log == nil || !slices.Contains(log.holders, from) {
		return
	}
	holderIndex := slices.Index(log.holders, from)
	log.syncedStarts[holderIndex] = max(log.syncedStarts[holderIndex], reply.SyncedStart)
	for start := slices.Min(log.syncedStarts); len(log.retained) > 0 && log.retained[0].position < start; {
		log.retainedBytes -= log.retained[0].byteCount
		log.retained[0], log.retained = nil, log.retained[1:]
		log.obsoleteCount = max(log.obsoleteCount-1, 0)
	}
	for _, position := range reply.Positions {
		index := slices.IndexFunc(log.inFlight, func(batch *sentBatch) bool { return batch.position == position })
		if index < 0 {
			continue
		}
		batch := log.inFlight[index]
		now := a.host.Now().Monotonic
		switch batch.awaitedHolders &^= 1 << holderIndex; bits.OnesCount(batch.awaitedHolders) {
		case 1:
			// If all holders are slow, the cause is usually an overload of the owner, which direct writes would worsen.
			batch.deadline = min(batch.deadline, now+max(a.config.HedgeTimeout, a.voterDelay)+2*(now-batch.sentAt))
		case 0:
			log.inFlight = slices.Delete(log.inFlight, index, index+1)
			if now < batch.deadline {
				log.stalledAt = 0
				a.pacer.recordCommit(now - batch.sentAt)
			}
			onCommit(batch)
		}
	}
}

// tick stalls the log if a batch is late. It sends an empty batch to find the end of a
// stall, or to tell the holders of an idle log its start position.
func (a *appender) tick(now, voterLatency time.Duration) {
	a.voterDelay = voterLatencyMargin * voterLatency
	log := a.current
	if log == nil {
		return
	}
	if log.stalledAt == 0 && slices.ContainsFunc(log.inFlight, func(batch *sentBatch) bool { return !batch.isBypassed && now >= batch.deadline }) {
		log.stalledAt = now
		a.stats.Stalls++
	}
	log.inFlight = slices.DeleteFunc(log.inFlight, func(batch *sentBatch) bool {
		return batch.isBypassed && now >= batch.sentAt+2*(a.config.MaxTimeout+a.voterDelay)
	})

	interval := a.config.RetryInterval
	if log.stalledAt != 0 {
		interval = min((now-log.stalledAt)/pollAgeDivisor, a.config.MaxTimeout)
	} else if len(log.retained) == 0 || log.retained[0].liveCount > 0 {
		return
	}
	if a.open == nil && now >= max(a.polledAt, a.pacer.lastSentAt)+interval {
		a.polledAt = now
		a.transmit(a.newBatch(), "", now)
	}
}

// bypassBatches calls bypass once for each batch of the current log that is in flight.
func (a *appender) bypassBatches(bypass func(*sentBatch)) {
	for _, batch := range a.current.inFlight {
		if !batch.isBypassed {
			batch.isBypassed = true
			bypass(batch)
		}
	}
}

// hasReached reports whether all writes that were first logged before end have reached goal.
func (a *appender) hasReached(goal BarrierGoal, end uint64) bool {
	for _, log := range a.logs {
		for _, batch := range log.retained {
			if batch.origin < end && (goal == Truncated || batch.liveCount > 0) {
				return false
			}
		}
	}
	return true
}

// listReachedPartitions returns partitions for whose writes hasReached would be true.
func (a *appender) listReachedPartitions(goal BarrierGoal, end uint64, partitionCount int) clustermap.PartitionSet {
	var pending []clustermap.PartitionID
	for _, log := range a.logs {
		for _, batch := range log.retained {
			switch {
			case batch.origin >= end || goal == Flushed && batch.liveCount == 0:
			case batch.position >= end:
				pending = append(pending, batch.repeatedPartitions...)
			case goal == Flushed:
				pending = batch.appendLivePartitions(pending)
			default:
				return "" // The batch may have obsolete entries of any partition, until repetitions let it go (L6).
			}
		}
	}
	return clustermap.MakeComplementSet(partitionCount, slices.Values(pending))
}

// appendLivePartitions appends the partition of each record that may have a live entry in b.
func (b *sentBatch) appendLivePartitions(partitions []clustermap.PartitionID) []clustermap.PartitionID {
	for _, write := range b.writes {
		if entries := write.record.entries; len(entries) > 0 && entries[0].batch.position <= b.position {
			partitions = append(partitions, write.record.partition)
		}
	}
	return partitions
}
