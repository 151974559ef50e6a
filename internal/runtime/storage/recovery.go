package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// openLog recovers the replica log in the directory at path, or creates it.
func openLog(path string, options Options, raiseFormat func() error) (*Log, error) {
	l := &Log{
		path: path, options: options, raiseFormat: raiseFormat, maxCompactionWorkers: 1,
		totals: newIndexTotals(), scrubCursor: uint(rand.Uint32()),
		maintenanceSignal: wakeup.NewSignal(),
	}
	l.space.capacityBytes = unlimitedCapacity
	if err := l.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("replica log: %w", err), l.closeFiles())
	}
	return l, nil
}

func (l *Log) recoverState() error {
	names, err := l.options.FileSystem.List(l.path)
	if err != nil {
		return err
	}
	segmentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	if err := l.marker.open(l.options.FileSystem, l.path); err != nil {
		return err
	}
	if err := l.openManifest(len(segmentNames) > 0 || l.marker.end != 0); err != nil {
		return err
	}
	if err := l.recoverIndex(names); err != nil {
		return err
	}
	if err := l.syncRecoveredFiles(); err != nil {
		return err
	}
	if err := l.removeUnlistedFiles(segmentNames); err != nil {
		return err
	}
	if len(l.segments) == 0 {
		// The first segment is not prewritten, so that a new node starts quickly.
		first, err := l.createSegment(l.manifest.first, 0)
		if err == nil {
			err = l.appendSegment(first)
		}
		if err != nil {
			return err
		}
		l.active = first
	}
	l.beginBatch()
	l.measureIdleCapacity()
	return nil
}

// recoverIndex takes the names in the log's directory.
func (l *Log) recoverIndex(names []string) error {
	var scanner batchScanner
	state := replayState{starts: map[uint32]location{}, earlier: map[uint32]*segment{}}
	if l.manifest.hasCheckpoint {
		if err := l.readCheckpoint(&scanner, &state); err != nil {
			return err
		}
	}
	if err := l.replaySegments(&scanner, &state); err != nil {
		return err
	}
	if err := l.openCheckpointedSegments(&state); err != nil {
		return err
	}
	l.appendedEnd = l.getDurableEnd()
	l.publishSegments()
	for number, liveBytes := range l.totals.wholeBytes {
		if liveBytes == 0 {
			delete(l.totals.wholeBytes, number)
		} else if l.findReadableSegment(number) == nil {
			return fmt.Errorf("%w: segment %d has live entries, and is not listed", ErrCorrupt, number)
		}
	}
	maps.DeleteFunc(l.totals.chainBytes, func(_ uint32, liveBytes int64) bool { return liveBytes == 0 })
	return l.verifyAfterDamage(names, &scanner)
}

func (l *Log) openCheckpointedSegments(state *replayState) error {
	for _, number := range slices.Sorted(maps.Keys(state.earlier)) {
		s := state.earlier[number]
		if isArchive(number) {
			l.lastArchiveNumber = number
		}
		if s.end == 0 {
			continue
		}
		if err := l.openSegment(s); err != nil {
			return err
		}
		if l.checkpointed = append(l.checkpointed, s); s.size < s.end {
			return fmt.Errorf("%w: segment %d has %d bytes, expected at least %d", ErrCorrupt, number, s.size, s.end)
		}
	}
	l.markColdSegments()
	return nil
}

// openSegment sets the file, the tag and the size of s.
func (l *Log) openSegment(s *segment) error {
	file, err := l.options.FileSystem.Open(l.getSegmentPath(s.number))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, s.number)
	} else if err != nil {
		return err
	}
	s.file, s.tag = file, l.manifest.computeTag(s.number)
	if s.size, err = file.Size(); err != nil {
		return errors.Join(err, file.Close())
	}
	return nil
}

func (l *Log) removeUnlistedFiles(segmentNames []string) error {
	isListed := map[string]bool{}
	for number := range *l.readable.Load() {
		isListed[formatSegmentName(number)] = true
	}
	for _, name := range segmentNames {
		if !isListed[name] {
			if err := l.options.FileSystem.Remove(filepath.Join(l.path, name)); err != nil {
				return err
			}
		}
	}
	return l.removeOtherCheckpoints()
}

func (l *Log) openManifest(hasSegments bool) (err error) {
	path := filepath.Join(l.path, manifestFileName)
	l.manifestFile, err = l.options.FileSystem.Open(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && hasSegments:
		return fmt.Errorf("%w: the manifest is missing", ErrCorrupt)
	case errors.Is(err, fs.ErrNotExist):
		l.manifest = manifest{first: 1, salt: generateTag()}
		l.manifestFile, err = replaceFile(l.options.FileSystem, path, l.manifest.encode())
		return err
	case err != nil:
		return err
	}
	encoded, err := readPrefix(l.manifestFile, manifestBytes)
	if err != nil {
		return err
	}
	l.manifest, err = decodeManifest(encoded)
	return err
}

// replaySegments builds the index. The last segment with a batch becomes the active one.
func (l *Log) replaySegments(scanner *batchScanner, state *replayState) error {
	for number := l.manifest.first; number <= l.manifest.last; number++ {
		s := &segment{number: number}
		if err := l.openSegment(s); err != nil {
			return err
		}
		l.segments = append(l.segments, s)
		if err := l.replaySegment(s, scanner, state); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
		if s.end > 0 || l.active == nil {
			l.active = s
		}
	}
	expected := l.manifest.durableEnd
	if l.marker.tag == l.manifest.computeTag(l.marker.end.getSegment()) {
		expected = max(expected, l.marker.end)
	}
	if l.getDurableEnd() < expected && expected.getSegment() >= l.manifest.first {
		return fmt.Errorf("%w: the log ends before offset %d of segment %d", ErrCorrupt, expected.getOffset(), expected.getSegment())
	}
	if count := l.totals.brokenChainCount; count > 0 {
		return fmt.Errorf("%w: the bases of %d patched copies are missing", ErrCorrupt, count)
	}
	if l.getDurableEnd() == 0 {
		return nil
	}
	return scanner.rewriteLastBatch(l.active.file, l.active.end)
}

// replayEntry runs before the log is shared, and so takes no lock.
func (l *Log) replayEntry(e *entry, stored extent, state *replayState) error {
	if e.kind == segmentEndKind {
		number := e.target.getSegment()
		state.earlier[number] = &segment{number: number, end: e.target.getOffset(), isCold: true}
		return nil
	}
	if e.kind == moveKind {
		l.lastMoveSegment = stored.location.getSegment()
	}
	if stored.location < state.starts[e.partition] {
		return nil
	}
	p := l.index.getPartition(e.partition)
	if e.kind == clearKind {
		l.totals.add(p.clear())
		return nil
	}
	change := p.beginChange(e)
	if e.kind == moveKind && (change.previous.length == 0 || change.previous.chain.cost > 0) {
		return fmt.Errorf("%w: a move at offset %d has no whole copy", ErrCorrupt, stored.location.getOffset())
	}
	change.setLength(stored.length)
	change.setLocation(stored.location)
	l.applyLoaded(p, &change)
	return nil
}

func (l *Log) applyLoaded(p *partitionIndex, change *indexChange) {
	l.totals.apply(change)
	p.apply(change)
}

func (l *Log) replaySegment(s *segment, scanner *batchScanner, state *replayState) error {
	applyEntry := func(e *entry, encoded []byte, at location) error {
		return l.replayEntry(e, extent{at, int64(len(encoded))}, state)
	}
	for scanner.reset(s.file, s.size, s.tag); scanner.scanBatch(); s.end = scanner.end {
		previousEnd := scanner.getPreviousEnd()
		if previousEnd.getSegment() < l.manifest.first {
			previousEnd = 0 // The preceding batch was compacted.
		}
		if previousEnd != l.getDurableEnd() {
			return fmt.Errorf("%w: batches are missing before offset %d", ErrCorrupt, s.end)
		}
		if err := visitEntries(scanner, s.number, applyEntry); err != nil {
			return err
		}
		l.durableEnd.Store(uint64(makeLocation(s.number, scanner.end)))
	}
	return scanner.checkTail()
}

// syncRecoveredFiles truncates a torn tail, and syncs what a killed process
// may have left in the page cache (R1). Sealed segments are synced too, because
// the directory may be a fresh copy.
func (l *Log) syncRecoveredFiles() error {
	for _, s := range slices.Concat(l.checkpointed, l.segments) {
		var err error
		if s.number >= l.active.number && !isArchive(s.number) {
			err = truncateTail(s.file, s.end, s.size)
		} else {
			err = s.file.Sync()
		}
		if err != nil {
			return err
		}
	}
	// Like the last batch, the manifest may be only in a page that is marked clean.
	return writeAndSync(l.manifestFile, l.manifest.encode(), 0)
}
