// Package readbarrier proves, without a clock or a disk, that an owner had no successor
// when a read began (docs/protocol/read-barrier.md).
//
// A read takes a Ticket. The owner then asks the witnesses of the read's partition to echo
// a number that is at least that ticket, so one exchange with a witness serves all earlier reads.
// Timeouts only select other witnesses and repeat requests, so safety depends on no clock.
package readbarrier

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// A witness is late after minTimeout plus latencyMargin times its mean latency, as the holder of a log is (L3).
	minTimeout    = 20 * time.Millisecond
	latencyMargin = 4
	// One exchange has 1/latencySmoothing of the weight in the mean latency, and counts as at most maxLatency.
	latencySmoothing = 8
	maxLatency       = 100 * time.Millisecond
	// The interval between the requests to a late witness doubles up to maxRetryInterval.
	maxRetryInterval = 200 * time.Millisecond

	// MaxRoundTime is the longest that a Round waits for one exchange, without the interval of the ticks.
	MaxRoundTime = minTimeout + latencyMargin*maxLatency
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

// Barrier is the owner's and the witness's side of one process. Only TakeTicket and GetQuorums are safe for concurrent use.
type Barrier struct {
	host       Host
	lastTicket atomic.Uint64
	quorums    atomic.Pointer[Quorums]
	// witnesses has those of the quorums, and byIncarnation the same.
	witnesses     []*witness
	byIncarnation map[clustermap.Incarnation]*witness
	stats         Stats
	// message is reused, because it escapes to the encoder.
	message Exchange
}

// witness is the state of the exchanges with one incarnation.
type witness struct {
	incarnation clustermap.Incarnation
	quorums     []*quorum
	// needed is the highest ticket that a read has waited for, requested the highest that was sent, and answered the highest echo.
	needed, requested, answered Ticket
	// awaitedSince and requestedAt are the times of the oldest and the newest request without an answer.
	awaitedSince, requestedAt time.Duration
	meanLatency               time.Duration
	isLate                    bool
}

func (w *witness) owesAnswer() bool { return w.answered < w.requested }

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
	b.witnesses, b.byIncarnation = nil, map[clustermap.Incarnation]*witness{}
	next := selectQuorums(clusterMap, self, func(incarnation clustermap.Incarnation) *witness {
		w := b.byIncarnation[incarnation]
		if w == nil {
			w = &witness{incarnation: incarnation}
			if known := previousWitnesses[incarnation]; known != nil {
				*w, w.quorums = *known, nil
			}
			w.isLate = w.isLate || !clusterMap.IsMember(incarnation)
			b.witnesses, b.byIncarnation[incarnation] = append(b.witnesses, w), w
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

// JoinRound asks for the confirmation of ticket. It returns nil if the witnesses
// of partition are late, or if there are none. The caller then submits its read.
func (b *Barrier) JoinRound(partition clustermap.PartitionID, ticket Ticket) Round {
	for _, candidate := range b.quorums.Load().listCandidates(partition) {
		if candidate != nil && !candidate.isLate() {
			b.askWitnesses(candidate, ticket)
			return candidate.joinRound(ticket, &b.stats)
		}
	}
	return nil
}

// RequestTicket asks for the confirmation of ticket, however late the witnesses of partition are.
// The caller repeats it at each tick and after each map, until the ticket is confirmed.
func (b *Barrier) RequestTicket(partition clustermap.PartitionID, ticket Ticket) {
	for _, candidate := range b.quorums.Load().listCandidates(partition) {
		if candidate == nil {
			continue
		}
		if b.askWitnesses(candidate, ticket); !candidate.isLate() {
			return
		}
	}
}

// askWitnesses leaves a witness that owes an answer to Receive, so that the reads until then share one request.
func (b *Barrier) askWitnesses(asked *quorum, ticket Ticket) {
	for _, w := range asked.witnesses {
		if w.needed = max(w.needed, ticket); w.needed > w.requested && !w.owesAnswer() {
			b.sendExchange(w.incarnation, Exchange{Request: b.startRequest(w)})
		}
	}
}

func (b *Barrier) startRequest(w *witness) Ticket {
	if w.requestedAt = b.host.Now().Monotonic; !w.owesAnswer() {
		w.awaitedSince = w.requestedAt
	}
	w.requested = Ticket(b.lastTicket.Add(1))
	b.stats.Requests++
	return w.requested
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
	w.meanLatency += (min(b.host.Now().Monotonic-w.awaitedSince, maxLatency) - w.meanLatency) / latencySmoothing
	w.answered, w.awaitedSince, w.isLate = echo, w.requestedAt, false
	for _, affected := range w.quorums {
		hasConfirmed = affected.advance() || hasConfirmed
	}
	return hasConfirmed
}

// Tick finds the late witnesses, ends the rounds that wait for them, and repeats their requests.
func (b *Barrier) Tick() {
	now := b.host.Now().Monotonic
	for _, w := range b.witnesses {
		if !w.owesAnswer() || now < w.awaitedSince+minTimeout+latencyMargin*w.meanLatency {
			continue
		}
		if !w.isLate {
			w.isLate = true
			b.stats.LateWitnesses++
			for _, affected := range w.quorums {
				affected.endRounds()
			}
		}
		if now >= w.requestedAt+min(w.requestedAt-w.awaitedSince, maxRetryInterval) {
			b.sendExchange(w.incarnation, Exchange{Request: b.startRequest(w)})
		}
	}
}

// Stats returns the current counters.
func (b *Barrier) Stats() Stats { return b.stats }
