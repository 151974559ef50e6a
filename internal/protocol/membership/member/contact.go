package member

import (
	"maps"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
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

// contactPoll asks the stable members whether they still count this node as one.
type contactPoll struct {
	// startedAt identifies the poll, and precedes all of its queries.
	startedAt clock.Instant
	// witnesses has the members that have answered. It is nil between polls.
	witnesses map[clustermap.Incarnation]bool
	// nextQueryAt is 0 while the contact is recent.
	nextQueryAt time.Duration
	roundCount  int
}

// isAsked reports whether the present round asks the member at position. A large cluster first asks five eighths, which usually
// suffice, then the rest, and then pauses. Without a leader all members poll, and their queries would delay its election.
func (p *contactPoll) isAsked(position, sizeFactor int) bool {
	const partCount, firstPartCount = 8, 5
	switch round := p.roundCount % sizeFactor; {
	case sizeFactor == 1:
		return true
	case position%partCount < firstPartCount:
		return round == 0
	default:
		return round == 1
	}
}

// HasContact reports whether the incarnation self may take data messages. It is safe for concurrent use.
func (m *Member) HasContact(self clustermap.Incarnation, now clock.Instant) bool {
	deadline := m.contact.Load()
	return deadline == nil || self > deadline.self || self == deadline.self && now.Before(deadline.expiresAt)
}

// recordContact notes that at provedAt or later, the leader or most members counted this node as a member.
func (m *Member) recordContact(provedAt clock.Instant) {
	if state := &m.state; provedAt.Monotonic >= state.contactAt.Monotonic {
		state.contactAt = provedAt
		m.publishContact()
	}
}

func (m *Member) publishContact() {
	if m.state.incarnation == 0 {
		return
	}
	deadline := contactDeadline{m.state.incarnation, m.state.contactAt.Add(m.Config.ContactTimeout)}
	if published := m.contact.Load(); published == nil || *published != deadline {
		m.contact.Store(new(deadline))
	}
}

// tickContact polls the members once half of the timeout has passed without a grant, or for their time (T5).
func (m *Member) tickContact() {
	m.publishContact()
	poll, timeout := &m.state.poll, m.Config.ContactTimeout
	switch {
	case m.maps.self == 0 || m.Now.Before(m.state.contactAt.Add(timeout/2)) && !m.needsPeerTime():
		*poll = contactPoll{}
		return
	case poll.nextQueryAt == 0:
		// A node that wakes from a pause hears from the leader first, and so dials nobody.
		poll.nextQueryAt = m.Now.Monotonic + timeout/pollsPerTimeout
		return
	case m.Now.Monotonic < poll.nextQueryAt:
		return
	case poll.witnesses == nil || !m.Now.Before(poll.startedAt.Add(timeout)) || m.Now.HasJumpedSince(poll.startedAt):
		poll.startedAt, poll.witnesses, poll.roundCount = m.Now, map[clustermap.Incarnation]bool{}, 0
	}
	poll.nextQueryAt = m.Now.Monotonic + timeout/pollsPerTimeout
	position := int(m.maps.self)
	for member := range m.maps.current.ListStableMembers() {
		if position++; member.Incarnation != m.maps.self && !poll.witnesses[member.Incarnation] && poll.isAsked(position, m.maps.current.GetSizeFactor()) {
			m.Host.Send(member.Address, &messages.ContactMessage{Asker: m.maps.self, Witness: member.Incarnation, StartedAt: poll.startedAt.Monotonic})
		}
	}
	poll.roundCount++
	m.addWitness(m.maps.self)
}

// HandleContactMessage answers a query of a poll, or counts an answer (M20).
func (m *Member) HandleContactMessage(fromAddress string, message *messages.ContactMessage) {
	switch poll := &m.state.poll; {
	case m.maps.self == 0:
	case message.IsReply:
		if message.Asker == m.maps.self && message.StartedAt == poll.startedAt.Monotonic {
			isPolling := poll.witnesses != nil
			if isPolling {
				m.addWitness(message.Witness)
			}
			m.adoptPeerTime(message, isPolling && poll.witnesses == nil)
		}
	// A map that precedes the asker's join has not expelled it either.
	case message.Witness == m.maps.self && (message.Asker > m.maps.current.LastIncarnation || m.maps.current.IsMember(message.Asker)):
		reply, report := *message, m.state.time.BuildReport(m.Now)
		reply.IsReply, reply.Estimate, reply.IsSynchronized = true, report.Estimate, report.IsSynchronized
		m.Host.Send(fromAddress, &reply)
	}
}

func (m *Member) addWitness(witness clustermap.Incarnation) {
	poll := &m.state.poll
	hasMajority := func() bool { return 2*len(poll.witnesses) > m.maps.current.CountStableMembers() }
	if poll.witnesses[witness] = true; hasMajority() {
		// The map may have changed during the poll, and this node may be ephemeral.
		maps.DeleteFunc(poll.witnesses, func(witness clustermap.Incarnation, _ bool) bool { return !m.maps.current.IsStableMember(witness) })
	}
	if hasMajority() {
		m.recordContact(poll.startedAt)
		m.recordLeaderlessTime()
		poll.witnesses = nil
	}
}
