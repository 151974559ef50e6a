package ownerlog

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
)

// Sequencer makes one log of the batches of all shards of an incarnation (S4). It gives out their
// positions, computes their start position and decides when they leave. It is safe for concurrent
// use, and no other mutex is acquired while its own is held.
type Sequencer struct {
	shardCount int
	// sendAt is when the open batches are due, or 0 if there are none.
	sendAt atomic.Int64
	// isBusy is set unless openShards and awaitingShards are empty.
	isBusy atomic.Bool
	// isPacing is set while the pacer has credit.
	isPacing atomic.Bool
	// closedBytes has the latest result of each Appender's countClosedBytes.
	closedBytes []atomic.Int64
	tails       decodedTails

	mutex      sync.Mutex
	lastSerial uint64
	logs       []*sharedLog
	pacer      pacer
	// openShards have a batch for the next round, and the callers of awaitingShards wait for one that has left.
	openShards, awaitingShards sharding.Set
	// transmittedAt is when the last batch of any shard left.
	transmittedAt time.Duration
}

// sharedLog is what all shards know of one log. The Sequencer's mutex guards its slices.
type sharedLog struct {
	id clustermap.LogID
	// floors has, for each shard, a position that precedes none of its live entries and not its open batch, or 0 if it has neither.
	floors []uint64
	// syncedStarts has each holder's durable start position.
	syncedStarts  []uint64
	retainedBytes atomic.Int64
	// users are the shards whose maps list the log.
	users sharding.Set
}

// NewSequencer returns the Sequencer of one incarnation that has shardCount shards.
func NewSequencer(config Config, shardCount int) *Sequencer {
	return &Sequencer{shardCount: shardCount, closedBytes: make([]atomic.Int64, shardCount), pacer: pacer{interval: config.BatchInterval}}
}

// GetSendTime returns the monotonic time from which BeginRound has a result, or 0 if no batch is open. It takes no lock.
func (s *Sequencer) GetSendTime() time.Duration { return time.Duration(s.sendAt.Load()) }

// BeginRound returns the shards whose open batches the caller must now send.
func (s *Sequencer) BeginRound(now time.Duration) (due sharding.Set) {
	s.mutex.Lock()
	defer s.unlock()
	if s.openShards != 0 && now >= s.GetSendTime() {
		due, s.openShards = s.openShards, 0
		s.pacer.recordSend(now)
	}
	return due
}

// IsPacing reports whether batches wait for Config.BatchInterval. It takes no lock.
func (s *Sequencer) IsPacing() bool { return s.isPacing.Load() }

// RecordPartnerBatch follows the arrival of another owner's batch at this node. It may make the open batches due.
func (s *Sequencer) RecordPartnerBatch(now time.Duration) {
	s.mutex.Lock()
	defer s.unlock()
	if s.openShards != 0 {
		s.pacer.recordPartnerBatch(now)
	}
}

// unlock publishes the state that is read without the mutex.
func (s *Sequencer) unlock() {
	var sendAt int64
	if s.openShards != 0 {
		sendAt = max(int64(s.pacer.getSendTime(s.awaitingShards != 0)), 1)
	}
	if s.sendAt.Load() != sendAt {
		s.sendAt.Store(sendAt)
	}
	if isBusy := s.openShards|s.awaitingShards != 0; s.isBusy.Load() != isBusy {
		s.isBusy.Store(isBusy)
	}
	if isPacing := s.pacer.credit > 0; s.isPacing.Load() != isPacing {
		s.isPacing.Store(isPacing)
	}
	s.mutex.Unlock()
}

// openLog returns the state of listed, which lasts until every shard that has opened it has called closeLog.
func (s *Sequencer) openLog(listed *clustermap.Log, shardIndex int) *sharedLog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.logs, func(log *sharedLog) bool { return log.id == listed.ID })
	if index < 0 {
		index = len(s.logs)
		s.logs = append(s.logs, &sharedLog{id: listed.ID, floors: make([]uint64, s.shardCount), syncedStarts: make([]uint64, len(listed.Holders))})
	}
	log := s.logs[index]
	log.users = log.users.With(shardIndex, true)
	return log
}

func (s *Sequencer) closeLog(closed *sharedLog, shardIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	closed.users = closed.users.With(shardIndex, false)
	s.logs = slices.DeleteFunc(s.logs, func(log *sharedLog) bool { return log.users == 0 })
}

// allocatePosition returns the position of a new batch. In the same step it keeps the start position from passing that.
func (s *Sequencer) allocatePosition(log *sharedLog, shard sharding.Assignment) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastSerial++
	position := shard.MakeID(s.lastSerial)
	if log.floors[shard.Index] == 0 {
		log.floors[shard.Index] = position
	}
	return position
}

// getEnd returns a position above all that have been allocated, and at most any later one.
func (s *Sequencer) getEnd() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return (s.lastSerial + 1) * uint64(s.shardCount)
}

// recordEntry precedes each addition to the open batch of a shard. isFirst is set if that batch is new.
func (s *Sequencer) recordEntry(shardIndex int, isFirst bool, now time.Duration) {
	s.mutex.Lock()
	defer s.unlock()
	s.pacer.recordEntry(now, isFirst && s.openShards == 0, s.awaitingShards != 0)
	if isFirst {
		s.openShards = s.openShards.With(shardIndex, true)
	}
}

// recordSend precedes the departure of the open batch of a shard. One that leaves before its round ends that only if it was alone.
func (s *Sequencer) recordSend(shardIndex int, now time.Duration) {
	s.mutex.Lock()
	defer s.unlock()
	wasOpen := s.openShards.Contains(shardIndex)
	if s.openShards = s.openShards.With(shardIndex, false); wasOpen && s.openShards == 0 {
		s.pacer.recordSend(now)
	}
}

func (s *Sequencer) recordCommit(sentAt, now time.Duration) {
	s.mutex.Lock()
	defer s.unlock()
	s.pacer.recordCommit(sentAt, now)
}

func (s *Sequencer) recordSyncedStart(log *sharedLog, holderIndex int, start uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log.syncedStarts[holderIndex] = max(log.syncedStarts[holderIndex], start)
}

// getSyncedStart returns the position before which no holder stores a batch.
func (s *Sequencer) getSyncedStart(log *sharedLog) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Min(log.syncedStarts)
}

// shardProgress is the state of one shard in the open log.
type shardProgress struct {
	// floor is an element of sharedLog.floors.
	floor            uint64
	isAwaitingWrites bool
	transmittedAt    time.Duration
}

// logProgress is the state of all shards in the open log.
type logProgress struct {
	// start is the position before which all entries are obsolete (L4).
	start         uint64
	transmittedAt time.Duration
}

// exchangeProgress takes nil for log if the shard has no open one.
func (s *Sequencer) exchangeProgress(log *sharedLog, shardIndex int, progress shardProgress) logProgress {
	s.mutex.Lock()
	defer s.unlock()
	s.awaitingShards, s.transmittedAt = s.awaitingShards.With(shardIndex, progress.isAwaitingWrites), max(s.transmittedAt, progress.transmittedAt)
	if log == nil {
		return logProgress{}
	}
	log.floors[shardIndex] = progress.floor
	start := (s.lastSerial + 1) * uint64(s.shardCount)
	for _, floor := range log.floors {
		if floor != 0 {
			start = min(start, floor)
		}
	}
	return logProgress{start, s.transmittedAt}
}

// sumClosedBytes returns the sum over all shards, of which the one at shardIndex now has byteCount.
func (s *Sequencer) sumClosedBytes(shardIndex, byteCount int) (total int) {
	s.closedBytes[shardIndex].Store(int64(byteCount))
	for index := range s.closedBytes {
		total += int(s.closedBytes[index].Load())
	}
	return total
}
