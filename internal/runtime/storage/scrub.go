package storage

import (
	"errors"
	"path/filepath"
	"slices"
	"time"
)

// Neither a restart nor compaction reads the cold segments. So a scrub verifies them in turn, and
// once any read has found damage, an empty file makes the next restart verify all of them.
const (
	scrubInterval  = 5 * time.Minute
	damageFileName = "damaged"
)

func (l *Log) scrubNextSegment() error {
	if len(l.checkpointed) == 0 {
		return nil
	}
	pace := newThrottle(0, 1)
	err := l.scanSegment(l.checkpointed[l.scrubCursor%uint(len(l.checkpointed))], new(batchScanner), func() error {
		pace.pauseIfDue()
		return nil
	})
	if err == nil {
		l.scrubCursor++
	}
	return err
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
