package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// openLog recovers the replica log in the directory at path, or creates it.
func openLog(path string, options Options) (*Log, error) {
	l := &Log{
		path: path, options: options,
		maintenanceSignal: wakeup.NewSignal(),
	}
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
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) })
	if err := l.marker.open(l.options.FileSystem, l.path); err != nil {
		return err
	}
	if err := l.openManifest(len(names) > 0 || l.marker.end != 0); err != nil {
		return err
	}
	if err := l.replaySegments(); err != nil {
		return err
	}
	if err := l.syncRecoveredFiles(); err != nil {
		return err
	}
	for _, name := range names {
		if name < formatSegmentName(l.manifest.first) || name > formatSegmentName(l.manifest.last) {
			if err := l.options.FileSystem.Remove(filepath.Join(l.path, name)); err != nil {
				return err
			}
		}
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
	return nil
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
func (l *Log) replaySegments() error {
	var scanner batchScanner
	for number := l.manifest.first; number <= l.manifest.last; number++ {
		file, err := l.options.FileSystem.Open(l.getSegmentPath(number))
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: segment %d is missing", ErrCorrupt, number)
		} else if err != nil {
			return err
		}
		s := &segment{number: number, tag: l.manifest.computeTag(number), file: file}
		l.segments = append(l.segments, s)
		if err := l.replaySegment(s, &scanner); err != nil {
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
	if l.durableEnd < expected && expected.getSegment() >= l.manifest.first {
		return fmt.Errorf("%w: the log ends before offset %d of segment %d", ErrCorrupt, expected.getOffset(), expected.getSegment())
	}
	if count := l.index.brokenChainCount; count > 0 {
		return fmt.Errorf("%w: the bases of %d patched copies are missing", ErrCorrupt, count)
	}
	if l.durableEnd == 0 {
		return nil
	}
	return scanner.rewriteLastBatch(l.active.file, l.active.end)
}

func (l *Log) replaySegment(s *segment, scanner *batchScanner) (err error) {
	if s.size, err = s.file.Size(); err != nil {
		return err
	}
	applyEntry := func(e *entry, encoded []byte, at location) error {
		l.index.applyEntry(e, at, int64(len(encoded)))
		return nil
	}
	for scanner.reset(s.file, s.size, s.tag); scanner.scanBatch(); s.end = scanner.end {
		previousEnd := scanner.getPreviousEnd()
		if previousEnd.getSegment() < l.manifest.first {
			previousEnd = 0 // The preceding batch was compacted.
		}
		if previousEnd != l.durableEnd {
			return fmt.Errorf("%w: batches are missing before offset %d", ErrCorrupt, s.end)
		}
		if err := visitEntries(scanner, s.number, applyEntry); err != nil {
			return err
		}
		l.durableEnd = makeLocation(s.number, scanner.end)
	}
	return scanner.checkTail()
}

// syncRecoveredFiles truncates a torn tail, and syncs what a killed process
// may have left in the page cache (R1). Sealed segments are synced too, because
// the directory may be a fresh copy.
func (l *Log) syncRecoveredFiles() error {
	for _, s := range l.segments {
		var err error
		if s.number >= l.active.number {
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
