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

// scrubUnverifiedSegment verifies one of the segments that the start has not read, unless compaction is behind.
func (l *Log) scrubUnverifiedSegment() error {
	l.unverified = slices.DeleteFunc(l.unverified, func(s *segment) bool { return s.isRetired.Load() })
	if len(l.unverified) == 0 || l.isCompactionBehind() {
		return nil
	}
	err := l.scrubSegment(l.unverified[0])
	if err == nil {
		l.unverified = l.unverified[1:]
	}
	return err
}

func (l *Log) isCompactionBehind() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, excessBytes := l.chooseVictim()
	return excessBytes > l.computeSegmentSize() || l.space.awaitsCompaction
}

func (l *Log) scrubSegment(s *segment) error {
	runStart := time.Now()
	return l.scanSegment(s, new(batchScanner), func() error {
		if runTime := time.Since(runStart); runTime >= minScrubRunTime {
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
