package commit

import (
	"sync"
	"sync/atomic"
	"time"
)

// overlapRefreshDivisor times in each Config.OverlapTimeout, a write of a busy owner takes the detector's mutex.
const overlapRefreshDivisor = 16

// overlapDetector finds the writes that would have a batch to themselves, such as those of
// a sequential caller or a hot key. Logging them would only add a sync and a flush (L2).
type overlapDetector struct {
	// overlappedUntil is Config.OverlapTimeout after a write began beside another.
	overlappedUntil atomic.Int64
	// hasUnbatchedKey is set unless unbatchedKey is empty.
	hasUnbatchedKey atomic.Bool

	mutex sync.Mutex
	// unbatchedKey is the key of the unbatched write that is in flight, or empty.
	unbatchedKey string
}

// recordWrite reports whether the write of key is unbatched. isLogBusy says that a logged write is in flight.
func (d *overlapDetector) recordWrite(key string, isLogBusy bool, now, timeout time.Duration) (isUnbatched bool) {
	if timeout == 0 || now+timeout-timeout/overlapRefreshDivisor < time.Duration(d.overlappedUntil.Load()) {
		return false
	}
	d.mutex.Lock()
	defer d.unlock()
	if isLogBusy || d.unbatchedKey != "" && d.unbatchedKey != key {
		d.overlappedUntil.Store(int64(now + timeout))
	}
	if d.unbatchedKey = ""; now < time.Duration(d.overlappedUntil.Load()) {
		return false
	}
	d.unbatchedKey = key
	return true
}

func (d *overlapDetector) recordCommit(key string) {
	if !d.hasUnbatchedKey.Load() {
		return
	}
	d.mutex.Lock()
	defer d.unlock()
	if d.unbatchedKey == key {
		d.unbatchedKey = ""
	}
}

func (d *overlapDetector) unlock() {
	d.hasUnbatchedKey.Store(d.unbatchedKey != "")
	d.mutex.Unlock()
}
