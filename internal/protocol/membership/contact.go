package membership

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file is the member's side of M20. A declaration of lost disks waives the quorums
// that otherwise fence an expelled node, so such a node must stop by itself.

// pollsPerTimeout is how many times within ContactTimeout a poll repeats its queries.
const pollsPerTimeout = 10

// contactDeadline is when an incarnation stops taking data messages.
type contactDeadline struct {
	self      clustermap.Incarnation
	expiresAt clock.Instant
}

// contactPoll asks the members whether they still count this node as one.
type contactPoll struct {
	// startedAt identifies the poll, and precedes all of its queries.
	startedAt clock.Instant
	// witnesses has the members that have answered. It is nil between polls.
	witnesses map[clustermap.Incarnation]bool
	// nextQueryAt is 0 while the contact is recent.
	nextQueryAt time.Duration
}

// contactMessage is a query of a contactPoll, or with IsReply its confirmation.
type contactMessage struct {
	Asker, Witness clustermap.Incarnation
	StartedAt      time.Duration
	IsReply        bool
	// Estimate and IsSynchronized are the witness's, as in a clustertime.Report (T5).
	Estimate       time.Duration
	IsSynchronized bool
}

func (*contactMessage) Kind() wire.Kind { return contactKind }

func (m *contactMessage) Code(c *wire.Codec) {
	wire.Uint(c, &m.Asker)
	wire.Uint(c, &m.Witness)
	wire.Int(c, &m.StartedAt)
	wire.Bool(c, &m.IsReply)
	wire.Int(c, &m.Estimate)
	wire.Bool(c, &m.IsSynchronized)
}

// HasContact reports whether the incarnation self may take data messages. It is safe for concurrent use.
func (l *Layer) HasContact(self clustermap.Incarnation, now clock.Instant) bool {
	deadline := l.contact.Load()
	return deadline == nil || self > deadline.self || self == deadline.self && now.Before(deadline.expiresAt)
}

// recordContact notes that at provedAt or later, the leader or most members counted this node as a member.
func (l *Layer) recordContact(provedAt clock.Instant) {
	if m := &l.member; provedAt.Monotonic >= m.contactAt.Monotonic {
		m.contactAt = provedAt
		l.publishContact()
	}
}

func (l *Layer) publishContact() {
	if l.member.incarnation == 0 {
		return
	}
	deadline := contactDeadline{l.member.incarnation, l.member.contactAt.Add(l.config.ContactTimeout)}
	if published := l.contact.Load(); published == nil || *published != deadline {
		l.contact.Store(new(deadline))
	}
}

// tickContact polls the members once half of the timeout has passed without a grant, or for their time (T5).
func (l *Layer) tickContact() {
	l.publishContact()
	poll, timeout := &l.member.poll, l.config.ContactTimeout
	switch {
	case l.maps.self == 0 || l.now.Before(l.member.contactAt.Add(timeout/2)) && !l.needsPeerTime():
		*poll = contactPoll{}
		return
	case poll.nextQueryAt == 0:
		// A node that wakes from a pause hears from the leader first, and so dials nobody.
		poll.nextQueryAt = l.now.Monotonic + timeout/pollsPerTimeout
		return
	case l.now.Monotonic < poll.nextQueryAt:
		return
	case poll.witnesses == nil || !l.now.Before(poll.startedAt.Add(timeout)) || l.now.HasJumpedSince(poll.startedAt):
		poll.startedAt, poll.witnesses = l.now, map[clustermap.Incarnation]bool{}
	}
	poll.nextQueryAt = l.now.Monotonic + timeout/pollsPerTimeout
	for _, member := range l.maps.current.Members {
		if member.Incarnation != l.maps.self && !poll.witnesses[member.Incarnation] {
			l.host.Send(member.Address, &contactMessage{Asker: l.maps.self, Witness: member.Incarnation, StartedAt: poll.startedAt.Monotonic})
		}
	}
	l.addWitness(l.maps.self)
}

func (l *Layer) handleContactMessage(fromAddress string, message *contactMessage) {
	switch poll := &l.member.poll; {
	case l.maps.self == 0:
	case message.IsReply:
		if message.Asker == l.maps.self && message.StartedAt == poll.startedAt.Monotonic {
			isPolling := poll.witnesses != nil
			if isPolling {
				l.addWitness(message.Witness)
			}
			l.adoptPeerTime(message, isPolling && poll.witnesses == nil)
		}
	// A map that precedes the asker's join has not expelled it either.
	case message.Witness == l.maps.self && (message.Asker > l.maps.current.LastIncarnation || l.maps.current.IsMember(message.Asker)):
		reply, report := *message, l.member.time.BuildReport(l.now)
		reply.IsReply, reply.Estimate, reply.IsSynchronized = true, report.Estimate, report.IsSynchronized
		l.host.Send(fromAddress, &reply)
	}
}

func (l *Layer) addWitness(witness clustermap.Incarnation) {
	poll := &l.member.poll
	hasMajority := func() bool { return 2*len(poll.witnesses) > len(l.maps.current.Members) }
	if poll.witnesses[witness] = true; hasMajority() {
		// The map may have changed during the poll.
		maps.DeleteFunc(poll.witnesses, func(witness clustermap.Incarnation, _ bool) bool { return !l.maps.current.IsMember(witness) })
	}
	if hasMajority() {
		l.recordContact(poll.startedAt)
		poll.witnesses = nil
	}
}
