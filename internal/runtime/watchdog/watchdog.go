// Package watchdog finds the faults of a node that return no error: a hung or slow disk,
// a stuck data path (M8), and isolation from the cluster (N9).
package watchdog

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// DiskTimeout is how long one call of the file system may take before the disk
	// counts as hung. Until then, writes and loads use the other voters.
	DiskTimeout = 5 * time.Second
	// dataPathTimeout is the same for one data frame or tick. Neither waits for
	// I/O, but in overload either can wait seconds for a processor.
	dataPathTimeout = 10 * time.Second
)

var (
	errDiskHung      = fmt.Errorf("a file system call did not return within %v", DiskTimeout)
	errDataPathStuck = fmt.Errorf("the data path made no progress for %v", dataPathTimeout)
)

// Host is the node that a Watchdog checks. Its functions never block.
type Host struct {
	Logger     *slog.Logger
	GetElapsed func() time.Duration
	// GetReplicaLogError returns the permanent error of the replica log, if any.
	GetReplicaLogError func() error
	SetDiskFailed      func(hasFailed bool)
	SetReadDelay       func(delay time.Duration)
	// WakeReader makes a reader call RunDueProbe.
	WakeReader func()
}

// Watchdog is safe for concurrent use, except that one goroutine calls Check and RecordContact.
// Its zero value counts calls, and the other methods need Host.
type Watchdog struct {
	Host Host
	// DiskCalls has the calls of the file system, and DataPathCalls the data frames and ticks.
	DiskCalls, DataPathCalls StallDetector

	clock     runningClock
	reads     readTimer
	isolation isolationDetector
	// memberIsolation ignores the silence of coordinators.
	memberIsolation isolationDetector
	runQueue        runQueueProbe
	// syncError and holderError are the results of the latest commits of the two data logs.
	syncError, holderError, diskError atomicError
	isDataPathStuck                   atomic.Bool
}

type atomicError struct{ pointer atomic.Pointer[error] }

func (e *atomicError) load() error {
	if err := e.pointer.Load(); err != nil {
		return *err
	}
	return nil
}

func (e *atomicError) store(err error) {
	if err == nil {
		e.pointer.Store(nil)
	} else {
		e.pointer.Store(new(err))
	}
}

// Check must be called at least every MaxCheckInterval, by a goroutine that waits for neither the disk nor the data path.
func (w *Watchdog) Check(now time.Duration) {
	runningTime := w.clock.advance(now)
	w.checkDisk(runningTime)
	w.checkReads(now, runningTime)
	w.checkDataPath(runningTime)
}

// RecordReplicaSync takes the result of a commit of the replica log.
func (w *Watchdog) RecordReplicaSync(err error) { w.syncError.store(err) }

// RecordHolderSync takes the result of a commit of the holder log.
func (w *Watchdog) RecordHolderSync(err error) { w.holderError.store(err) }

func (w *Watchdog) checkDisk(runningTime time.Duration) {
	err := cmp.Or(w.Host.GetReplicaLogError(), w.syncError.load(), w.holderError.load())
	if w.DiskCalls.measureStall(runningTime) >= DiskTimeout {
		err = errDiskHung
	}
	hadFailed := w.GetDiskError() != nil
	w.diskError.store(err)
	if hadFailed == (err != nil) {
		return
	}
	w.Host.SetDiskFailed(err != nil)
	if err != nil {
		w.Host.Logger.Error("disk is unusable", "error", err)
	} else {
		w.Host.Logger.Info("disk is usable again")
	}
}

// GetDiskError returns why the disk is unusable, or nil.
func (w *Watchdog) GetDiskError() error { return w.diskError.load() }

// checkDataPath keeps a node that cannot hand over its records from staying a member.
func (w *Watchdog) checkDataPath(runningTime time.Duration) {
	isStuck := w.DataPathCalls.measureStall(runningTime) >= dataPathTimeout
	switch wasStuck := w.isDataPathStuck.Swap(isStuck); {
	case isStuck && !wasStuck:
		w.Host.Logger.Error("the node stops renewing its lease", "error", errDataPathStuck)
	case wasStuck && !isStuck:
		w.Host.Logger.Info("the data path makes progress again")
	}
}

// GetDataPathError returns an error while the data path is stuck.
func (w *Watchdog) GetDataPathError() error {
	if w.isDataPathStuck.Load() {
		return errDataPathStuck
	}
	return nil
}
