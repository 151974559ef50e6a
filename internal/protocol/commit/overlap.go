package commit

import "time"

// overlapDetector finds the writes that would have a batch to themselves, such as those of
// a sequential caller or a hot key. Logging them would only add a sync and a flush (L2).
type overlapDetector struct {
	// unbatchedKey is the key of the unbatched write that is in flight, or empty.
	unbatchedKey string
	// overlappedUntil is Config.OverlapTimeout after a write began beside another.
	overlappedUntil time.Duration
}

// recordWrite reports whether the write of key is unbatched. isLogBusy says that a logged write is in flight.
func (d *overlapDetector) recordWrite(key string, isLogBusy bool, now, timeout time.Duration) (isUnbatched bool) {
	if isLogBusy || d.unbatchedKey != "" && d.unbatchedKey != key {
		d.overlappedUntil = now + timeout
	}
	if d.unbatchedKey = ""; timeout == 0 || now < d.overlappedUntil {
		return false
	}
	d.unbatchedKey = key
	return true
}

func (d *overlapDetector) recordCommit(key string) {
	if d.unbatchedKey == key {
		d.unbatchedKey = ""
	}
}
