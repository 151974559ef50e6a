package history

import (
	"cmp"
	"slices"
	"time"
)

const (
	// LockTimeToLive is the expiry that every KindLock asks for.
	LockTimeToLive = 5 * time.Second
	// minLockLifetime allows for a store's time that runs 5% fast, and that two
	// nodes know with delays that differ by up to 750 ms.
	minLockLifetime = LockTimeToLive*95/100 - 750*time.Millisecond
	// maxLockLifetime allows for clocks that differ by 10 s.
	maxLockLifetime = LockTimeToLive + 10*time.Second
)

// hold is a lock call that was or may have been granted, with the bounds of its release.
type hold struct {
	lock                           call
	earliestRelease, latestRelease time.Duration
}

// groupByHolder calls visit with the calls of each holder that may have taken
// effect, in order of invocation. lock is nil if the holder never had the lock.
func (c *Checker) groupByHolder(visit func(lock *call, unlocks []call)) {
	calls := c.selectCalls(func(candidate *call) bool {
		return (candidate.Kind == KindLock || candidate.Kind == KindUnlock) && !candidate.isRejected && !candidate.isBusyLock()
	})
	for members := range groupByWriteID(calls) {
		if members[0].Kind == KindLock {
			visit(&members[0], members[1:])
		} else {
			visit(nil, members)
		}
	}
}

func (c *call) isBusyLock() bool { return c.isAcknowledged(KindLock) && c.Count == 0 }

func newHold(lock *call, unlocks []call) hold {
	created := hold{lock: *lock, earliestRelease: lock.start + minLockLifetime, latestRelease: Never}
	if lock.end != Never {
		created.latestRelease = lock.end + maxLockLifetime
	}
	for _, unlock := range unlocks {
		created.earliestRelease = min(created.earliestRelease, unlock.start)
		if unlock.Outcome == OutcomeOK {
			created.latestRelease = min(created.latestRelease, unlock.end)
		}
	}
	return created
}

// checkLockHolders checks that a granted lock belongs to its holder alone, until
// that holder unlocks it or it expires.
func (c *Checker) checkLockHolders() {
	c.holds = c.holds[:0]
	c.groupByHolder(func(lock *call, unlocks []call) {
		if lock != nil && lock.Outcome == OutcomeOK {
			c.holds = append(c.holds, newHold(lock, unlocks))
		}
		// The result of a later unlock depends on the unknown outcome of the first.
		if len(unlocks) == 0 || unlocks[0].Outcome != OutcomeOK {
			return
		}
		switch unlock := &unlocks[0]; {
		case lock == nil && unlock.Count == 1:
			c.Verdict.addViolation(LockNotExclusive, unlock.Entry, "released a lock that it did not hold", nil)
		case lock != nil && unlock.Count == 0 && unlock.end < lock.start+minLockLifetime:
			c.Verdict.addViolation(LostLock, unlock.Entry, "did not find the unexpired", lock.Entry)
		}
	})
	if len(c.holds) > 1 {
		c.checkExclusion()
	}
}

// checkExclusion compares each granted lock with the earlier one that is held
// longest. It does so on its own node too, where the clock has no uncertainty.
func (c *Checker) checkExclusion() {
	slices.SortFunc(c.holds, func(a, b hold) int { return cmp.Compare(a.lock.Returned, b.lock.Returned) })
	const anyNode = -1
	longestByNode := make(map[int]*hold)
	for index := range c.holds {
		current, isReported := &c.holds[index], false
		for _, node := range [...]int{int(current.lock.Node), anyNode} {
			longest := longestByNode[node]
			if longest != nil && !isReported && c.mustOverlap(longest, current) {
				c.Verdict.addViolation(LockNotExclusive, current.lock.Entry, "was granted before the unlock or expiry of", longest.lock.Entry)
				isReported = true
			}
			if longest == nil || current.earliestRelease > longest.earliestRelease {
				longestByNode[node] = current
			}
		}
	}
}

// mustOverlap reports whether each of two locks was granted before the other's release.
func (c *Checker) mustOverlap(a, b *hold) bool {
	grantedBy := max(a.lock.Returned, b.lock.Returned)
	if a.lock.Node != b.lock.Node {
		grantedBy += c.options.ClockUncertainty
	}
	return grantedBy < min(a.earliestRelease, b.earliestRelease)
}

// checkBusyLocks checks that a lock is found taken only while some call may hold it.
func (c *Checker) checkBusyLocks() {
	if len(c.options.MissingNodes) > 0 || !slices.ContainsFunc(c.calls, func(candidate call) bool { return candidate.isBusyLock() }) {
		return
	}
	c.holds = c.holds[:0]
	c.groupByHolder(func(lock *call, unlocks []call) {
		if lock != nil {
			c.holds = append(c.holds, newHold(lock, unlocks))
		}
	})
	slices.SortFunc(c.holds, func(a, b hold) int { return cmp.Compare(a.lock.start, b.lock.start) })
	// heldUntil[count] is the latest release by any of c.holds[:count].
	c.times = append(c.times[:0], -Never)
	for index := range c.holds {
		c.times = append(c.times, max(c.times[index], c.holds[index].latestRelease))
	}
	heldUntil := c.times
	for _, busy := range c.selectCalls((*call).isBusyLock) {
		startedCount, _ := slices.BinarySearchFunc(c.holds, busy.end, func(candidate hold, limit time.Duration) int {
			return compareStart(candidate.lock, limit)
		})
		if heldUntil[startedCount] < busy.start {
			c.Verdict.addViolation(Resurrected, busy.Entry, "found a lock that nobody held", nil)
		}
	}
}
