package node

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// diskTimeout is how long one call of the file system may take before the disk
	// counts as hung. Until then, writes and loads use the other voters.
	diskTimeout = 5 * time.Second
	// dataPathTimeout is the same for one data frame or tick. Neither waits for
	// I/O, but in overload either can wait seconds for a processor.
	dataPathTimeout = 10 * time.Second
)

var (
	errDiskHung      = fmt.Errorf("a file system call did not return within %v", diskTimeout)
	errDataPathStuck = fmt.Errorf("the data path made no progress for %v", dataPathTimeout)
)

// watchdog is the state of checkHealth.
type watchdog struct {
	diskCalls, dataPathCalls stallDetector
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

// checkHealth runs on the control loop, which waits for neither the replica log
// nor the data path (M8).
func (n *Node) checkHealth() {
	now := n.clock.getElapsed()
	n.checkDisk(now)
	n.checkReads(now)
	n.checkDataPath(now)
	n.monitor.CheckLease(now)
	n.monitor.CheckBacklog(now)
	n.checkContact(now)
}

func (n *Node) checkDisk(now time.Duration) {
	err := cmp.Or(n.replicas.Err(), n.watchdog.syncError.load(), n.watchdog.holderError.load())
	if n.watchdog.diskCalls.measureStall(now) >= diskTimeout {
		err = errDiskHung
	}
	hadFailed := n.getDiskError() != nil
	n.watchdog.diskError.store(err)
	if hadFailed == (err != nil) {
		return
	}
	n.core.SetDiskFailed(err != nil)
	if err != nil {
		n.logger.Error("disk is unusable", "error", err)
	} else {
		n.logger.Info("disk is usable again")
	}
}

func (n *Node) getDiskError() error { return n.watchdog.diskError.load() }

// checkDataPath keeps a node that cannot hand over its records from staying a member.
func (n *Node) checkDataPath(now time.Duration) {
	isStuck := n.watchdog.dataPathCalls.measureStall(now) >= dataPathTimeout
	switch wasStuck := n.watchdog.isDataPathStuck.Swap(isStuck); {
	case isStuck && !wasStuck:
		n.logger.Error("the node stops renewing its lease", "error", errDataPathStuck)
	case wasStuck && !isStuck:
		n.logger.Info("the data path makes progress again")
	}
}

func (n *Node) getDataPathError() error {
	if n.watchdog.isDataPathStuck.Load() {
		return errDataPathStuck
	}
	return nil
}
