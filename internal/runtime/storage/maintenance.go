package storage

import (
	"errors"
	"runtime"
	"time"
)

const (
	// The delay after a failure of maintenance doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// maxActiveBytes is how far the active segment may grow for lack of a preallocated one.
	// The rest of maxFileBytes is for the writes that have been accepted by then.
	maxActiveBytes = maxFileBytes / 2
)

// startMaintenance starts the goroutine that prepares, compacts and scrubs segments, and writes checkpoints.
func (l *Log) startMaintenance() {
	l.maxCompactionWorkers = max(1, runtime.GOMAXPROCS(0)/2)
	l.stop, l.stopped = make(chan struct{}), make(chan struct{})
	go func() {
		defer close(l.stopped)
		scrubs := time.NewTicker(scrubInterval)
		defer scrubs.Stop()
		measurements := time.NewTicker(idleMeasurementInterval)
		defer measurements.Stop()
		for retryDelay := time.Duration(0); ; {
			err := l.runMaintenance()
			if errors.Is(err, ErrClosed) {
				return
			}
			l.recordMaintenanceResult(err)
			signal, retry := l.maintenanceSignal, (<-chan time.Time)(nil)
			switch {
			case isPermanent(err):
				l.recordDamage()
				l.options.Logger.Error("replica log maintenance has stopped", "error", err)
				return
			case err != nil:
				if retryDelay == 0 {
					l.options.Logger.Warn("replica log maintenance failed, and is retried until it succeeds", "error", err)
				}
				retryDelay = min(max(2*retryDelay, minRetryDelay), maxRetryDelay)
				signal, retry = nil, time.After(retryDelay)
			case retryDelay > 0:
				l.options.Logger.Info("replica log maintenance works again")
				retryDelay = 0
			}
			select {
			case <-l.stop:
				return
			case <-signal:
			case <-retry:
			case <-measurements.C:
				l.measureIdleCapacity()
			case <-scrubs.C:
				l.isScrubDue = true
			}
		}
	}()
}

// recordMaintenanceResult ignores a shortage while commits can do without a new segment.
func (l *Log) recordMaintenanceResult(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.space.hasFailedMaintenance = err != nil
	l.updateSpace()
	if isResourceShortage(err) && l.active.end < maxActiveBytes {
		err = nil
	}
	_ = l.recordResultLocked(maintaining, err)
}

// runMaintenance returns when there is nothing left to do, or a step has failed.
func (l *Log) runMaintenance() error {
	if l.isManifestInDoubt {
		// The disk may list a segment that the next steps would remove.
		if err := l.rewriteManifest(); err != nil {
			return err
		}
	}
	if err := l.resetIfEmpty(); err != nil {
		return err
	}
	if l.isShortOfSpace() {
		if err := l.removeSurplusFiles(); err != nil {
			return err
		}
	}
	var scanner batchScanner
	for {
		l.preallocationErr = nil
		if err := l.serveUrgentWork(); err != nil {
			return err
		}
		if err := l.removeUnneededCheckpoint(); err != nil {
			return err
		}
		if err := l.writeDueCheckpoint(); isResourceShortage(err) {
			l.preallocationErr = err
		} else if err != nil {
			return err
		}
		if l.isScrubDue {
			if err := l.scrubNextSegment(); err != nil {
				return err
			}
			l.isScrubDue = false
		}
		if err := l.scrubUnverifiedSegments(); err != nil {
			return err
		}
		l.mutex.Lock()
		victim, excessBytes := l.chooseVictim()
		pace, needsCheckpoint := newThrottle(excessBytes, l.computeSegmentSize()), l.needsCheckpoint()
		var victims []*segment
		if excessBytes > 0 {
			victims = l.listVictims(victim, excessBytes)
		}
		l.mutex.Unlock()
		if victims != nil {
			victims, err := l.limitVictims(victims, &scanner)
			if victims != nil {
				err = l.compactSegments(victims, &scanner, pace)
			}
			if err != nil {
				return err
			}
		} else if !needsCheckpoint && len(l.unverified) == 0 || l.preallocationErr != nil {
			return l.preallocationErr
		}
		// Under load there may always be another segment to compact.
		l.recordMaintenanceResult(l.preallocationErr)
	}
}

// serveUrgentWork handles what must not wait for the end of a compaction. A failure
// to preallocate a segment does not stop the compaction, which frees space and a file.
func (l *Log) serveUrgentWork() error {
	select {
	case <-l.stop:
		return ErrClosed
	default:
	}
	l.mutex.Lock()
	needsPreallocation := l.needsPreallocation()
	l.mutex.Unlock()
	if needsPreallocation && l.preallocationErr == nil {
		l.preallocationErr = l.preallocateSegment()
	}
	if err := l.flattenLongChains(); err != nil {
		return err
	}
	return l.repeatFailedRead()
}
