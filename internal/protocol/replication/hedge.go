package replication

import (
	"container/heap"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// A write asks two of its three voters for an acknowledgement. The third, the
// spare, gets its copy in the background, and is asked only if one of the two is
// late. A load has a spare too. Safety does not depend on the choice. See
// journal/design/write-path.md.

// latePenalty names a voter that was recently late with an acknowledgement.
type latePenalty struct {
	incarnation clustermap.Incarnation
	until       time.Duration
}

// chooseSpare returns the voter that a write or load can do without, or 0 if it should
// ask all. That is a late or draining voter, or else the newest other than this node.
// Owners thus agree on a spare, which then seldom syncs.
func (c *Client) chooseSpare(outstanding *request, now time.Duration) clustermap.Incarnation {
	configuration := c.getConfiguration(outstanding)
	voters := configuration.Voters
	c.latePenalties = slices.DeleteFunc(c.latePenalties, func(penalty latePenalty) bool { return now >= penalty.until })
	needsNextVoters := outstanding.kind == writeKind && len(configuration.Next) > 0
	if c.config.HedgeTimeout == 0 || len(voters) != 3 || needsNextVoters || !isServing(configuration) {
		return 0
	}
	spare, spareDelay := -1, responsiveVoter
	for index := range voters {
		candidate := voters[index].Incarnation
		delay := c.classifyVoter(candidate)
		if delay > spareDelay || delay == spareDelay && candidate != c.self && (spare < 0 || candidate > voters[spare].Incarnation) {
			spare, spareDelay = index, delay
		}
	}
	const allVoters = replicaSet(0b111)
	var others [3]clustermap.Replica
	if !clustermap.IsMajorityAcrossZones((allVoters&^(1<<spare)).appendReplicas(others[:0], voters), voters) {
		return 0
	}
	return voters[spare].Incarnation
}

// voterDelay ranks voters by how long a write would probably wait for them. In
// overload several are late, and asking all three would only add to it.
type voterDelay uint8

const (
	responsiveVoter voterDelay = iota
	lateVoter
	// A drainingVoter is busy giving up its records, just when others load them.
	drainingVoter
	saturatedVoter
	congestedVoter
	demotedVoter
)

func (c *Client) classifyVoter(voter clustermap.Incarnation) voterDelay {
	switch member := c.clusterMap.FindMember(voter); {
	case member == nil || member.Demotion.DelaysQuorums():
		return demotedVoter
	case c.sender.IsCongested(voter):
		return congestedVoter
	case member.Demotion.Has(clustermap.Saturated):
		return saturatedVoter
	case member.Draining:
		return drainingVoter
	case c.isLate(voter):
		return lateVoter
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

// sendSpareCopy skips a congested voter, which would otherwise never catch up:
// no write waits for it, so nothing slows its input (B5). The next write of the
// key, or else the next reconfiguration, repairs its copy. Flushes are too far apart
// for a marker to be outstanding, so they also skip a saturated voter (B10).
func (c *Client) sendSpareCopy(spare clustermap.Incarnation, write *WriteRequest) {
	if write.Options.IsLazy && c.classifyVoter(spare) >= saturatedVoter || c.sender.IsCongested(spare) {
		c.stats.SkippedCopies++
		return
	}
	c.sender.Send(spare, wire.BackgroundLane, write)
}

// scheduleHedge starts the hedge timer of a request that has had a reply. While all
// voters have queues, their replies are further apart, and a hedge only adds to the queues.
func (c *Client) scheduleHedge(outstanding *request) {
	if c.clusterMap.IsMember(outstanding.spare) {
		outstanding.retransmitAt = min(outstanding.retransmitAt, c.sender.Now().Monotonic+max(c.config.HedgeTimeout, c.meanLatency))
		heap.Fix(&c.queue, outstanding.queueIndex)
	}
}

// hedge asks the spare, because one voter has answered and the other is late.
// If both are late the cause is usually overload, which a hedge would worsen.
func (c *Client) hedge(outstanding *request, now time.Duration) {
	for index, replica := range c.getConfiguration(outstanding).Voters {
		if !outstanding.replied.voters.contains(index) && replica.Incarnation != outstanding.spare {
			c.markLate(replica.Incarnation, now)
		}
	}
	c.stats.Hedges++
	c.sender.Send(outstanding.spare, wire.DataLane, c.makeMessage(outstanding, outstanding.spare))
	outstanding.getRetransmission(outstanding.spare).sentAt = now
	outstanding.spare, outstanding.retransmitAt = 0, now+outstanding.timeout
}
