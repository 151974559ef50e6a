package storage

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"
)

// activity is a kind of work that can fail. Each repeats its own failed step,
// and clears its failure when that succeeds.
type activity int

const (
	committing activity = iota
	reading
	maintaining
	activityCount
)

// failureState holds the current failures of a Log.
type failureState struct {
	// permanent wraps ErrCorrupt or ErrClosed.
	permanent error
	transient [activityCount]error
	// unreadable is the key of transient[reading].
	unreadable partitionKey
}

type partitionKey struct {
	partition uint32
	key       string
}

func (f *failureState) getError() error { return cmp.Or(f.permanent, cmp.Or(f.transient[:]...)) }

func isPermanent(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrClosed) }

// isResourceShortage reports whether err says nothing about the disk's health.
func isResourceShortage(err error) bool {
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN:
		return true
	default:
		return false
	}
}

// Err returns why the disk is unusable, or nil. An I/O error lasts until the
// failed step succeeds: Sync repeats a commit, and the log repeats all else by
// itself. ErrCorrupt lasts until the directory is opened again.
func (l *Log) Err() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failures.getError()
}

// recordResult records the result of an activity's latest step, and returns it
// with the log's path.
func (l *Log) recordResult(source activity, err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recordResultLocked(source, err)
}

func (l *Log) recordResultLocked(source activity, err error) error {
	if err != nil {
		err = fmt.Errorf("replica log %s: %w", l.path, err)
	}
	l.failures.transient[source] = err
	if l.failures.permanent == nil && isPermanent(err) {
		l.failures.permanent = err
	}
	l.updateBacklog()
	return cmp.Or(l.failures.permanent, err)
}
