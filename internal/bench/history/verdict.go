package history

import "fmt"

// Violation is a class of broken promise.
type Violation string

// The classes of violation.
const (
	// Lost means that an acknowledged write had no lasting effect.
	Lost Violation = "lost"
	// Duplicated means that a counter exceeds the increments that were sent.
	Duplicated Violation = "duplicated"
	// Stale means that a call was answered from overwritten state.
	Stale Violation = "stale"
	// Forked means that a record had two owners or two successors of one state.
	Forked Violation = "forked"
	// Resurrected means that a deleted record or a released lock reappeared.
	Resurrected Violation = "resurrected"
	// AppliedThoughFenced means that a write took effect although its token had
	// been replaced or the store had refused it.
	AppliedThoughFenced Violation = "applied_though_fenced"
	// TokenRegressed means that an acquire returned a lower token than an earlier one.
	TokenRegressed Violation = "token_regressed"
	// Corrupt means that a read returned a value that nobody had written.
	Corrupt Violation = "corrupt"
	// LockNotExclusive means that a lock was granted to, or released by, a second holder.
	LockNotExclusive Violation = "lock_not_exclusive"
	// LostLock means that a lock vanished before its unlock and its expiry.
	LostLock Violation = "lost_lock"
	// RequestIDIgnored means that the repeat of a request id did not return the first result.
	RequestIDIgnored Violation = "request_id_ignored"
	// UnjustifiedRefusal means that the store refused a token or a generation
	// that nothing in the history had replaced.
	UnjustifiedRefusal Violation = "unjustified_refusal"
)

const maxExampleCount = 10

// Verdict is the result of checking any number of records.
type Verdict struct {
	CheckedCalls int64 `json:"checked_calls"`
	// UnknownWrites counts the writes whose outcome the client never learned.
	UnknownWrites int64 `json:"unknown_writes"`
	// FinalReads counts the records that answered their final read.
	FinalReads int64               `json:"final_reads"`
	Violations map[Violation]int64 `json:"violations,omitempty"`
	// Examples describes the first few violations.
	Examples []string `json:"examples,omitempty"`
}

// CountViolations returns the number of violations of all classes.
func (v *Verdict) CountViolations() int64 {
	var total int64
	for _, count := range v.Violations {
		total += count
	}
	return total
}

// Merge adds other, which covers different records, to v.
func (v *Verdict) Merge(other *Verdict) {
	v.CheckedCalls += other.CheckedCalls
	v.UnknownWrites += other.UnknownWrites
	v.FinalReads += other.FinalReads
	for violation, count := range other.Violations {
		v.addCount(violation, count)
	}
	v.Examples = append(v.Examples, other.Examples...)
	v.Examples = v.Examples[:min(len(v.Examples), maxExampleCount)]
}

func (v *Verdict) addCount(violation Violation, count int64) {
	if v.Violations == nil {
		v.Violations = make(map[Violation]int64)
	}
	v.Violations[violation] += count
}

// addViolation records that entry contradicts witness, which may be nil.
func (v *Verdict) addViolation(violation Violation, entry *Entry, relation string, witness *Entry) {
	v.addCount(violation, 1)
	if len(v.Examples) == maxExampleCount {
		return
	}
	example := fmt.Sprintf("%s: key %d: %v %s", violation, entry.Key, entry, relation)
	if witness != nil {
		example += " " + witness.String()
	}
	v.Examples = append(v.Examples, example)
}
