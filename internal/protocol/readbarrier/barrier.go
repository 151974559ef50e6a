// Package readbarrier proves, without a clock or a disk, that an owner had no successor
// when a read began (docs/protocol/read-barrier.md).
//
// A read takes a Ticket. The owner then asks the witnesses of the read's partition to echo
// a number that is at least that ticket, so one exchange with a witness serves all earlier reads.
// Timeouts only select other witnesses and repeat requests, so safety depends on no clock.
package readbarrier

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// RequestSpacing is the least time between two requests that are in flight to one witness. A shorter round trip thus has one at a time.
	RequestSpacing = 500 * time.Microsecond
	// BatchSpacing replaces it for a batch of reads, which is worth more packets.
	BatchSpacing = 100 * time.Microsecond
)

// Ticket orders reads and requests: a request whose ticket is at least that of a read was sent after the read had begun.
// 0 means none.
type Ticket uint64

// Round is closed when the reads that wait for it should check their tickets again.
type Round <-chan struct{}

// Host is the environment of a Barrier.
type Host interface {
	clock.Clock
	// SendExchange does not retain message.
	SendExchange(to clustermap.Incarnation, message *Exchange)
}

// Stats is a snapshot of a Barrier's counters, which start from zero with each incarnation.
type Stats struct {
	// Rounds counts the results of JoinRound that had to wait, without repeats.
	Rounds uint64
	// Requests counts those that were sent to witnesses, and LateWitnesses the times that one became late.
	Requests, LateWitnesses uint64
}

// Barrier is the owner's and the witness's side of one process. Only TakeTicket, GetQuorums and HasUnsentRequests are safe for concurrent use.
type Barrier struct {
	host              Host
	lastTicket        atomic.Uint64
	quorums           atomic.Pointer[Quorums]
	hasUnsentRequests atomic.Bool
	// byIncarnation has the witnesses of the quorums, and ticked at least those that owe an answer.
	byIncarnation map[clustermap.Incarnation]*witness
	ticked        []*witness
	// unsent has those for which needed may exceed requested.
	unsent []*witness
	// askedCount has the witnesses that owed a recent answer at the last Tick, and those that were asked since. overdueCount is of that Tick.
	askedCount, overdueCount int
	stats                    Stats
	// message is reused, because it escapes to the encoder.
	message Exchange
}

// New returns a Barrier that confirms nothing until InstallMap.
func New(host Host) *Barrier {
	b := &Barrier{host: host}
	b.quorums.Store(new(Quorums))
	return b
}

// TakeTicket returns the ticket of the reads that have begun before the call.
func (b *Barrier) TakeTicket() Ticket { return Ticket(b.lastTicket.Load() + 1) }

// GetQuorums returns those of the newest map.
func (b *Barrier) GetQuorums() *Quorums { return b.quorums.Load() }

// InstallMap must precede the installation of clusterMap in the node's other data layers (O25).
// self is 0 while the node is no member. It ends every Round.
func (b *Barrier) InstallMap(clusterMap *clustermap.Map, self clustermap.Incarnation) {
	previous, previousWitnesses := b.quorums.Load(), b.byIncarnation
	if previous.owner != self {
		previousWitnesses, b.stats = nil, Stats{}
	}
	b.ticked, b.unsent, b.byIncarnation = nil, nil, make(map[clustermap.Incarnation]*witness, len(previousWitnesses))
	next := selectQuorums(clusterMap, self, func(incarnation clustermap.Incarnation) *witness {
		w := b.byIncarnation[incarnation]
		if w == nil {
			w = &witness{incarnation: incarnation}
			if known := previousWitnesses[incarnation]; known != nil {
				*w, w.quorums, w.isUnsent, w.isTicked = *known, nil, false, false
			}
			w.isLate = w.isLate || !clusterMap.IsMember(incarnation)
			b.byIncarnation[incarnation] = w
			b.addTicked(w)
		}
		return w
	})
	for _, selected := range next.all {
		selected.advance()
	}
	b.quorums.Store(next)
	for _, replaced := range previous.all {
		replaced.endRounds()
	}
}

// JoinRound asks for the confirmation of ticket, with the next SendRequests. It returns nil if the witnesses
// of partition are late, or if there are none. The caller then submits its read.
func (b *Barrier) JoinRound(partition clustermap.PartitionID, ticket Ticket) Round {
	for _, candidate := range b.quorums.Load().listCandidates(partition) {
		if b.mayAsk(candidate) && !candidate.isLate() {
			b.askWitnesses(candidate, ticket)
			return candidate.joinRound(ticket, &b.stats)
		}
	}
	return nil
}

// JoinLateRound follows a JoinRound that has returned nil, for a caller that has no other work. It joins the witnesses
// that are least late, and returns nil once those have owed an answer for MaxRoundTime.
func (b *Barrier) JoinLateRound(partition clustermap.PartitionID, ticket Ticket) Round {
	var best *quorum
	now, minWait := b.host.Now().Monotonic, MaxRoundTime
	for _, candidate := range b.quorums.Load().listCandidates(partition) {
		if b.mayAsk(candidate) {
			if wait := candidate.getLongestWait(now); wait < minWait {
				best, minWait = candidate, wait
			}
		}
	}
	if best == nil {
		return nil
	}
	b.askWitnesses(best, ticket)
	return best.joinRound(ticket, &b.stats)
}

// RequestTicket is JoinRound without a Round, however late the witnesses of partition are.
// The caller repeats it at each tick and after each map, until the ticket is confirmed.
func (b *Barrier) RequestTicket(partition clustermap.PartitionID, ticket Ticket) {
	for _, candidate := range b.quorums.Load().listCandidates(partition) {
		if !b.mayAsk(candidate) {
			continue
		}
		if b.askWitnesses(candidate, ticket); !candidate.isLate() {
			return
		}
	}
}

// mayAsk takes a candidate, which may be nil. An owner whose own link or processor is saturated sees its holders as
// late. In a large cluster its reads would then ask hundreds of voters, and saturate it and them further (O26).
func (b *Barrier) mayAsk(candidate *quorum) bool {
	log := b.quorums.Load().log
	return candidate != nil && (log == nil || candidate == log || b.askedCount < maxAskedWitnesses)
}

func (b *Barrier) askWitnesses(asked *quorum, ticket Ticket) {
	for _, w := range asked.witnesses {
		if w.needed = max(w.needed, ticket); w.needed > w.requested && !w.isUnsent {
			if !w.owesAnswer() {
				b.askedCount++
			}
			w.isUnsent, b.unsent = true, append(b.unsent, w)
			b.hasUnsentRequests.Store(true)
		}
	}
}

// HasUnsentRequests reports whether SendRequests may have anything to send.
func (b *Barrier) HasUnsentRequests() bool { return b.hasUnsentRequests.Load() }

// SendRequests asks the witnesses that reads wait for. The later it is called, the more reads share a request.
// One that owes an answer is asked only after spacing, or else by Receive or Tick.
func (b *Barrier) SendRequests(spacing time.Duration) {
	now := b.host.Now().Monotonic
	b.unsent = slices.DeleteFunc(b.unsent, func(w *witness) bool {
		if w.needed > w.requested && (!w.owesAnswer() || !w.isLate && now >= w.requestedAt+spacing) {
			b.sendExchange(w.incarnation, Exchange{Request: b.startRequest(w)})
		}
		w.isUnsent = w.needed > w.requested && !w.isLate
		return !w.isUnsent
	})
	b.hasUnsentRequests.Store(len(b.unsent) > 0)
}

func (b *Barrier) startRequest(w *witness) Ticket {
	w.recordRequest(Ticket(b.lastTicket.Add(1)), b.host.Now().Monotonic)
	b.stats.Requests++
	b.addTicked(w)
	return w.requested
}

// addTicked spares a tick the other witnesses, of which a large cluster has hundreds.
func (b *Barrier) addTicked(w *witness) {
	if w.owesAnswer() && !w.isTicked {
		w.isTicked, b.ticked = true, append(b.ticked, w)
	}
}

func (b *Barrier) sendExchange(to clustermap.Incarnation, message Exchange) {
	b.message = message
	b.host.SendExchange(to, &b.message)
}

// Receive handles a message from a member, whose map is not newer than that of the Barrier (M1).
// It reports whether that has confirmed further tickets.
func (b *Barrier) Receive(from clustermap.Incarnation, message *Exchange) (hasConfirmed bool) {
	answer := Exchange{Echo: message.Request}
	if w := b.byIncarnation[from]; w != nil {
		if message.Echo > w.answered {
			hasConfirmed = b.recordAnswer(w, message.Echo)
		}
		// Partners are each other's witnesses, so a request rides on the echo.
		if w.needed > w.requested && (answer.Echo != 0 || !w.owesAnswer()) {
			answer.Request = b.startRequest(w)
		}
	}
	if answer != (Exchange{}) {
		b.sendExchange(from, answer)
	}
	return hasConfirmed
}

func (b *Barrier) recordAnswer(w *witness, echo Ticket) (hasConfirmed bool) {
	w.recordEcho(echo, b.host.Now().Monotonic)
	for _, affected := range w.quorums {
		hasConfirmed = affected.advance() || hasConfirmed
	}
	return hasConfirmed
}

// Tick finds the late witnesses, ends the rounds that wait for them, and repeats their requests.
func (b *Barrier) Tick() {
	now, log := b.host.Now().Monotonic, b.quorums.Load().log
	var voterSpacing time.Duration
	if b.overdueCount > maxPromptRetries {
		voterSpacing = time.Duration(b.overdueCount) * maxRetryInterval / maxPromptRetries
	}
	b.askedCount, b.overdueCount = 0, 0
	b.ticked = slices.DeleteFunc(b.ticked, func(w *witness) bool {
		w.isTicked = w.owesAnswer()
		return !w.isTicked
	})
	for _, w := range b.ticked {
		if now < w.inFlight[0].sentAt+maxAskedTime {
			b.askedCount++
		}
		if !w.isOverdue(now) {
			continue
		}
		b.overdueCount++
		wasLate := w.isLate
		if w.isLate = true; !wasLate {
			b.stats.LateWitnesses++
		}
		if !wasLate || w.getWait(now) >= MaxRoundTime {
			for _, affected := range w.quorums {
				affected.endRounds()
			}
		}
		if w.isRetryDue(now) && (now >= w.requestedAt+voterSpacing || log != nil && slices.Contains(log.witnesses, w)) {
			b.sendExchange(w.incarnation, Exchange{Request: b.startRequest(w)})
		}
	}
}

// Stats returns the current counters.
func (b *Barrier) Stats() Stats { return b.stats }
