package replication

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// A write needs every voter, and a load usually asks one. This file finds the voter that delays
// either, so that a load asks another and a write can be logged (L2). Safety does not depend on it.

// latePenalty names a voter that was recently late with a reply.
type latePenalty struct {
	incarnation clustermap.Incarnation
	until       time.Duration
}

// voterDelay ranks voters by how long a request would probably wait for them.
type voterDelay uint8

const (
	responsiveVoter voterDelay = iota
	// A drainingVoter is busy giving up its records, just when others load them.
	drainingVoter
	lateVoter
	congestedVoter
	demotedVoter
)

func (c *Client) classifyVoter(member *clustermap.Member) voterDelay {
	switch {
	case member.Demotion.ExcludesSets():
		return demotedVoter
	case c.sender.IsCongested(member.Incarnation):
		return congestedVoter
	case c.isLate(member.Incarnation):
		return lateVoter
	case member.Draining:
		return drainingVoter
	}
	return responsiveVoter
}

func (c *Client) isLate(voter clustermap.Incarnation) bool {
	return slices.ContainsFunc(c.latePenalties, func(penalty latePenalty) bool { return penalty.incarnation == voter })
}

func (c *Client) markLate(voter clustermap.Incarnation, now time.Duration) {
	if !c.isLate(voter) {
		c.latePenalties = append(c.latePenalties, latePenalty{voter, now + c.config.LateVoterPenalty})
	}
}

func (c *Client) expireLatePenalties(now time.Duration) {
	c.latePenalties = slices.DeleteFunc(c.latePenalties, func(penalty latePenalty) bool { return now >= penalty.until })
}

// HasLateVoter reports whether a voter of key has recently delayed a request.
func (c *Client) HasLateVoter(key string) bool {
	return len(c.latePenalties) > 0 &&
		slices.ContainsFunc(c.clusterMap.Partitions[c.clusterMap.HashKey(key)].Voters, func(voter clustermap.Replica) bool { return c.isLate(voter.Incarnation) })
}

// getHedgeDelay grows with the voters' queues, to which a hedge only adds.
func (c *Client) getHedgeDelay() time.Duration {
	return max(c.config.HedgeTimeout, hedgeMargin*c.meanLatency)
}

// scheduleHedge starts the hedge timer of a write that has had its first acknowledgement.
// If no voter answers, the cause is usually an overload of the owner.
func (c *Client) scheduleHedge(write *request) {
	if c.config.HedgeTimeout > 0 && !write.options.IsLazy && write.replied.voters.count() == 1 {
		write.awaitsHedge, write.retransmitAt = true, min(write.retransmitAt, c.sender.Now().Monotonic+c.getHedgeDelay())
		c.requests.reschedule(write)
	}
}

// hedge penalizes the voters that overdue waits for. A load then asks one more source.
func (c *Client) hedge(overdue *request, now time.Duration) {
	c.stats.Hedges++
	overdue.awaitsHedge, overdue.retransmitAt = false, max(now+1, overdue.sentAt+overdue.timeout)
	if overdue.kind == writeKind {
		for _, voter := range c.appendTargets(nil, overdue) {
			c.markLate(voter, now)
		}
		return
	}
	c.markLate(overdue.soleSource, now)
	chooseSource := c.chooseSoleSource
	if overdue.phase == readingValue {
		chooseSource = c.chooseHolder
	}
	if second := chooseSource(overdue, overdue.soleSource); second != 0 {
		c.sender.Send(second, wire.DataLane, c.makeMessage(overdue, second))
		overdue.getRetransmission(second).sentAt = now
	}
}
