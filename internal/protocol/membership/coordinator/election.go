package coordinator

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
	"github.com/roamkv/roamkv/internal/support/find"
)

const (
	// BaseTimeoutCampaignCount is the number of campaigns in a row that use the base
	// timeout. A split vote needs a second one.
	BaseTimeoutCampaignCount = 2
	// campaignMemoryLeases is how many lease durations without a campaign end a series.
	campaignMemoryLeases = 20
	// maxTimeoutDoublings lets an election outlast a sync of LogWriteTimeout.
	maxTimeoutDoublings = 5
	// maxSuspicionDoublings bounds the delay of an election after a real loss, at 4.8 s.
	maxSuspicionDoublings = 4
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

func (c *Coordinator) recordCampaign() {
	now := c.member.Now.Monotonic
	c.campaigns = campaignSeries{c.campaigns.getCount(now) + 1, now + c.getMemoryPeriod()}
}

// suspicions counts the leaders that this coordinator has timed out, and then heard again. On starved
// processors every leader is that late, and each election adds work and withholds the leases.
type suspicions struct {
	// leaderID is the last leader that was timed out, at suspectedAt, until it is heard.
	leaderID    uint64
	suspectedAt time.Duration
	// falseCount was reached at countedAt, and falls by one in each period.
	falseCount int
	countedAt  time.Duration
}

func (s *suspicions) getFalseCount(now, period time.Duration) int {
	if s.falseCount == 0 {
		return 0
	}
	return max(s.falseCount-int((now-s.countedAt)/period), 0)
}

// recordMessage ignores a leader that was silent for a whole period, since no timeout would have waited for it.
func (s *suspicions) recordMessage(from uint64, now, period time.Duration) {
	if from != s.leaderID {
		return
	}
	if s.leaderID = 0; now-s.suspectedAt < period {
		s.falseCount, s.countedAt = min(s.getFalseCount(now, period)+1, BaseTimeoutCampaignCount+maxSuspicionDoublings), now
	}
}

func (c *Coordinator) getMemoryPeriod() time.Duration {
	return campaignMemoryLeases * c.member.GetLeaseDuration()
}

// timeOutLeader lets this coordinator vote for another.
func (c *Coordinator) timeOutLeader() {
	if c.HasLeader() {
		c.suspicions.leaderID, c.suspicions.suspectedAt = c.role.Lead, c.member.Now.Monotonic
	}
	_ = c.Node.ForgetLeader() // It fails only with lease-based reads.
}

// GetElectionTimeout grows with the lease, and in a large cluster with repeated
// campaigns. Members without a leader load the coordinators and each other, so a
// timeout that congestion has exceeded once would otherwise be exceeded for ever.
// It also doubles with each term that fails, until a vote fits into it on any disk
// and link, and with each false suspicion of a leader. Safety does not depend on it. See journal/measurements/scaling.md.
func (c *Coordinator) GetElectionTimeout() time.Duration {
	m := c.member
	leaseFactor := min(max(float64(m.GetLeaseDuration())/float64(m.Config.LeaseDuration), 1), member.MaxLeaseScale)
	backoff := min(1+max(c.campaigns.getCount(m.Now.Monotonic)-BaseTimeoutCampaignCount, 0), m.GetMap().GetSizeFactor())
	failureCount := max(c.leaderlessTermCount, c.suspicions.getFalseCount(m.Now.Monotonic, c.getMemoryPeriod()))
	backoff = max(backoff, 1<<min(max(failureCount-BaseTimeoutCampaignCount, 0), maxTimeoutDoublings))
	return time.Duration(float64(m.Config.ElectionTimeout) * leaseFactor * float64(backoff))
}

// tickLeaderRaft slows the ticks that time Raft's CheckQuorum in proportion to
// the election timeout.
func (c *Coordinator) tickLeaderRaft() {
	c.tickCredit += c.member.Config.ElectionTimeout
	if timeout := c.GetElectionTimeout(); c.tickCredit >= timeout {
		c.tickCredit %= timeout
		c.Node.Tick()
	}
}

func (c *Coordinator) resetElectionTimer() {
	m := c.member
	timeout := c.GetElectionTimeout()
	c.leaderDeadline = m.Now.Monotonic + timeout
	c.CampaignAt = c.leaderDeadline + m.DrawDuration(timeout/3)
}

func (c *Coordinator) campaign() {
	m := c.member
	c.recordCampaign()
	c.isYielding = false
	timeout := c.GetElectionTimeout()
	c.CampaignAt = m.Now.Monotonic + timeout/2 + m.DrawDuration(timeout/2)
	_ = c.Node.Campaign() // A learner cannot campaign.
}

// yieldTo postpones this coordinator's campaign after it has granted a pre-vote, which
// avoids a split vote on a slow link. Of two candidates, the higher ID yields. It does
// so once in a term, because the other may be unable to win.
func (c *Coordinator) yieldTo(candidateID, term uint64) {
	if term > c.yieldedTerm && (c.role.RaftState != raft.StatePreCandidate || candidateID < c.Identity.ID) {
		c.isYielding, c.yieldedTerm = true, term
		c.CampaignAt = max(c.CampaignAt, c.member.Now.Monotonic+c.GetElectionTimeout()/2)
	}
}

// recordBallot restarts the election timer after a new term or vote, and holds it
// until that is durable.
func (c *Coordinator) recordBallot(isNewTerm bool) {
	if isNewTerm {
		c.leaderlessTermCount++
	}
	c.resetElectionTimer()
	c.unsyncedBallotCount++
	c.member.RunAfterSync(func() { c.unsyncedBallotCount-- })
}

// transferIfDiskLags hands over the leadership if the followers have committed an
// entry that this node still syncs an election timeout later. Until it has applied
// that entry, it can grant no lease.
func (c *Coordinator) transferIfDiskLags() {
	now := c.member.Now.Monotonic
	if c.Applied >= c.lagCheck.commit {
		c.lagCheck = lagCheck{c.Log.Commit, now + c.member.Config.ElectionTimeout}
	}
	if now < c.lagCheck.deadline {
		return
	}
	successor := find.First(c.State.Coordinators.Current, func(entry clustermap.Coordinator) bool {
		return entry.IsRaftVoter && entry.ID != c.Identity.ID && c.HasMatched(entry.ID, c.Log.GetLastIndex())
	})
	if successor != nil {
		c.Node.TransferLeader(successor.ID)
	}
}

// lagCheck is a commit index that the leader should have applied by deadline.
type lagCheck struct {
	commit   uint64
	deadline time.Duration
}
