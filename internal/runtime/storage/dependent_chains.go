package storage

import "slices"

// Compaction flattens each chain that has a patch in its victim. The index knows only the segment of a chain's base, so with
// a checkpoint, which lets compaction skip that segment, a victim that looks empty can cost more than the disk has (R27).

// countDependentBytes returns at most the flattened length of the chains that s depends on, as far as they were measured. It requires l.mutex.
func (l *Log) countDependentBytes(s *segment) (byteCount int64) {
	for base, measuredBytes := range s.dependentBytes {
		byteCount += min(measuredBytes, l.totals.chainBytes[base])
	}
	return byteCount
}

// mayLackRoomForChains reports whether chains with a base outside victims could take the room that compaction keeps free. It requires l.mutex.
func (l *Log) mayLackRoomForChains(victims []*segment) bool {
	var maxBytes int64
	for base, chainBytes := range l.totals.chainBytes {
		isVictim := func(s *segment) bool { return s.number == base }
		mayHavePatch := func(s *segment) bool { return !isArchive(s.number) && (base < s.number || isArchive(base)) }
		if !slices.ContainsFunc(victims, isVictim) && slices.ContainsFunc(victims, mayHavePatch) {
			maxBytes += chainBytes
		}
	}
	return l.hasCheckpoint() && maxBytes > max(0, -l.countMissingRoomBytes())
}

// limitVictims returns those of victims that fit with their chains. If that is none, chooseVictim then returns another segment.
func (l *Log) limitVictims(victims []*segment, scanner *batchScanner) ([]*segment, error) {
	l.mutex.Lock()
	needsMeasurement := l.mayLackRoomForChains(victims)
	l.mutex.Unlock()
	if !needsMeasurement {
		return victims, nil
	}
	dependentBytes, err := l.measureDependentChains(victims[0], scanner)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if victims[0].dependentBytes = dependentBytes; !l.canCompact(victims[0]) {
		return nil, nil
	}
	return victims[:1], nil
}

// measureDependentChains returns the value of victim.dependentBytes.
func (l *Log) measureDependentChains(victim *segment, scanner *batchScanner) (map[uint32]int64, error) {
	if isArchive(victim.number) {
		return nil, nil
	}
	c, dependentBytes := compaction{log: l, victim: victim}, map[uint32]int64{}
	err := c.scanVictim(scanner, func() error {
		return visitEntries(scanner, victim.number, func(e *entry, _ []byte, _ location) error {
			if e.kind != patchKind || !c.mayBeLive(e) {
				return nil
			}
			if row, _ := l.index.findRow(e.partition, e.key); row.chain.beginsBefore(victim.number) {
				dependentBytes[row.chain.baseSegment] += row.chain.flattenedLength
			}
			return nil
		})
	})
	return dependentBytes, err
}

// findBlockingSegment returns one of candidates with the bases of chains that keep another from being compacted, or nil.
// It frees little or nothing itself, so it must leave room for the next one. It requires l.mutex.
func (l *Log) findBlockingSegment(candidates []*segment) *segment {
	for _, base := range candidates {
		isBlocked := func(s *segment) bool { return s.dependentBytes[base.number] > 0 && !l.canCompact(s) }
		if l.totals.chainBytes[base.number] == 0 || !slices.ContainsFunc(candidates, isBlocked) || !l.canCompact(base) {
			continue
		}
		if addedBytes := l.countVictimBytes(base) - base.size; addedBytes <= max(0, l.countRoomBytes()-l.computeMinRoomBytes()*2/3) {
			return base
		}
	}
	return nil
}
