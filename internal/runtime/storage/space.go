package storage

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// The log's capacity is the size of its own files plus the free space of their file system. Every limit
// is a share of that, so it suits a tiny disk, and also a large one that is mostly full of other files (R27).
const (
	// fixedReserveSegments of MinSegmentBytes come on top of each share.
	fixedReserveSegments = 4
	// A segment and the unsynced writes are at most these fractions of the capacity, so that the reserve holds several.
	segmentsPerCapacity, batchesPerCapacity = 64, 32
	// nearReservePercent is above the end of SpaceLow, so that no former replica causes that level.
	nearReservePercent = 35
	// Compaction keeps a third of the capacity beyond the live data free, and writes wait for it below a sixth.
	freeRoomDivisor, backlogRoomDivisor = 3, 6
	// A busy log measures its capacity in its commits, and an idle one in its maintenance.
	busyMeasurementInterval, idleMeasurementInterval = 20 * time.Millisecond, time.Second
	// maxSmallWriteBytes covers the write-back of a load as a patch, which each read of a record without an owner needs.
	maxSmallWriteBytes = 1 << 10
	// unlimitedCapacity stands for a file system that reports no size.
	unlimitedCapacity = 1 << 55
)

// reservePercents has the share of the capacity beyond the live data, below which each level begins and above which it ends.
var reservePercents = [...]struct{ begin, end int64 }{
	clustermap.SpaceLow: {25, 30}, clustermap.SpaceFull: {19, 21}, clustermap.SpaceExhausted: {9, 11},
}

var errNoRoomForCompaction = fmt.Errorf("compaction has reached the last free space: %w", syscall.ENOSPC)

// spaceState is guarded by Log.mutex, except where it says otherwise.
type spaceState struct {
	capacityBytes int64
	// measuredAt is guarded by Log.commitMutex.
	measuredAt time.Time
	// shareLevel follows reservePercents. level, which takes no lock, is higher while the free space cannot be regained.
	shareLevel clustermap.DiskSpace
	level      atomic.Uint32
	// maxUnsyncedBytes is Options.MaxUnsyncedBytes, or less on a small or full disk.
	maxUnsyncedBytes int64
	// awaitsCompaction makes the log backlogged. It is never set while hasFailedMaintenance is.
	awaitsCompaction, hasFailedMaintenance bool
	// writableBytes is the room beyond that for the next compaction.
	writableBytes atomic.Int64
	// stopsSmallWrites leaves the last space to deletes, and stopsCompaction the very last to those and the other logs.
	stopsSmallWrites, stopsCompaction, isNearReserve atomic.Bool
}

// GetDiskSpace returns the level of the disk's reserve. It takes no lock.
func (l *Log) GetDiskSpace() clustermap.DiskSpace { return clustermap.DiskSpace(l.space.level.Load()) }

// LacksRoom reports whether a write of byteCount would take the space that compaction needs. It takes no lock.
func (l *Log) LacksRoom(byteCount int) bool {
	if byteCount <= maxSmallWriteBytes {
		return l.space.stopsSmallWrites.Load()
	}
	return int64(byteCount) > l.space.writableBytes.Load()
}

// IsNearReserve reports whether data that is only kept in case of a return should go. It takes no lock.
func (l *Log) IsNearReserve() bool { return l.space.isNearReserve.Load() }

// measureCapacity requires commitMutex, so that no file grows by a batch meanwhile. It keeps the last result after an error.
func (l *Log) measureCapacity() {
	l.space.measuredAt = time.Now()
	freeBytes, err := l.options.FileSystem.MeasureFreeBytes(l.path)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The size of a segment includes a batch that has failed.
	if err == nil {
		l.space.capacityBytes = max(0, freeBytes+l.countDiskBytes()-int64(len(l.writing.data)))
	}
	l.updateSpace()
}

func (l *Log) measureIdleCapacity() {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	l.measureCapacity()
}

// countDiskBytes requires l.mutex, as do the remaining methods.
func (l *Log) countDiskBytes() int64 {
	return l.counters.DiskBytes + sumSizes(l.segments) + sumSizes(l.checkpointed) + l.checkpointBytes
}

func (l *Log) countFreeBytes() int64 { return l.space.capacityBytes - l.countDiskBytes() }

// countRoomBytes adds to the free space what the log has allocated for its next batches.
func (l *Log) countRoomBytes() int64 {
	return l.countFreeBytes() + sumSizes(l.segments[l.active.number-l.segments[0].number:]) - l.active.end
}

// countSpareBytes returns the free space that a complete compaction would leave.
func (l *Log) countSpareBytes() int64 { return l.space.capacityBytes - l.totals.liveBytes }

// countMissingRoomBytes returns how much compaction should free, whatever its ratio to the live data.
func (l *Log) countMissingRoomBytes() int64 {
	spareBytes := l.countSpareBytes()
	// On a tiny disk, the usual share would leave no room for a large record.
	minRoomBytes := min(spareBytes-spareBytes/freeRoomDivisor, l.computeMinRoomBytes()+fixedReserveSegments*l.options.MinSegmentBytes)
	return max(spareBytes/freeRoomDivisor, minRoomBytes) - l.countRoomBytes()
}

// isShortOfSpace reports whether the log should allocate nothing in advance.
func (l *Log) isShortOfSpace() bool { return l.GetDiskSpace() >= clustermap.SpaceLow }

// computeMinRoomBytes returns the room below which large writes stop. A segment can exceed its size by a batch, and its chains can exceed the segment.
func (l *Log) computeMinRoomBytes() int64 {
	return 2*max(l.computeMaxSegmentSize(), l.options.MinSegmentBytes) + l.options.MinSegmentBytes
}

// countVictimBytes returns about what the compaction of victim writes.
func (l *Log) countVictimBytes(victim *segment) int64 {
	return l.totals.countLiveBytes(victim.number) + l.countDependentBytes(victim)
}

// canCompact reports whether the live entries of victim fit in the room, and leave some to the other logs.
// The chains of earlier segments free their space only with those, so they may not cause a shortage.
func (l *Log) canCompact(victim *segment) bool {
	liveBytes := l.countVictimBytes(victim)
	if liveBytes > max(l.totals.countLiveBytes(victim.number), victim.size) && liveBytes > -l.countMissingRoomBytes() {
		return false
	}
	return liveBytes == 0 || liveBytes+l.options.MinSegmentBytes <= l.countRoomBytes()
}

// updateSpace follows each batch, and each step of the maintenance. It starts the maintenance that is due.
func (l *Log) updateSpace() {
	space, minSegmentBytes := &l.space, l.options.MinSegmentBytes
	roomBytes, spareBytes := l.countRoomBytes(), l.countSpareBytes()
	reserveBytes := spareBytes - fixedReserveSegments*minSegmentBytes
	space.shareLevel = chooseSpaceLevel(space.shareLevel, reserveBytes, space.capacityBytes)
	space.maxUnsyncedBytes = min(l.options.MaxUnsyncedBytes, max(minSegmentBytes/4, min(space.capacityBytes/batchesPerCapacity, roomBytes/4)))

	victim, excessBytes := l.chooseVictim()
	isWorkDue, neededBytes := excessBytes > 0 || l.needsCheckpoint() || l.canRemoveCheckpoint(), spareBytes/backlogRoomDivisor
	if excessBytes > 0 {
		neededBytes = max(neededBytes, l.countVictimBytes(victim)+2*minSegmentBytes)
	}
	canRegainRoom := isWorkDue && !space.hasFailedMaintenance
	space.awaitsCompaction = canRegainRoom && roomBytes < neededBytes
	writableBytes := roomBytes - l.computeMinRoomBytes()
	space.writableBytes.Store(writableBytes)
	space.stopsSmallWrites.Store(roomBytes < minSegmentBytes)
	space.stopsCompaction.Store(roomBytes < minSegmentBytes/2)

	level := space.shareLevel
	// The margin is for a large record, whose write would otherwise be dropped at a level that accepts it.
	if writableBytes < minSegmentBytes && !canRegainRoom {
		level = clustermap.SpaceExhausted
	}
	if previous := space.level.Swap(uint32(level)); previous != uint32(level) {
		l.options.Logger.Warn("disk space changed", "level", level.String(), "live_bytes", l.totals.liveBytes, "capacity_bytes", space.capacityBytes)
	}
	space.isNearReserve.Store(level > clustermap.SpaceAmple || 100*reserveBytes < nearReservePercent*space.capacityBytes)
	l.updateBacklog()
	if isWorkDue || l.needsPreallocation() {
		l.maintenanceSignal.Raise()
	}
}

func chooseSpaceLevel(previous clustermap.DiskSpace, reserveBytes, capacityBytes int64) clustermap.DiskSpace {
	for level := clustermap.SpaceExhausted; level > clustermap.SpaceAmple; level-- {
		percent := reservePercents[level].begin
		if previous >= level {
			percent = reservePercents[level].end
		}
		if 100*reserveBytes < percent*capacityBytes {
			return level
		}
	}
	return clustermap.SpaceAmple
}
