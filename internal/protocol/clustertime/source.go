// Package clustertime keeps the time by which records, locks and request ids expire.
//
// The leader's [Source] advances that time and puts a [Grant] into each lease grant. A
// member's [Estimate] follows the grants, and puts a [Report] into each renewal. Comments
// cite the rules T1 to T8 of docs/protocol/time.md. Neither type is safe for concurrent use.
package clustertime

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// maxSlewDivisor limits the slew to 5% of the elapsed time (T1).
	maxSlewDivisor = 20
	// slewTimeConstantLeases damps the slew near its target. An offset is up to two
	// renewals old, so a full correction would oscillate.
	slewTimeConstantLeases = 4
	// maxJumpsPerRecovery is the number of jumps of its wall clock, without cluster time in between, at which a leader hands over (T4).
	maxJumpsPerRecovery = 4
)

// Leader is what a Source reads of the node that leads.
type Leader interface {
	// GetNow returns the node's own clocks, which stay the same during one call of the Source.
	GetNow() clock.Instant
	// IsWallClockSynchronized reports whether a time daemon has synchronized the wall clock of GetNow.
	IsWallClockSynchronized() bool
	// ReadBoot describes the wall clock of GetNow.
	ReadBoot() Boot
	// ReadFormat5Boot returns cluster time at GetNow by the boot clock. It is zero after a reboot, and in later formats.
	ReadFormat5Boot() Format5BootRecord
	// GetEstimate returns the node's estimate as a member.
	GetEstimate() *Estimate
	GetMap() *clustermap.Map
	GetCoordinators() []clustermap.Coordinator
	GetCommit() *Commit
	// GetSample requires a member of GetMap.
	GetSample(member clustermap.Incarnation) *Sample
	// GetLeaseDuration returns the longest lease that a member can hold.
	GetLeaseDuration() time.Duration
}

// SourceConfig is constant during one term of leadership.
type SourceConfig struct {
	// Name is that of the leader of the Raft term Term.
	Name string
	Term uint64
	// RenewalsPerLease is how many times a member renews within one lease duration.
	RenewalsPerLease int
	// MaxSampleDelay is the delay from which a sample is too inaccurate under any lease.
	MaxSampleDelay time.Duration
	// MaxContactDuration is for how long an expelled node can have contact (M20).
	MaxContactDuration time.Duration
	Logger             *slog.Logger
}

// Source is the leader's cluster time.
type Source struct {
	config SourceConfig
	leader Leader
	// current is the latest ReadIndex round. It is unsynchronized until the leader
	// has recovered the time (T4, T6).
	current clock.Instant
	// pollStartedAt is the start of the latest recovery or step. Only the members up
	// to lastPolled can have had an estimate then.
	pollStartedAt time.Duration
	lastPolled    clustermap.Incarnation
	// jumpCount counts the jumps of the wall clock since the leader last had cluster time. Each restarts the poll.
	jumpCount int
	// readingsDeadline ends the wait for further wall clocks. It is 0 until most Raft voters have a reading (T6).
	readingsDeadline time.Duration
	// wait is zero unless the wall clocks do not suffice for a start (T6).
	wait Wait
	// approvedStart has the time with which an operator has ended wait, or is zero (T8).
	approvedStart clock.Instant
	// pendingStep is an operator's step that waits for the members (T8), or 0.
	pendingStep time.Duration
	// requiredCommit is the last time that came from wall clocks. No grant has a time
	// until that is committed (T6).
	requiredCommit time.Duration
	survey         Survey
	surveyedAt     time.Duration
	// expulsionEpoch is that of the latest removal that the leader has seen.
	expulsionEpoch uint64
	// contactEnds has the expelled nodes that would keep the old time after a step (T8).
	contactEnds []contactEnd
}

// NewSource returns the source of a new leader, which first polls the members (T4).
func NewSource(config SourceConfig, leader Leader) *Source {
	s := &Source{config: config, leader: leader}
	s.startPoll()
	return s
}

// GetCurrent returns the instant of the latest call of Advance.
func (s *Source) GetCurrent() clock.Instant { return s.current }

// Advance brings cluster time up to now, before the grants of a round. removals lists the recent ones, oldest first.
func (s *Source) Advance(removals []clustermap.Expulsion) {
	now := s.leader.GetNow()
	hasJumped := s.current != clock.Instant{} && now.HasJumpedSince(s.current)
	s.current = now.WithClusterTime(s.current)
	if s.recordContactEnds(removals); len(s.contactEnds) > 0 {
		s.pendingStep = 0 // The operator's command repeats its request.
	}
	switch {
	case hasJumped:
		s.pendingStep = 0
		s.jumpCount++
		s.startPoll()
	case !s.current.IsSynchronized():
		s.recoverTime()
	case s.pendingStep != 0:
		s.finishStep()
	default:
		s.slewTime()
	}
}

// HasJumped reports whether the wall clock has jumped since the leader last had cluster time.
func (s *Source) HasJumped() bool { return s.jumpCount > 0 }

// HasSteadierClock reports whether the named coordinator has cluster time, while jumps keep this leader from recovering it (T4).
func (s *Source) HasSteadierClock(name string) bool {
	return s.jumpCount >= maxJumpsPerRecovery && name != s.config.Name && s.findSample(name).IsSynchronized
}

// recoverTime continues from the members' estimates (T4), or else from the
// coordinators' wall clocks (T6).
func (s *Source) recoverTime() {
	answers, missingCount := s.listPollAnswers(false)
	if missingCount == 0 && !slices.ContainsFunc(answers, func(sample *Sample) bool { return sample.Estimate != 0 }) {
		// Ephemeral members may have outlasted a restart of all stable ones. A start from wall clocks would be a step for them (M26).
		answers, missingCount = s.listPollAnswers(true)
	}
	var estimates, synchronized []time.Duration
	var highest time.Duration
	now := s.leader.GetNow()
	local := cmp.Or(s.leader.GetEstimate().extrapolate(now), now.Wall)
	for _, sample := range answers {
		if sample.Estimate == 0 {
			continue
		}
		maxDelay := sample.getMaxDelay()
		estimate := correctDelay(sample.Estimate+now.Monotonic-sample.receivedAt, min(maxDelay, s.getMaxSampleDelay()), local)
		highest = max(highest, estimate)
		estimates = append(estimates, estimate)
		if sample.IsSynchronized && maxDelay < s.getMaxSampleDelay() {
			synchronized = append(synchronized, estimate)
		}
	}
	switch {
	case len(synchronized) > 0 && len(answers) > missingCount:
		s.continueUnlessRefuted(survivors{findLowerMedian(synchronized), estimates, missingCount == 0}, "synchronized members")
	case missingCount > 0:
	case highest != 0:
		s.continueUnlessRefuted(survivors{highest, estimates, true}, "unsynchronized members")
	default:
		s.startFromWallClocks()
	}
}

// continueTime sets cluster time from the members' estimate, unless the committed time
// shows that it has missed a suspend (T4).
func (s *Source) continueTime(estimate time.Duration, source string) {
	committed := s.leader.GetCommit().Time
	switch earliest := s.getEarliestTime(); {
	case estimate >= earliest-s.getMaxSampleDelay():
		s.setTime(max(estimate, committed), source)
	case earliest >= committed+maxUncommittedTime:
		s.setTime(earliest, "committed time")
	}
}

// getEarliestTime returns a lower bound of cluster time, because every commit precedes the poll.
func (s *Source) getEarliestTime() time.Duration {
	return s.leader.GetCommit().Time + s.leader.GetNow().Monotonic - s.pollStartedAt
}

// stepTime sets cluster time from wall clocks, which may be at or before the Unix epoch, while 0 means no time.
func (s *Source) stepTime(clusterTime time.Duration, source string) {
	s.setTime(max(clusterTime, time.Millisecond), source)
	s.requiredCommit = s.current.Cluster
}

func (s *Source) setTime(clusterTime time.Duration, source string) {
	s.current.Cluster, s.jumpCount, s.wait = clusterTime, 0, Wait{}
	s.config.Logger.Info("cluster time is set", "time", toTime(clusterTime), "source", source)
	s.surveyClocks()
}

// slewTime moves cluster time toward the wall clocks, once per renewal interval (T1).
func (s *Source) slewTime() {
	leaseDuration := s.leader.GetLeaseDuration()
	elapsed := min(s.current.Monotonic-s.surveyedAt, leaseDuration)
	if elapsed < leaseDuration/time.Duration(s.config.RenewalsPerLease) && s.survey.HasAgreement {
		return
	}
	s.surveyClocks()
	if s.survey.HasAgreement {
		correction := time.Duration(float64(s.survey.MedianOffset) * float64(elapsed) / float64(slewTimeConstantLeases*leaseDuration))
		limit := elapsed / maxSlewDivisor
		// A rate of 20/21 lengthens a duration by 5%, and one of 19/20 would lengthen it by more.
		backwardLimit := limit - limit/(maxSlewDivisor+1)
		s.current.Cluster += min(max(correction, -backwardLimit), limit)
	}
}

// BuildGrant returns the time of the round that has just finished, for a renewal that arrived at receivedAt.
func (s *Source) BuildGrant(receivedAt time.Duration) Grant {
	grant := Grant{ID: GrantID{s.config.Term, s.current.Monotonic}, IsStepping: s.pendingStep != 0, Wait: s.wait}
	if !grant.IsStepping && s.isStepCommitted() && s.current.IsSynchronized() {
		grant.Time, grant.QueueDelay, grant.Survey = s.current.Cluster, s.current.Monotonic-receivedAt, s.survey
	}
	return grant
}

func toTime(clusterTime time.Duration) time.Time { return time.Unix(0, int64(clusterTime)).UTC() }
