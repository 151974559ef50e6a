package storage

// This file chooses the segments to compact. Its methods require l.mutex.
const (
	// maxSealedRatio limits the sealed segments to twice the live data. The
	// active, preallocated and retired files add about half the live data.
	maxSealedRatio = 2
	// maxTotalPercent of the live data limits the hot and the cold segments and the checkpoint together.
	maxTotalPercent = 225
	// minColdPercent of a segment must be current when a checkpoint passes it, for it to count as cold.
	minColdPercent = 75
	// maxVictimLiveShare keeps a shortage of space from rewriting segments that would free almost nothing.
	maxVictimLiveShare = 0.95
	// missingRoomWeight gives compaction its full pace before writes have to wait for it.
	missingRoomWeight = 4
	// maxRoundBytes limits the segments that are retired together.
	maxRoundBytes = 4 * maxSegmentBytes
)

// chooseVictim returns the next segment to compact, which is due if excessBytes is positive. Its live entries then fit on the disk.
func (l *Log) chooseVictim() (victim *segment, excessBytes int64) {
	victim, excessBytes = l.chooseVictimByKind()
	sealedBytes, totalExcess := sumSizes(l.listSegmentsBefore(l.active.number)), missingRoomWeight*l.countMissingRoomBytes()
	if !l.hasCheckpoint() && sealedBytes-l.totals.liveBytes >= l.computeSegmentSize() {
		excessBytes = max(excessBytes, totalExcess)
	}
	if excessBytes > 0 && !l.canCompact(victim) {
		totalExcess, excessBytes = max(totalExcess, excessBytes), 0
	}
	if !l.hasCheckpoint() {
		return victim, excessBytes
	}
	totalBytes, isEnding := sealedBytes+sumSizes(l.checkpointed)+l.checkpointBytes, l.isEndingCheckpoint()
	if totalExcess = max(totalExcess, totalBytes-l.totals.liveBytes*maxTotalPercent/100-l.options.MinSegmentBytes); isEnding {
		totalExcess = max(totalExcess, 1)
	}
	if totalExcess > max(excessBytes, 0) {
		if emptiest := l.findEmptiestSegment(l.checkpointed, isEnding); emptiest != nil {
			return emptiest, totalExcess
		}
		if blocking := l.findBlockingSegment(l.checkpointed); blocking != nil && excessBytes <= 0 {
			return blocking, totalExcess
		}
	}
	return victim, excessBytes
}

func (l *Log) needsCompaction() bool {
	_, excessBytes := l.chooseVictim()
	return excessBytes > 0
}

// findEmptiestSegment returns nil if none of candidates can be compacted and, unless acceptsDense, frees space.
func (l *Log) findEmptiestSegment(candidates []*segment, acceptsDense bool) (emptiest *segment) {
	lowestShare := maxVictimLiveShare
	for _, s := range candidates {
		if share := float64(l.countVictimBytes(s)) / float64(max(s.size, 1)); (share < lowestShare || acceptsDense && emptiest == nil) && l.canCompact(s) {
			emptiest, lowestShare = s, share
		}
	}
	return emptiest
}

// chooseVictimByKind returns a segment that is due if the segments of its kind have excessBytes over their limit.
//
// Without a checkpoint that is the oldest, since compaction drops removals. With one, the hot and the
// cold segments each have a limit. The hot ones leave in order, and the cold ones only as their copies are replaced.
func (l *Log) chooseVictimByKind() (victim *segment, excessBytes int64) {
	hotBytes := sumSizes(l.listSegmentsBefore(l.active.number))
	if !l.hasCheckpoint() {
		return l.segments[0], hotBytes - maxSealedRatio*l.totals.liveBytes - l.options.MinSegmentBytes
	}
	var oldestHot, emptiestCold *segment
	var coldBytes, coldLiveBytes int64
	lowestShare := 1.0
	for _, s := range l.checkpointed {
		liveBytes := l.totals.wholeBytes[s.number]
		if !s.isCold {
			if hotBytes += s.size; oldestHot == nil {
				oldestHot = s
			}
			continue
		}
		coldBytes, coldLiveBytes = coldBytes+s.size, coldLiveBytes+liveBytes
		if share := float64(liveBytes) / float64(max(s.size, 1)); share < lowestShare {
			emptiestCold, lowestShare = s, share
		}
	}
	// A lower limit would make all segments due at once when a checkpoint passes them.
	hotLimit := max(maxSealedRatio*(l.totals.liveBytes-coldLiveBytes), l.computeCheckpointInterval()*5/4)
	hotExcess, coldExcess := hotBytes-hotLimit-l.options.MinSegmentBytes, coldBytes-maxSealedRatio*coldLiveBytes-l.options.MinSegmentBytes
	if oldestHot != nil && hotExcess > coldExcess {
		return oldestHot, hotExcess
	}
	return emptiestCold, coldExcess
}

// listVictims returns first and, as far as excessBytes requires, the hot segments after it. They share
// the syncs that retire them, each of which waits behind the foreground's batches on a busy disk.
func (l *Log) listVictims(first *segment, excessBytes int64) []*segment {
	victims, candidates := []*segment{first}, l.checkpointed
	if !l.hasCheckpoint() {
		candidates = l.listSegmentsBefore(l.active.number)
	}
	maxBytes, writtenBytes := min(excessBytes, maxRoundBytes, l.countRoomBytes()/4), l.countVictimBytes(first)
	for _, s := range candidates {
		if !first.isCold && !s.isCold && s != first && sumSizes(victims)+s.size <= maxBytes && writtenBytes+l.countVictimBytes(s) <= l.countRoomBytes()/2 {
			victims, writtenBytes = append(victims, s), writtenBytes+l.countVictimBytes(s)
		} else if !l.hasCheckpoint() && s != first {
			break
		}
	}
	return victims
}

func (l *Log) markColdSegments() {
	for _, s := range l.checkpointed {
		s.isCold = s.isCold || 100*l.totals.wholeBytes[s.number] >= minColdPercent*s.size
	}
}
