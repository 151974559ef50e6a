package ownership

import (
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
)

// This file keeps the owned records within Config.MaxMemoryBytes. As they grow,
// the node first releases unused records early, then any that have no handle,
// then takes no new ones, and last refuses to let its records grow.
const (
	evictionPercent       = 80
	forcedEvictionPercent = 85
	admissionPercent      = 90
	growthPercent         = 100
)

func (l *Layer) isAbove(percent int64) bool {
	return l.ownedBytes >= l.config.MaxMemoryBytes/100*percent
}

// getReservedBytes leaves out the records that the sweep can release, because loads can refill
// the memory after every sweep, and must not cause refusals. It includes those of
// unverified handles, because no resume is refused.
func (l *Layer) getReservedBytes() int64 {
	return l.ownedBytes - l.sweeper.releasableBytes + l.unverified.recordBytes
}

// staysAbove is isAbove for getReservedBytes.
func (l *Layer) staysAbove(percent int64) bool {
	return l.getReservedBytes() >= l.config.MaxMemoryBytes/100*percent
}

func (l *Layer) hasRoomForRecord() bool {
	return !l.isAbove(admissionPercent) && !l.staysAbove(admissionPercent)
}

// countBytes adds e to the totals with a sign of 1, and subtracts it with -1. A pair of
// calls encloses each change of its size, its handle or its pipeline.
func (l *Layer) countBytes(e *entry, sign int64) {
	size := sign * e.estimateSize()
	l.ownedBytes += size
	if e.canRelease() {
		l.sweeper.releasableBytes += size
	}
}

func (l *Layer) newMemoryError() error {
	return fmt.Errorf("%w: the records of the owner have reached its memory limit", clientapi.ErrUnavailable)
}

// refuseAcquireAtMemoryLimit reports whether it has failed t. The check is repeated
// until the first lookup, because the acquires ahead of t may fill the memory. A resume
// adds no handle, and neither does an acquire that replaces one of this node.
func (l *Layer) refuseAcquireAtMemoryLimit(t *task) bool {
	if !l.staysAbove(admissionPercent) || t.request.AttemptCount > 0 || t.request.resumed != nil {
		return false
	}
	if e := l.findEntry(t.request.Key); e != nil && e.handle != nil || l.unverified.byKey[t.request.Key] != nil {
		return false
	}
	l.stats.Refusals++
	l.completeTask(t, l.newMemoryError())
	return true
}

// estimateSize returns the heap bytes that e keeps alive.
func (e *entry) estimateSize() int64 {
	const overheadBytes = 224
	return int64(overheadBytes + len(e.key) + len(e.readable.get()) + len(e.metadata) + e.requests.EstimateSize())
}

// sweeper visits the entries in turn, and releases those that have no handle
// and were not used since its last visit (O11).
type sweeper struct {
	lastRunAt time.Duration
	nextIndex int
	// releasableBytes is the part of Layer.ownedBytes for which canRelease holds.
	releasableBytes int64
}

func (l *Layer) sweepEntries() {
	// Releases are grouped, since each home that gets one costs a message.
	const runsPerPass, maxVisitsPerRun = 32, 4096
	elapsed := l.now.Monotonic - l.sweeper.lastRunAt
	minIdleTime := l.config.IdleTimeout
	visitCount := len(l.entrySet)/runsPerPass + 1
	if l.isAbove(evictionPercent) {
		minIdleTime, visitCount = 0, maxVisitsPerRun
	} else if elapsed < l.config.IdleTimeout/2/runsPerPass {
		return
	}
	l.sweeper.lastRunAt = l.now.Monotonic
	var released []lookup.Claim
	for range min(visitCount, len(l.entrySet)) {
		if l.sweeper.nextIndex >= len(l.entrySet) {
			l.sweeper.nextIndex = 0
		}
		e := l.entrySet[l.sweeper.nextIndex]
		isReleased := l.visitEntry(e, minIdleTime) && !l.replicator.Flush(e.key)
		if isReleased {
			released = append(released, l.releaseEntry(e))
		} else if l.staysAbove(forcedEvictionPercent) {
			l.dropExpiredResults(e)
		}
		// The newest entry fills a released position. An eviction skips it, or it
		// would evict only new entries and never reach the unused ones.
		if !isReleased || minIdleTime == 0 {
			l.sweeper.nextIndex++
		}
		if minIdleTime == 0 && !l.isAbove(evictionPercent) {
			break
		}
	}
	l.reporter.SendDisowns(released...)
}

// getSweepTime returns the monotonic time in milliseconds, modulo 49 days.
func (l *Layer) getSweepTime() uint32 { return uint32(l.now.Monotonic.Milliseconds()) }

// visitEntry reports whether e can be released, having been unused for minIdleTime.
func (l *Layer) visitEntry(e *entry, minIdleTime time.Duration) bool {
	if useCount := e.useCount.Load(); useCount != e.sweptUseCount {
		l.stats.Operations += uint64(useCount - e.sweptUseCount)
		e.sweptUseCount, e.sweptAt = useCount, l.getSweepTime()
		// Records without a handle must not keep out acquires, however busy they are.
		if !l.isAbove(forcedEvictionPercent) {
			return false
		}
	}
	if time.Duration(l.getSweepTime()-e.sweptAt)*time.Millisecond < minIdleTime || !e.canRelease() {
		return false
	}
	// A record with events or a timer would only be loaded again (N5, N11).
	return minIdleTime == 0 || !e.hasEvents && !l.eventTimers.hasTimer(e.key)
}

// dropExpiredResults writes an idle record whose stored results have all expired (O13, O14).
// A held record would otherwise keep them for as long as its device is silent.
func (l *Layer) dropExpiredResults(e *entry) {
	const minTrimmedMetadataBytes = 1 << 10
	lastExpiry := e.requests.GetCommittedRetentionEnd(new(l.buildLogContext(e)))
	if len(e.metadata) >= minTrimmedMetadataBytes {
		lastExpiry = max(lastExpiry, decodeMetadata(e.metadata).getLastExpiry())
	}
	if e.pipeline == nil && lastExpiry != 0 && lastExpiry <= l.now.UnixMilli() {
		l.startPipeline(e).markChanged()
		l.runJob(e, job{})
	}
}

// EvictRecords releases those of keys that are owned, idle and without a handle,
// for a caller that will not use them again (O11).
func (l *Layer) EvictRecords(keys []string) {
	if !l.beginCall() {
		return
	}
	var released []lookup.Claim
	for _, key := range keys {
		switch e := l.findEntry(key); {
		case e == nil || !e.canRelease():
		case l.replicator.Flush(key):
			l.stopServing(e)
			l.advancePipeline(e)
		default:
			released = append(released, l.releaseEntry(e))
		}
	}
	l.reporter.SendDisowns(released...)
}

// canRelease reports whether e has neither a handle nor a pipeline.
func (e *entry) canRelease() bool { return e.pipeline == nil && e.handle == nil }

// releaseEntry removes an idle entry, and returns the claim to disown.
func (l *Layer) releaseEntry(e *entry) lookup.Claim {
	l.stats.Releases++
	l.removeEntry(e)
	return lookup.Claim{Key: e.key, Sequence: e.sequence}
}
