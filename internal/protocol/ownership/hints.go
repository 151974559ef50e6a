package ownership

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// A hint is an empty call. It makes the record's owner, wherever that is, detach
// a token that has no handle and commit whatever has expired (H12).

// hints holds the keys that this node must hint at. Each is repeated until it is answered.
type hints struct {
	admissionQueue[string]
	// unreported maps each record that left with an attached token to the sequence
	// under which it left, until its next owner reports a commit.
	unreported map[string]uint64
	// delayed has those records in the order in which they left.
	delayed []delayedHint
}

type delayedHint struct {
	key      string
	sequence uint64
	dueAt    time.Duration
}

func (h *hints) enqueue(key string) { h.waiting = append(h.waiting, key) }

// ExpireRecord hints at key, unless the node is busy with other hints. The voter
// that calls it does so again in its next round.
func (l *Layer) ExpireRecord(key string) {
	if l.beginCall() && l.hints.admitsAtOnce() && l.origins[key] == nil {
		l.startEmptyCall(&l.hints.window, key, 0, func() {})
	}
}

// startEmptyCall submits a call without operations, which holds a slot of w.
func (l *Layer) startEmptyCall(w *window, key string, token uint64, onFailure func()) {
	held := new(slot)
	w.hold(held, l.now.Monotonic)
	l.dispatch(l.addTask(&Request{Key: key, Token: token, Unordered: true, isInternal: true, Done: func(request *Request) {
		if request.Err == nil {
			held.complete(l.now.Monotonic)
			return
		}
		held.release()
		onFailure()
	}}))
}

// scheduleHint runs as e leaves. While its stored token may be attached to a
// member no voter hints at it, and the next owner may never write it.
func (l *Layer) scheduleHint(e *entry) {
	if p := e.pipeline; isAttached(e.holder) || p != nil && p.sent != nil && isAttached(p.sent.Holder) {
		l.hints.unreported[e.key] = e.sequence
		l.hints.delayed = append(l.hints.delayed, delayedHint{e.key, e.sequence, l.now.Monotonic + l.config.HintDelay})
	}
}

// reportCommit runs after each commit of p, and saves the previous owner its hint.
func (l *Layer) reportCommit(p *pipeline) {
	if p.previousOwner != 0 {
		l.host.Send(p.previousOwner, &commitReport{Key: p.entry.key, Sequence: p.entry.sequence})
		p.previousOwner = 0
	}
}

func (l *Layer) handleCommitReport(message *commitReport) {
	if l.hints.unreported[message.Key] < message.Sequence {
		delete(l.hints.unreported, message.Key)
	}
}

func (l *Layer) enqueueDueHints() {
	h := &l.hints
	for len(h.delayed) > 0 {
		next := h.delayed[0]
		if h.unreported[next.key] == next.sequence {
			if l.now.Monotonic < next.dueAt {
				return
			}
			delete(h.unreported, next.key)
			h.enqueue(next.key)
		}
		h.delayed[0], h.delayed = delayedHint{}, h.delayed[1:]
	}
}

func (l *Layer) startWaitingHints() {
	if h := &l.hints; len(h.waiting) > 0 {
		h.startWaiting(func(string) bool { return true }, func(key string) {
			l.startEmptyCall(&h.window, key, 0, func() { h.enqueue(key) })
		})
	}
}

// commitReport goes from a record's new owner to the one that handed it over.
type commitReport struct {
	Key      string
	Sequence uint64
}

func (*commitReport) Kind() wire.Kind { return KindCommitReport }

func (m *commitReport) Code(c *wire.Codec) {
	wire.String(c, &m.Key)
	wire.Uint(c, &m.Sequence)
}
