package promises

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Action is the operation that a Request asks for.
type Action string

const (
	acquire     Action = "acquire"
	release     Action = "release"
	abandon     Action = "abandon"
	detach      Action = "detach"
	enqueue     Action = "enqueue"
	read        Action = "read"
	trim        Action = "trim"
	remove      Action = "delete"
	expire      Action = "expire"
	setIdle     Action = "set idle timeout"
	lock        Action = "lock"
	unlock      Action = "unlock"
	scan        Action = "scan"
	backUp      Action = "back up"
	pollEvents  Action = "poll events"
	pollNotices Action = "poll notices"
)

// Outcome is success or an error class.
type Outcome string

const (
	succeeded   Outcome = "ok"
	unavailable Outcome = "unavailable"
	unknown     Outcome = "unknown"
	noReply     Outcome = "no reply"
	idExpired   Outcome = "request id expired"
	idReused    Outcome = "request id reused"
	// fenced includes a stale generation.
	fenced     Outcome = "fenced"
	queueReset Outcome = "queue reset"
	// unexpected is any other error, which no request of the workloads may cause.
	unexpected Outcome = "unexpected"
)

// Request is the input of a call. Its fields are exported for net/rpc.
type Request struct {
	// ID is unique. It is the data of an acquire's event, and the holder of a lock.
	ID     int64
	Action Action
	// Key is the prefix of a scan or a backup.
	Key string `json:",omitempty"`
	// Token selects a handle. If it is 0, the call is by key.
	Token uint64 `json:",omitempty"`
	// Value, if not 0, is the entry that an enqueue or an acquire appends.
	Value     int64  `json:",omitempty"`
	RequestID string `json:",omitempty"`
	// MaxEntries, if not 0, makes an enqueue drop the oldest entries.
	MaxEntries int    `json:",omitempty"`
	IfToken    uint64 `json:",omitempty"`
	// AttemptID, if not 0, is the client id of a conditional acquire, whose attempt number is ID.
	AttemptID  int64  `json:",omitempty"`
	Generation uint64 `json:",omitempty"`
	// Duration is a time to live, an idle timeout or a grace period. An acquire
	// that has one also asks for notices and for an event.
	Duration time.Duration `json:",omitempty"`
	// Cursor is a queue cursor, or the lock token of an unlock.
	Cursor string `json:",omitempty"`
	// Timeout, if not 0, replaces the node's.
	Timeout time.Duration `json:",omitempty"`
}

// Reply is the output of a call.
type Reply struct {
	Outcome Outcome
	Error   string `json:",omitempty"`
	// Number is an acquire's token, an entry's sequence number, or the count of
	// entries that a trim removed or a read missed.
	Number  uint64  `json:",omitempty"`
	Entries []Entry `json:",omitempty"`
	// NextCursor is that of the last entry, or the token of a granted lock.
	NextCursor string   `json:",omitempty"`
	Records    []Record `json:",omitempty"`
	Notices    []Notice `json:",omitempty"`
	// MayBeReplaced is set for a release that also succeeds if its token has been replaced, as in Go.
	MayBeReplaced bool `json:",omitempty"`
	// Elapsed is the time within the node's interface, or 0 if it was not measured.
	Elapsed time.Duration `json:",omitempty"`
}

// Entry is an element of a queue.
type Entry struct {
	Sequence uint64
	Value    int64
}

// Record is an element of a scan. SCAN returns no Entries.
type Record struct {
	Key     string
	Entries []Entry
}

// Notice is a notice or an event.
type Notice struct {
	Key, Kind string
	Token     uint64
	// AcquireID is the data of an event.
	AcquireID int64
}

const changeKind = "change"

// never is later than any time in a history.
const never = time.Duration(math.MaxInt64 / 2)

// call is one attempt of a request. All times count from the start of the run.
type call struct {
	Request
	Reply
	ProcessName string
	Start, End  time.Duration
	// IsFinal marks the calls that follow the last fault.
	IsFinal bool `json:",omitempty"`
	// LacksEntries marks the part of a SCAN that says only whether Key exists, by len(Entries).
	LacksEntries bool `json:",omitempty"`
}

func (c *call) isOK() bool { return c.Outcome == succeeded }

func (c *call) isInDoubt() bool {
	return c.Outcome == unknown || c.Outcome == noReply || c.Outcome == idExpired
}

func (c *call) mayHaveApplied() bool { return c.isOK() || c.isInDoubt() }

func (c *call) isRetryable() bool {
	return c.Outcome == unavailable || c.Outcome == unknown || c.Outcome == noReply
}

func (c *call) String() string {
	return fmt.Sprintf("%s %d on %s from %v to %v: %s", c.Action, c.ID, c.ProcessName, c.Start, c.End, cmp.Or(c.Error, string(c.Outcome)))
}

// FaultKind says what a fault permits.
type FaultKind string

// The kinds of faults. Each may keep its processes out of the cluster.
const (
	Crash FaultKind = "crash"
	Drain FaultKind = "drain"
	// Outage is a crash or a pause of all nodes, and is repaired when the first one runs again.
	Outage FaultKind = "outage"
	// Stall denies the processes CPU time: a pause, an overload or a stall of the machine.
	Stall FaultKind = "stall"
	// Isolation cuts all links of one process.
	Isolation   FaultKind = "isolation"
	BrokenLinks FaultKind = "broken links"
)

// fault lasts from Start until RepairedAt, and its effects until End.
type fault struct {
	Kind                   FaultKind
	ProcessNames           []string
	Start, RepairedAt, End time.Duration
}

func (f *fault) endsProcesses() bool { return f.Kind == Crash || f.Kind == Drain || f.Kind == Outage }

type history struct {
	calls  []*call
	faults []fault
	// timeout is the nodes' operation timeout.
	timeout time.Duration
}

// hasFault reports whether a fault of one of kinds, or of any kind, affected the process between start and end.
func (h *history) hasFault(processName string, start, end time.Duration, kinds ...FaultKind) bool {
	return slices.ContainsFunc(h.faults, func(f fault) bool {
		return f.Start <= end && start <= f.End && (kinds == nil || slices.Contains(kinds, f.Kind)) && slices.Contains(f.ProcessNames, processName)
	})
}

// findAbsenceStart returns the earliest time since acquired at which its process may
// have begun an absence of minDuration, or never.
func (h *history) findAbsenceStart(acquired *call, minDuration time.Duration) time.Duration {
	earliest := never
	for _, f := range h.faults {
		start := max(f.Start, acquired.Start)
		if f.End < start || !slices.Contains(f.ProcessNames, acquired.ProcessName) {
			continue
		}
		if f.endsProcesses() || f.End >= addEarly(start, minDuration) || h.hasFault(acquired.ProcessName, f.Start, f.End, Crash, Drain, Outage) {
			earliest = min(earliest, start)
		}
	}
	return earliest
}

// findPeriodEnd returns the earliest end of a period that each outage starts again.
func (h *history) findPeriodEnd(start, period time.Duration) time.Duration {
	for _, f := range h.faults {
		if f.Kind == Outage && start < f.RepairedAt && f.Start < addEarly(start, period) {
			start = f.RepairedAt
		}
	}
	return addEarly(start, period)
}

// A deadline may be off by the slew of cluster time, and by the error of the nodes' estimates.
const (
	slewDivisor   = 20
	estimateError = 300 * time.Millisecond
)

func addEarly(start, period time.Duration) time.Duration {
	return start + max(0, period-period/slewDivisor-estimateError)
}

func addLate(start, period time.Duration) time.Duration {
	return start + period + period/slewDivisor + estimateError
}

func filterCalls(calls []*call, matches func(*call) bool) (matching []*call) {
	for _, c := range calls {
		if matches(c) {
			matching = append(matching, c)
		}
	}
	return matching
}
