package membership

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// baseTimeoutCampaignCount is the number of campaigns in a row that use the base
	// timeout. A split vote needs a second one.
	baseTimeoutCampaignCount = 2
	// campaignMemoryLeases is how many lease durations without a campaign end a series.
	campaignMemoryLeases = 20
	// maxTimeoutDoublings lets an election outlast a sync of logWriteTimeout.
	maxTimeoutDoublings = 5
)

// campaignSeries counts the campaigns that have followed each other closely.
type campaignSeries struct {
	count  int
	endsAt time.Duration
}

func (s *campaignSeries) getCount(now time.Duration) int {
	if now >= s.endsAt {
		return 0
	}
	return s.count
}

func (c *coordinator) recordCampaign() {
	now := c.layer.now.Monotonic
	c.campaigns = campaignSeries{c.campaigns.getCount(now) + 1, now + campaignMemoryLeases*c.layer.member.leaseDuration}
}

// getElectionTimeout grows with the lease, and in a large cluster with repeated
// campaigns. Members without a leader load the coordinators and each other, so a
// timeout that congestion has exceeded once would otherwise be exceeded for ever.
// It also doubles with each term that fails, until a vote fits into it on any disk
// and link. Safety does not depend on it. See journal/measurements/scaling.md.
func (c *coordinator) getElectionTimeout() time.Duration {
	l := c.layer
	leaseFactor := min(max(float64(l.member.leaseDuration)/float64(l.config.LeaseDuration), 1), maxLeaseScale)
	backoff := min(1+max(c.campaigns.getCount(l.now.Monotonic)-baseTimeoutCampaignCount, 0), l.maps.current.GetSizeFactor())
	backoff = max(backoff, 1<<min(max(c.leaderlessTermCount-baseTimeoutCampaignCount, 0), maxTimeoutDoublings))
	return time.Duration(float64(l.config.ElectionTimeout) * leaseFactor * float64(backoff))
}

// tickLeaderRaft slows the ticks that time Raft's CheckQuorum in proportion to
// the election timeout.
func (c *coordinator) tickLeaderRaft() {
	c.tickCredit += c.layer.config.ElectionTimeout
	if timeout := c.getElectionTimeout(); c.tickCredit >= timeout {
		c.tickCredit %= timeout
		c.node.Tick()
	}
}

func (c *coordinator) resetElectionTimer() {
	l := c.layer
	timeout := c.getElectionTimeout()
	c.leaderDeadline = l.now.Monotonic + timeout
	c.campaignAt = c.leaderDeadline + l.drawDuration(timeout/3)
}

func (c *coordinator) campaign() {
	l := c.layer
	c.recordCampaign()
	c.isYielding = false
	timeout := c.getElectionTimeout()
	c.campaignAt = l.now.Monotonic + timeout/2 + l.drawDuration(timeout/2)
	_ = c.node.Campaign() // A learner cannot campaign.
}

// yieldTo postpones this coordinator's campaign after it has granted a pre-vote, which
// avoids a split vote on a slow link. Of two candidates, the higher ID yields. It does
// so once in a term, because the other may be unable to win.
func (c *coordinator) yieldTo(candidateID, term uint64) {
	if term > c.yieldedTerm && (c.role.RaftState != raft.StatePreCandidate || candidateID < c.identity.ID) {
		c.isYielding, c.yieldedTerm = true, term
		c.campaignAt = max(c.campaignAt, c.layer.now.Monotonic+c.getElectionTimeout()/2)
	}
}

// recordBallot restarts the election timer after a new term or vote, and holds it
// until that is durable.
func (c *coordinator) recordBallot(isNewTerm bool) {
	if isNewTerm {
		c.leaderlessTermCount++
	}
	c.resetElectionTimer()
	c.unsyncedBallotCount++
	c.layer.runAfterSync(func() { c.unsyncedBallotCount-- })
}

// transferIfDiskLags hands over the leadership if the followers have committed an
// entry that this node still syncs an election timeout later. Until it has applied
// that entry, it can grant no lease.
func (c *coordinator) transferIfDiskLags() {
	now := c.layer.now.Monotonic
	if c.applied >= c.lagCheck.commit {
		c.lagCheck = lagCheck{c.log.Commit, now + c.layer.config.ElectionTimeout}
	}
	if now < c.lagCheck.deadline {
		return
	}
	successor := findFunc(c.state.Coordinators.Current, func(entry clustermap.Coordinator) bool {
		return entry.IsRaftVoter && entry.ID != c.identity.ID && c.hasMatched(entry.ID, c.log.getLastIndex())
	})
	if successor != nil {
		c.node.TransferLeader(successor.ID)
	}
}

// lagCheck is a commit index that the leader should have applied by deadline.
type lagCheck struct {
	commit   uint64
	deadline time.Duration
}
