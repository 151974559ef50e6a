package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// example is a correct history, whose calls have names.
type example struct {
	history
	byName map[string]*call
	key    string
	now    time.Duration
}

// addCall appends a call that follows all earlier ones.
func (e *example) addCall(name, processName string, request Request, reply Reply) *call {
	if request.ID = int64(len(e.calls) + 1); request.Key == "" && request.Action != pollEvents && request.Action != pollNotices {
		request.Key = e.key
	}
	if reply.Outcome == "" {
		reply.Outcome = succeeded
	}
	c := &call{Request: request, Reply: reply, ProcessName: processName, Start: e.now, End: e.now + time.Millisecond}
	e.calls, e.byName[name], e.now = append(e.calls, c), c, e.now+2*time.Millisecond
	return c
}

func (e *example) addSession() {
	e.key = "0/session/1"
	entries := []Entry{{1, 11}, {2, 14}}
	write := Request{Action: enqueue, Token: 5, Value: 11, RequestID: "id"}
	e.addCall("acquire", "a", Request{Action: acquire, Generation: 2, Duration: shortGracePeriod}, Reply{Number: 5})
	e.addCall("write", "a", write, Reply{Number: 1})
	e.addCall("repeat", "b", write, Reply{Number: 1})
	e.addCall("reuse", "b", Request{Action: enqueue, Value: 12, RequestID: "id"}, Reply{Outcome: idReused})
	e.addCall("stale acquire", "b", Request{Action: acquire, Generation: 1}, Reply{Outcome: fenced})
	e.addCall("read by handle", "a", Request{Action: read, Token: 5}, Reply{Entries: entries[:1]})
	e.addCall("failed acquire", "b", Request{Action: acquire, Duration: shortGracePeriod}, Reply{Outcome: unknown, Elapsed: time.Second})
	takeover := e.addCall("takeover", "b", Request{Action: acquire, IfToken: 5, Generation: 3, Duration: shortGracePeriod}, Reply{Number: 6})
	e.addCall("fenced read", "a", Request{Action: read, Token: 5}, Reply{Outcome: fenced}).IsFinal = true
	e.addCall("end notice", "a", Request{Action: pollNotices}, Reply{Notices: []Notice{{Key: e.key, Token: 5, Kind: "takeover"}}})
	e.addCall("write by key", "a", Request{Action: enqueue, Value: 14}, Reply{Number: 2})
	e.addCall("change notice", "b", Request{Action: pollNotices}, Reply{Notices: []Notice{{Key: e.key, Token: 6, Kind: changeKind}}})
	e.addCall("read by key", "a", Request{Action: read}, Reply{Entries: entries})
	e.addCall("scan", "a", Request{Action: scan, Key: "0/"}, Reply{Records: []Record{{Key: e.key}}})
	e.addCall("backup", "a", Request{Action: backUp, Key: "0/"}, Reply{Records: []Record{{e.key, entries}}})
	e.addCall("probe", "b", Request{Action: read, Token: 6}, Reply{Entries: entries}).IsFinal = true
	e.addCall("detach", "b", Request{Action: detach, Token: 6}, Reply{})
	e.now += shortGracePeriod
	e.addCall("event", "a", Request{Action: pollEvents}, Reply{Notices: []Notice{{Key: e.key, Token: 6, Kind: "lost", AcquireID: takeover.ID}}})
	e.addCall("late continuation", "a", Request{Action: acquire, IfToken: 6}, Reply{Outcome: fenced})
	e.addCall("move", "a", Request{Action: acquire}, Reply{Number: 7}).IsFinal = true
	e.addCall("last read", "a", Request{Action: read}, Reply{Entries: entries}).IsFinal = true
}

func (e *example) addQueue() {
	e.key = "1/queue/2"
	e.addCall("queue acquire", "a", Request{Action: acquire}, Reply{Number: 5})
	e.addCall("first entry", "a", Request{Action: enqueue, Value: 21}, Reply{Number: 1})
	e.addCall("first page", "a", Request{Action: read}, Reply{Entries: []Entry{{1, 21}}, NextCursor: "cursor"})
	e.addCall("unread entry", "a", Request{Action: enqueue, Value: 22}, Reply{Number: 2})
	e.addCall("deletion under a token", "a", Request{Action: remove}, Reply{})
	e.addCall("continued numbering", "a", Request{Action: enqueue, Value: 23}, Reply{Number: 3})
	e.addCall("trim", "a", Request{Action: trim, Cursor: "cursor"}, Reply{})
	e.addCall("gap", "a", Request{Action: read, Cursor: "cursor"}, Reply{Number: 1, Entries: []Entry{{3, 23}}})
	e.addCall("queue release", "a", Request{Action: release, Token: 5}, Reply{})
	e.addCall("deletion", "a", Request{Action: remove}, Reply{})
	e.addCall("new numbering", "a", Request{Action: enqueue, Value: 24}, Reply{Number: 1})
	e.addCall("reset", "a", Request{Action: read, Cursor: "cursor"}, Reply{Outcome: queueReset})
}

func (e *example) addDeadlines() {
	const period = time.Second
	e.key = "1/lifetime/3"
	entries := []Entry{{1, 31}}
	e.addCall("creation", "a", Request{Action: enqueue, Value: 31}, Reply{Number: 1})
	e.addCall("idle acquire", "a", Request{Action: acquire}, Reply{Number: 5})
	e.addCall("idle timeout", "a", Request{Action: setIdle, Token: 5, Duration: period}, Reply{})
	e.now += 3 * period
	e.addCall("read while held", "b", Request{Action: read}, Reply{Entries: entries})
	e.addCall("idle release", "a", Request{Action: release, Token: 5}, Reply{})
	e.now += 2 * period
	e.addCall("read after expiry", "b", Request{Action: read}, Reply{})

	e.key = "1/lock/4"
	e.addCall("first lock", "a", Request{Action: lock, Duration: period}, Reply{NextCursor: "01"})
	e.addCall("unlock", "a", Request{Action: unlock, Cursor: "01"}, Reply{})
	e.addCall("second lock", "b", Request{Action: lock, Duration: period}, Reply{NextCursor: "02"})
}

func newExample() *example {
	e := &example{byName: map[string]*call{}}
	e.timeout, e.faults = time.Second, []fault{{Kind: Isolation, ProcessNames: []string{"c"}, RepairedAt: never, End: never}}
	e.addSession()
	e.addQueue()
	e.addDeadlines()
	e.addCall("isolated poll", "c", Request{Action: pollEvents}, Reply{Outcome: unavailable})
	return e
}

func TestCorrectHistoryExercisesAndKeepsEveryPromise(t *testing.T) {
	report := checkHistory(&newExample().history)
	require.Empty(t, report.Violations)
	for _, promise := range Promises {
		assert.Positive(t, report.CheckCounts[promise], promise)
	}
}

func TestEveryPromiseCanBeViolated(t *testing.T) {
	oldEntries := []Entry{{1, 11}}
	setReply := func(reply Reply) func(*example, *call) { return func(_ *example, c *call) { c.Reply = reply } }
	setResult := func(number uint64, entries ...Entry) func(*example, *call) {
		return setReply(Reply{Outcome: succeeded, Number: number, Entries: entries})
	}
	uncovered := map[Promise]bool{}
	for _, promise := range Promises {
		uncovered[promise] = true
	}
	for _, test := range []struct {
		expected Promise
		callName string
		change   func(*example, *call)
	}{
		{noLostWrite, "last read", setResult(0, oldEntries...)},
		{oneOwner, "fenced read", setResult(0, oldEntries...)},
		{linearizable, "read by key", setResult(0, oldEntries...)},
		{linearizable, "read by handle", setResult(0, Entry{1, 11}, Entry{2, 14})},
		{movable, "move", setReply(Reply{Outcome: unavailable})},
		{truthfulError, "write by key", setReply(Reply{Outcome: unavailable})},
		{truthfulError, "read by key", setReply(Reply{Outcome: unexpected})},
		{timelyReturn, "failed acquire", setReply(Reply{Outcome: unknown, Elapsed: 3 * time.Second})},
		{risingToken, "move", setResult(4)},
		{handleLasts, "read by handle", setReply(Reply{Outcome: fenced})},
		{endIsFinal, "late continuation", setResult(8)},
		{endIsFinal, "probe", func(e *example, c *call) { c.Start = e.byName["event"].Start }},
		{conditionHolds, "move", func(_ *example, c *call) { c.IfToken = 5 }},
		{generationHolds, "takeover", func(_ *example, c *call) { c.Generation = 1 }},
		{generationHolds, "stale acquire", func(_ *example, c *call) { c.Generation = 2 }},
		{tokenLasts, "late continuation", func(e *example, c *call) { c.End = e.byName["detach"].End + time.Second }},
		{tokenLasts, "detach", func(e *example, c *call) {
			e.faults = append(e.faults, fault{Kind: Outage, Start: c.End, RepairedAt: c.End + time.Second})
		}},
		{appliedOnce, "last read", setResult(0, Entry{1, 11}, Entry{2, 14}, Entry{3, 11})},
		{appliedOnce, "repeat", setResult(2)},
		{appliedOnce, "repeat", setReply(Reply{Outcome: fenced})},
		{appliedOnce, "repeat", setReply(Reply{Outcome: idExpired})},
		{reuseRejected, "reuse", setResult(1)},
		{eventHasCause, "detach", func(_ *example, c *call) { c.Action = release }},
		{eventHasCause, "event", func(e *example, c *call) { c.End = e.byName["detach"].End + time.Second }},
		{eventHasCause, "event", func(e *example, c *call) { c.Notices[0].AcquireID = e.byName["failed acquire"].ID }},
		{eventArrives, "event", setResult(0)},
		{changeNotified, "change notice", setResult(0)},
		{endNotified, "end notice", setResult(0)},
		{isolationShown, "isolated poll", setResult(0)},
		{queueKept, "continued numbering", setResult(1)},
		{cursorChecked, "gap", setResult(0, Entry{3, 23})},
		{cursorChecked, "trim", setResult(1)},
		{cursorChecked, "reset", setResult(0)},
		{noEarlyExpiry, "read while held", setResult(0)},
		{noLateExpiry, "read after expiry", setResult(0, Entry{1, 31})},
		{lockIsExclusive, "unlock", setReply(Reply{Outcome: unavailable})},
		{scanIsComplete, "scan", setResult(0)},
		{scanIsComplete, "scan", func(_ *example, c *call) { c.Records = append(c.Records, c.Records...) }},
		{backupIsComplete, "backup", func(_ *example, c *call) { c.Records[0].Entries = oldEntries }},
	} {
		e := newExample()
		test.change(e, e.byName[test.callName])
		var violated []Promise
		for _, violation := range checkHistory(&e.history).Violations {
			violated = append(violated, violation.Promise)
		}
		assert.Contains(t, violated, test.expected, "after a change of %q", test.callName)
		delete(uncovered, test.expected)
	}
	require.Empty(t, uncovered)
}
