package ownerlog

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
	"unsafe"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// sentBatch is what the owner remembers of a batch. It keeps no payload: the writes
// of a batch that is lost or late go to the voters too.
type sentBatch struct {
	position uint64
	// origin is the lowest position at which one of its writes was first logged (L6, L13).
	origin        uint64
	byteCount     int
	writes        []loggedWrite
	confirmations []Confirmation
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
	record *Record
	// generation is that of record when the write was logged.
	generation uint64
	version    versioned.Version
	isRepeat   bool
}

// isReleased reports whether record has been reset since. The voters then have the write.
func (w *loggedWrite) isReleased() bool { return w.record.generation != w.generation }

// ownedLog is one shard's state of one of the owner's logs.
type ownedLog struct {
	id      clustermap.LogID
	holders []clustermap.Incarnation
	shared  *sharedLog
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

// countBytes returns the size of the retained batches of all shards.
func (l *ownedLog) countBytes() int { return int(l.shared.retainedBytes.Load()) }

func (l *ownedLog) addBytes(byteCount int) {
	l.retainedBytes += byteCount
	l.shared.retainedBytes.Add(int64(byteCount))
}

// dropBefore forgets the batches before start, which no holder stores any more.
func (l *ownedLog) dropBefore(start uint64) {
	for len(l.retained) > 0 && l.retained[0].position < start {
		l.addBytes(-l.retained[0].byteCount)
		l.retained[0], l.retained = nil, l.retained[1:]
		l.obsoleteCount = max(l.obsoleteCount-1, 0)
	}
}

// AppendListener receives the results of an Appender. It may call the Appender.
type AppendListener interface {
	// OnLogged and OnConfirmed report the requests of a batch that every holder has acknowledged (L3).
	OnLogged(key string, version versioned.Version)
	OnConfirmed(key string, id uint64)
	// BypassWrite and BypassConfirmation get those of a late batch, which may still commit. The record has entries.
	BypassWrite(key string)
	BypassConfirmation(requested Confirmation)
}

// AppenderStats is a snapshot of an Appender's counters.
type AppenderStats struct {
	Entries, Batches uint64
	// Repeats counts the entries appended again (L6), and Stalls the times that a holder was late (L3).
	Repeats, Stalls uint64
	// Bytes is the size of the batches that the holders of the open log retain of this shard.
	Bytes int
}

// Appender builds one shard's batches, sends them and counts their acknowledgements (L3).
type Appender struct {
	config    Config
	host      Host
	listener  AppendListener
	sequencer *Sequencer
	stats     AppenderStats
	// logs has the owner's logs in the map. current is the one that is not closed, or nil.
	logs    []*ownedLog
	current *ownedLog

	// open is nil unless entries or confirmations await a batch of current.
	open    *sentBatch
	payload []byte
	// lastWriteCount is the size of the last batch, and so the first capacity of the next.
	lastWriteCount int
	// transmittedAt is when the last batch left.
	transmittedAt time.Duration
	// voterDelay is a multiple of the voters' prompt latency. It extends every timeout,
	// because the later they answer, the less a bypass or a repetition gains.
	voterDelay time.Duration

	// These are reused, because they escape to the encoder.
	entry   Entry
	message Append
}

// NewAppender returns the Appender of one incarnation, which has no log until InstallLogs.
func NewAppender(config Config, host Host, listener AppendListener) *Appender {
	return &Appender{config: config, host: host, listener: listener, sequencer: config.getSequencer()}
}

// HasLogs reports whether the map lists any log of the owner.
func (a *Appender) HasLogs() bool { return len(a.logs) > 0 }

// HasOpenLog reports whether one of them takes appends.
func (a *Appender) HasOpenLog() bool { return a.current != nil }

// HasCapacity reports whether the open log is below Config.MaxLogBytes (L2).
func (a *Appender) HasCapacity() bool {
	return a.current != nil && a.current.countBytes() < a.config.MaxLogBytes
}

// HasReserve reports whether the log has space for the requests whose voters may lack a quorum.
func (a *Appender) HasReserve() bool {
	return a.HasCapacity() || a.current != nil && a.current.countBytes()+a.countClosedBytes() < blockedLogFactor*a.config.MaxLogBytes
}

// countClosedBytes returns the size of all shards' batches in closed logs whose entries the current log may have to repeat (L7).
func (a *Appender) countClosedBytes() (byteCount int) {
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
	return a.sequencer.sumClosedBytes(a.config.Shard.Index, byteCount)
}

// IsStalled is true from a late batch until one commits in time (L3).
func (a *Appender) IsStalled() bool { return a.current != nil && a.current.stalledAt != 0 }

func (a *Appender) findLog(id clustermap.LogID) *ownedLog {
	for _, log := range a.logs {
		if log.id == id {
			return log
		}
	}
	return nil
}

// InstallLogs adopts the owner's logs in a new map. A log is usually closed because a
// holder has failed, so its batches in flight are bypassed. It reports whether the open log has changed.
func (a *Appender) InstallLogs(listed []clustermap.Log) (hasChanged bool) {
	var logs []*ownedLog
	var current *ownedLog
	for index := range listed {
		log := a.findLog(listed[index].ID)
		if log == nil {
			log = &ownedLog{id: listed[index].ID, shared: a.sequencer.openLog(&listed[index], a.config.Shard.Index)}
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
			a.SendBatch(a.host.Now().Monotonic)
		}
		a.BypassBatches()
	}
	for _, log := range a.logs {
		if !slices.Contains(logs, log) {
			a.sequencer.closeLog(log.shared, a.config.Shard.Index)
		}
	}
	hasChanged, a.logs, a.current = current != a.current, logs, current
	a.countClosedBytes()
	a.exchangeProgress()
	return hasChanged
}

// AppendWrite logs copied as the next entry of record, and returns the entry's size. patch may be zero.
func (a *Appender) AppendWrite(record *Record, copied *versioned.Copy, patch *versioned.Patch, now time.Duration) int {
	record.logged = *copied
	return a.appendEntry(record, patch, false, now)
}

// ReplaceEntries is AppendWrite for a repetition, whose commit makes the earlier entries of record obsolete (L6).
func (a *Appender) ReplaceEntries(record *Record, copied *versioned.Copy, now time.Duration) int {
	record.logged, record.repeatedAt = *copied, now
	return a.appendEntry(record, &versioned.Patch{}, true, now)
}

// appendEntry logs record.logged, as patch unless that is zero, and returns the entry's size.
func (a *Appender) appendEntry(record *Record, patch *versioned.Patch, isRepeat bool, now time.Duration) int {
	open := a.joinBatch(now)
	if open.byteCount == 0 {
		a.current.retained = append(a.current.retained, open)
	}
	a.entry = Entry{Key: record.Key, Copy: patch.TrimCopy(record.logged), Patch: *patch}
	if !patch.IsZero() {
		a.entry.BaseCount = uint32(len(record.entries))
	}
	if isRepeat {
		open.origin = min(open.origin, record.entries[0].batch.origin)
		open.repeatedPartitions = append(open.repeatedPartitions, record.Partition)
	}
	a.payload = wire.Append(a.payload, &a.entry)
	entryBytes := len(a.payload) - open.byteCount
	open.byteCount += entryBytes
	a.current.addBytes(entryBytes)
	open.writes = append(open.writes, loggedWrite{record, record.generation, record.logged.Version, isRepeat})
	record.addEntry(open, entryBytes)
	a.stats.Entries++
	if len(a.payload) >= a.config.MaxMessageBytes {
		a.SendBatch(now)
	}
	return entryBytes
}

// joinBatch returns the open batch, to which the caller adds a request.
func (a *Appender) joinBatch(now time.Duration) *sentBatch {
	a.sequencer.recordEntry(a.config.Shard.Index, a.open == nil, now)
	if a.open == nil {
		a.open = a.newBatch()
		a.open.writes = make([]loggedWrite, 0, a.lastWriteCount)
	}
	return a.open
}

func (a *Appender) newBatch() *sentBatch {
	position := a.sequencer.allocatePosition(a.current.shared, a.config.Shard)
	return &sentBatch{position: position, origin: position}
}

// exchangeProgress follows each change of what the other shards need to know.
func (a *Appender) exchangeProgress() logProgress {
	progress := shardProgress{transmittedAt: a.transmittedAt}
	if a.current == nil {
		return a.sequencer.exchangeProgress(nil, a.config.Shard.Index, progress)
	}
	if first := cmp.Or(a.current.findFirstLive(), a.open); first != nil {
		progress.floor = first.position
	}
	progress.isAwaitingWrites = a.isAwaitingWrites()
	return a.sequencer.exchangeProgress(a.current.shared, a.config.Shard.Index, progress)
}

// isAwaitingWrites reports whether callers wait for the last batch that has left.
func (a *Appender) isAwaitingWrites() bool {
	inFlight := a.current.inFlight
	return len(inFlight) > 0 && inFlight[len(inFlight)-1].byteCount > 0 && !inFlight[len(inFlight)-1].isBypassed
}

// HasOpenBatch reports whether SendBatch has anything to send.
func (a *Appender) HasOpenBatch() bool { return a.open != nil }

// IsBusy reports whether any shard has an open batch, or callers that wait for its last one.
func (a *Appender) IsBusy() bool { return a.sequencer.isBusy.Load() }

// SendBatch sends the open batch, which must exist.
func (a *Appender) SendBatch(now time.Duration) {
	a.sequencer.recordSend(a.config.Shard.Index, now)
	batch := a.open
	a.open, a.lastWriteCount = nil, len(batch.writes)
	a.transmit(batch, unsafe.String(unsafe.SliceData(a.payload), len(a.payload)), now)
	a.payload = a.payload[:0]
}

func (a *Appender) transmit(batch *sentBatch, payload string, now time.Duration) {
	log := a.current
	batch.awaitedHolders, batch.sentAt, batch.deadline = 1<<len(log.holders)-1, now, now+a.config.MaxTimeout+a.voterDelay
	log.inFlight, a.transmittedAt = append(log.inFlight, batch), now
	a.message = Append{Log: log.id, Start: min(a.exchangeProgress().start, batch.position), Batch: Batch{batch.position, payload}}
	for _, holder := range log.holders {
		a.host.Send(holder, wire.DataLane, &a.message)
	}
	a.stats.Batches++
}

// HandleReply commits each batch that reply completes.
func (a *Appender) HandleReply(from clustermap.Incarnation, reply *AppendReply) {
	log := a.findLog(reply.Log)
	if log == nil || !slices.Contains(log.holders, from) {
		return
	}
	holderIndex := slices.Index(log.holders, from)
	a.sequencer.recordSyncedStart(log.shared, holderIndex, reply.SyncedStart)
	log.dropBefore(a.sequencer.getSyncedStart(log.shared))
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
				a.sequencer.recordCommit(batch.sentAt, now)
			}
			a.exchangeProgress()
			a.commitBatch(batch)
		}
	}
}

func (a *Appender) commitBatch(committed *sentBatch) {
	const prefetchDistance = 2
	for index, write := range committed.writes {
		if ahead := index + prefetchDistance; ahead < len(committed.writes) {
			prefetch.Head(committed.writes[ahead].record)
		}
		if write.isReleased() {
			continue
		}
		if write.isRepeat {
			write.record.releaseBefore(committed)
		}
		write.record.committed = write.version
		a.listener.OnLogged(write.record.Key, write.version)
	}
	for _, confirmed := range committed.confirmations {
		a.listener.OnConfirmed(confirmed.Key, confirmed.ID)
	}
}

// Tick stalls the log if a batch is late. It sends an empty batch to find the end of a
// stall, or to tell the holders of an idle log its start position.
func (a *Appender) Tick(now, voterLatency time.Duration) {
	a.voterDelay = voterLatencyMargin * voterLatency
	log := a.current
	if log == nil {
		return
	}
	if len(a.logs) > 1 {
		a.countClosedBytes()
	}
	if len(log.retained)+len(log.inFlight) == 0 && log.stalledAt == 0 {
		return
	}
	log.dropBefore(a.sequencer.getSyncedStart(log.shared))
	if log.stalledAt == 0 && slices.ContainsFunc(log.inFlight, func(batch *sentBatch) bool { return !batch.isBypassed && now >= batch.deadline }) {
		log.stalledAt = now
		a.stats.Stalls++
	}
	log.inFlight = slices.DeleteFunc(log.inFlight, func(batch *sentBatch) bool {
		return batch.isBypassed && now >= batch.sentAt+2*(a.config.MaxTimeout+a.voterDelay)
	})

	progress := a.exchangeProgress()
	pollAt := progress.transmittedAt + a.config.RetryInterval
	if log.stalledAt != 0 {
		pollAt = a.transmittedAt + min((now-log.stalledAt)/pollAgeDivisor, a.config.MaxTimeout)
	} else if len(log.retained) == 0 || log.retained[0].position >= progress.start {
		return
	}
	if a.open == nil && now >= pollAt {
		a.transmit(a.newBatch(), "", now)
	}
}

// BypassBatches gives the listener, once, the requests of each batch of the open log that is in flight.
func (a *Appender) BypassBatches() {
	for _, batch := range a.current.inFlight {
		if batch.isBypassed {
			continue
		}
		batch.isBypassed = true
		for _, write := range batch.writes {
			if !write.isReleased() && write.record.HasEntries() {
				a.listener.BypassWrite(write.record.Key)
			}
		}
		for _, requested := range batch.confirmations {
			a.listener.BypassConfirmation(requested)
		}
	}
	a.exchangeProgress()
}

// Stats returns the current counters.
func (a *Appender) Stats() AppenderStats {
	stats := a.stats
	if a.current != nil {
		stats.Bytes = a.current.retainedBytes
	}
	return stats
}
