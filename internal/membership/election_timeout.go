package membership

import "time"

const (
	// promptCampaignCount is the number of campaigns in a row that use the base
	// timeout. A split vote needs a second one.
	promptCampaignCount = 2
	// campaignMemoryLeases is how many lease durations without a campaign end a series.
	campaignMemoryLeases = 20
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
// Safety does not depend on it. See journal/scaling.md.
func (c *coordinator) getElectionTimeout() time.Duration {
	l := c.layer
	leaseFactor := min(max(float64(l.member.leaseDuration)/float64(l.config.LeaseDuration), 1), maxLeaseScale)
	backoff := min(1+max(c.campaigns.getCount(l.now.Monotonic)-promptCampaignCount, 0), l.maps.current.GetSizeFactor())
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
