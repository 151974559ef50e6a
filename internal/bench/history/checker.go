package history

import "time"

// Options describe the limits of a history.
type Options struct {
	// ClockUncertainty bounds the difference between any two nodes' clocks.
	// Calls that are closer than this count as concurrent.
	ClockUncertainty time.Duration
	// MissingNodes lists the nodes whose history was destroyed with their
	// machine. Their writes may appear at any time.
	MissingNodes []int
	// IsDeletable reports whether any node was to delete key. It is needed
	// only with MissingNodes.
	IsDeletable func(key uint32) bool
	// LastDepartures has, for each node that was expelled or stopped, a time
	// after which that did not happen again. Its earlier handles may be lost.
	LastDepartures map[int]time.Duration
}

// call is an entry with the bounds within which it took effect, if at all.
type call struct {
	*Entry
	start, end time.Duration
	// isRejected is set if the call must have had no effect.
	isRejected bool
}

func (c *call) isAcknowledged(kind Kind) bool { return c.Kind == kind && c.Outcome == OutcomeOK }

// Checker checks one record at a time and accumulates a Verdict. It is not
// safe for concurrent use.
type Checker struct {
	Verdict Verdict
	options Options

	// These buffers are reused between records.
	calls, selected []call
	times           []time.Duration
	versions        []version
	holds           []hold
}

// NewChecker returns a Checker with an empty Verdict.
func NewChecker(options Options) *Checker { return &Checker{options: options} }

// Findings is what the check of one record adds to the counts of the Verdict.
type Findings struct {
	// Violations describes the record's first few violations.
	Violations []string
	// LostHandles has the first fenced call of each handle that ended without a
	// takeover or a deletion.
	LostHandles []*Entry
}

// CheckRecord checks all entries of one key, which are in order of invocation.
func (c *Checker) CheckRecord(entries []Entry) Findings {
	accumulated := c.Verdict
	c.Verdict = Verdict{}
	lostHandles := c.checkRefusals(entries)
	c.collectCalls(entries)
	c.mergeRepeats()
	c.checkFencing()
	if c.checkDeletion() {
		c.checkGenerations()
		c.checkLockHolders() // some stores delete the lock with the record
	}
	c.checkPayload()
	c.checkCounter()
	c.checkBusyLocks()

	findings := Findings{Violations: c.Verdict.Examples, LostHandles: lostHandles}
	accumulated.Merge(&c.Verdict)
	c.Verdict = accumulated
	return findings
}

func (c *Checker) collectCalls(entries []Entry) {
	c.calls = c.calls[:0]
	for index := range entries {
		entry := &entries[index]
		if entry.Kind == KindNone {
			continue
		}
		c.Verdict.CheckedCalls++
		collected := call{Entry: entry, start: entry.Invoked, end: Never}
		switch entry.Outcome {
		case OutcomeOK:
			collected.end = entry.Returned + c.options.ClockUncertainty
			if entry.Class == ClassFinalRead {
				c.Verdict.FinalReads++
			}
		case OutcomeRefused, OutcomeFenced:
			collected.isRejected = true
		case OutcomeCorrupt:
			c.Verdict.addViolation(Corrupt, entry, "returned a malformed value, or lost its lock before the expiry", nil)
		case OutcomeUnknown:
			if entry.Kind.IsWrite() {
				c.Verdict.UnknownWrites++
			}
		}
		if entry.Outcome == OutcomeOK || entry.Kind.IsWrite() {
			c.calls = append(c.calls, collected)
		}
	}
}

// selectCalls returns the calls that satisfy predicate, in order of invocation.
// The result is valid until the next selectCalls.
func (c *Checker) selectCalls(predicate func(*call) bool) []call {
	c.selected = c.selected[:0]
	for index := range c.calls {
		if predicate(&c.calls[index]) {
			c.selected = append(c.selected, c.calls[index])
		}
	}
	return c.selected
}

// compareStart makes a binary search count the calls that started by limit.
func compareStart(candidate call, limit time.Duration) int {
	if candidate.start <= limit {
		return -1
	}
	return 1
}

// classifyOldState names the violation of a call that observed replaced state.
func classifyOldState(observer *Entry) Violation {
	if observer.Class == ClassFinalRead || observer.Kind.IsWrite() {
		return Lost
	}
	return Stale
}
