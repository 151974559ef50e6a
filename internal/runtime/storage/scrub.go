package storage

import (
	"errors"
	"path/filepath"
	"slices"
	"time"
)

// Neither a restart nor compaction reads the cold segments. So a scrub verifies each soon after the start and then
// all in turn, and once any read has found damage, an empty file makes the next restart verify all of them.
const (
	scrubInterval  = 5 * time.Minute
	damageFileName = "damaged"
	// A scrub pauses for scrubPauseFactor times as long as it has run, so that it leaves the disk to the loads after a restart.
	scrubPauseFactor, minScrubRunTime, maxScrubPause = 7, time.Millisecond, 100 * time.Millisecond
	// Each read of an unverified segment lets the scrub read scrubBytesPerRead without a pause. That takes a disk about as long as
	// the random read did, and fills the page cache for the loads that follow. See journal/design/disk-reads.md.
	scrubBytesPerRead = 64 << 10
)

func (l *Log) scrubNextSegment() error {
	if len(l.checkpointed) == 0 {
		return nil
	}
	err := l.scrubSegment(l.checkpointed[l.scrubCursor%uint(len(l.checkpointed))])
	if err == nil {
		l.scrubCursor++
	}
	return err
}

// scrubUnverifiedSegments verifies one of the segments that the start has not read, and more while reads wait for those.
// It does nothing while compaction is behind.
func (l *Log) scrubUnverifiedSegments() error {
	l.unverified = slices.DeleteFunc(l.unverified, func(s *segment) bool { return s.isRetired.Load() })
	for isDue := true; isDue && len(l.unverified) > 0 && !l.isCompactionBehind(); isDue = l.unpacedScrubBytes.Load() > 0 {
		if err := l.scrubSegment(l.unverified[0]); err != nil {
			return err
		}
		l.unverified[0].isUnverified.Store(false)
		l.unverified = l.unverified[1:]
	}
	if len(l.unverified) == 0 {
		l.unpacedScrubBytes.Store(0)
	}
	return nil
}

func (l *Log) isCompactionBehind() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, excessBytes := l.chooseVictim()
	return excessBytes > l.computeSegmentSize() || l.space.awaitsCompaction
}

func (l *Log) scrubSegment(s *segment) error {
	runStart, scanner := time.Now(), new(batchScanner)
	return l.scanSegment(s, scanner, func() error {
		if l.unpacedScrubBytes.Load() > 0 {
			l.unpacedScrubBytes.Add(-int64(len(scanner.batch)))
			runStart = time.Now()
		} else if runTime := time.Since(runStart); runTime >= minScrubRunTime {
			if !l.isCompactionBehind() {
				time.Sleep(min(scrubPauseFactor*runTime, maxScrubPause))
			}
			runStart = time.Now()
		}
		return nil
	})
}

// recordDamage ignores errors, after which a later read finds the damage again.
func (l *Log) recordDamage() {
	if !l.manifest.hasCheckpoint || !errors.Is(l.Err(), ErrCorrupt) {
		return
	}
	if file, err := l.options.FileSystem.Create(filepath.Join(l.path, damageFileName)); err == nil {
		_, _ = file.Close(), l.syncNames()
	}
}

// verifyAfterDamage takes the names in the log's directory.
func (l *Log) verifyAfterDamage(names []string, scanner *batchScanner) error {
	if !slices.Contains(names, damageFileName) {
		l.unverified = slices.Clone(l.checkpointed)
		for _, s := range l.unverified {
			s.isUnverified.Store(true)
		}
		return nil
	}
	for _, s := range l.checkpointed {
		for scanner.reset(s.file, s.end, s.tag); scanner.scanBatch(); {
			continue
		}
		if err := scanner.checkEnd(s); err != nil {
			return err
		}
	}
	return l.options.FileSystem.Remove(filepath.Join(l.path, damageFileName))
}
