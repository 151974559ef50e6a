package clustertime

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Sample is what a member's newest renewal said about time.
type Sample struct {
	Report
	// sentAt is on the member's clocks, and zero before the first renewal.
	sentAt     clock.Instant
	receivedAt time.Duration
}

func (s *Sample) exists() bool { return s.sentAt != clock.Instant{} }

// Update takes the report of a renewal, unless a later one has arrived.
func (s *Sample) Update(report Report, sentAt clock.Instant, receivedAt time.Duration) {
	if !s.exists() || sentAt.Monotonic > s.sentAt.Monotonic {
		*s = Sample{report, sentAt, receivedAt}
	}
}

// getMaxDelay bounds the message's delay, because it follows a grant of the same leader.
func (s *Sample) getMaxDelay() time.Duration { return s.receivedAt - s.NewestGrant.SentAt }

// getMaxSampleDelay is the delay from which a sample is too inaccurate. A long lease does not raise it.
func (s *Source) getMaxSampleDelay() time.Duration {
	return min(s.leader.GetLeaseDuration(), s.config.MaxSampleDelay)
}

// findSample returns an empty sample unless the named node is a member.
func (s *Source) findSample(name string) *Sample {
	if member := s.leader.GetMap().FindMemberByName(name); member != nil {
		return s.leader.GetSample(member.Incarnation)
	}
	return new(Sample)
}

func (s *Source) listRaftVoters() (raftVoters []clustermap.Coordinator) {
	for _, entry := range s.leader.GetCoordinators() {
		if entry.IsRaftVoter {
			raftVoters = append(raftVoters, entry)
		}
	}
	return raftVoters
}

// isPollAnswer reports whether sample follows a grant of the current poll.
func (s *Source) isPollAnswer(sample *Sample) bool {
	grant := sample.NewestGrant
	return grant.Term == s.config.Term && grant.SentAt > s.pollStartedAt
}

// startPoll begins to wait for renewals that were sent from now on.
func (s *Source) startPoll() {
	s.pollStartedAt, s.lastPolled = s.leader.GetNow().Monotonic, s.leader.GetMap().LastIncarnation
	s.readingsDeadline, s.wait, s.approvedStart = 0, Wait{}, clock.Instant{}
}

// listPollAnswers returns the samples that follow a grant of the current poll, and
// the number of members that have yet to answer. Ephemeral members count only with includesEphemeral.
func (s *Source) listPollAnswers(includesEphemeral bool) (answers []*Sample, missingCount int) {
	for _, member := range s.leader.GetMap().Members {
		sample := s.leader.GetSample(member.Incarnation)
		switch {
		case member.Incarnation > s.lastPolled, !member.IsStable() && !includesEphemeral:
		case s.isPollAnswer(sample):
			answers = append(answers, sample)
		default:
			missingCount++
		}
	}
	return answers, missingCount
}
