package ownerlog

import "time"

// overlapDetector finds the writes that would have a batch to themselves, such as those of
// a sequential caller or a hot key. Logging them would only add a sync and a flush (L2).
type overlapDetector struct {
	// loneKey is the key of the lone write that is in flight, or empty.
	loneKey string
	// overlappedUntil is Config.OverlapTimeout after a write began beside another.
	overlappedUntil time.Duration
}

// recordWrite reports whether the write of key is lone. isLogBusy says that a logged write is in flight.
func (d *overlapDetector) recordWrite(key string, isLogBusy bool, now, timeout time.Duration) (isLone bool) {
	if isLogBusy || d.loneKey != "" && d.loneKey != key {
		d.overlappedUntil = now + timeout
	}
	if d.loneKey = ""; timeout == 0 || now < d.overlappedUntil {
		return false
	}
	d.loneKey = key
	return true
}

func (d *overlapDetector) recordCommit(key string) {
	if d.loneKey == key {
		d.loneKey = ""
	}
}
