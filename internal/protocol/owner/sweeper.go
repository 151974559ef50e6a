package owner

import (
	"time"

	"github.com/roamkv/roamkv/internal/protocol/home"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// sweeper visits the entries in turn, and releases those that have no handle
// and were not used since its last visit (O11).
type sweeper struct {
	*shardState
	entries    *entryTable
	memory     *memoryAccount
	steps      *stepRunner
	replicator Replicator
	reporter   *home.Reporter
	sessions   *sessionEditor
	hints      *hinter
	owner      sweptOwner

	lastRunAt   time.Duration
	cursor      entryCursor
	resultHints resultHints
}

// sweptOwner is what the sweeper needs of its shard.
type sweptOwner interface {
	releaseEntry(*entry) lookup.Claim
	CountFreeHintSlots() int
	dropExpiredResults(*entry)
	hasEventTimer(key string) bool
}

func (s *sweeper) sweepEntries() {
	// Releases are grouped, since each home that gets one costs a message.
	const maxVisitsPerRun = 4096
	runsPerPass := max(32, s.entries.count/maxVisitsPerRun+1)
	elapsed := s.now.Monotonic - s.lastRunAt
	minIdleTime := s.config.IdleTimeout
	visitCount := s.entries.count/runsPerPass + 1
	if s.memory.isAbove(evictionPercent) {
		minIdleTime, visitCount = 0, maxVisitsPerRun
	} else if elapsed < s.config.IdleTimeout/2/time.Duration(runsPerPass) {
		return
	}
	s.lastRunAt = s.now.Monotonic
	var released []lookup.Claim
	for range min(visitCount, s.entries.count) {
		e := s.entries.takeNext(&s.cursor)
		// Large results keep a record here until a write has removed them, unless memory is short.
		awaitsResults := minIdleTime > 0 && s.hasLargeResults(e)
		if s.visitEntry(e, minIdleTime) && !awaitsResults && !s.sessions.storeRepeatTimes(e) && !s.replicator.Flush(e.key) {
			released = append(released, s.owner.releaseEntry(e))
		} else if awaitsResults || s.memory.staysAbove(forcedEvictionPercent) {
			s.owner.dropExpiredResults(e)
		}
		if minIdleTime == 0 && !s.memory.isAbove(evictionPercent) {
			break
		}
	}
	s.reporter.SendDisowns(released...)
}

// getSweepTime returns the monotonic time in milliseconds, modulo 49 days.
func (n *shardState) getSweepTime() uint32 { return uint32(n.now.Monotonic.Milliseconds()) }

// visitEntry reports whether e can be released, having been unused for minIdleTime.
func (s *sweeper) visitEntry(e *entry, minIdleTime time.Duration) bool {
	if useCount := e.useCount.Load(); useCount != e.sweptUseCount {
		e.sweptUseCount, e.sweptAt = useCount, s.getSweepTime()
		// Records without a handle must not keep out acquires, however busy they are.
		if !s.memory.isAbove(forcedEvictionPercent) {
			return false
		}
	}
	if time.Duration(s.getSweepTime()-e.sweptAt)*time.Millisecond < minIdleTime || !e.canRelease() {
		return false
	}
	// A record with events or a timer would only be loaded again (N5, N11).
	return minIdleTime == 0 || !e.hasEvents && !s.owner.hasEventTimer(e.key)
}

// EvictRecords releases those of keys that are owned, idle and without a handle,
// for a caller that will not use them again (O11).
func (shard *Shard) EvictRecords(keys []string) {
	if !shard.beginCall() {
		return
	}
	var released []lookup.Claim
	for _, key := range keys {
		switch e := shard.entries.find(key); {
		case e == nil || !e.canRelease():
		case shard.sessions.storeRepeatTimes(e), shard.replicator.Flush(key):
			shard.stopServing(e)
			shard.advancePipeline(e)
		default:
			released = append(released, shard.releaseEntry(e))
		}
	}
	shard.reporter.SendDisowns(released...)
}

// canRelease reports whether e has neither a handle nor a pipeline.
func (e *entry) canRelease() bool { return e.pipeline == nil && e.handle == nil }

// releaseEntry removes an idle entry, and returns the claim to disown.
func (shard *Shard) releaseEntry(e *entry) lookup.Claim {
	shard.stats.Releases++
	shard.sweeper.scheduleResultHint(e)
	shard.removeEntry(e)
	return lookup.Claim{Key: e.key, Sequence: e.sequence}
}

func (shard *Shard) hasEventTimer(key string) bool { return shard.sessions.timers.hasTimer(key) }
