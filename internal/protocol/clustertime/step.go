package clustertime

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file makes the steps that an operator approves (T8).

// Step follows a step of Offset on the node that requests it.
type Step struct {
	Offset time.Duration
	// target is the approved time, from the first result of GetRemainingOffset on.
	target clock.Instant
}

// GetRemainingOffset returns the offset of the next request. During a wait, that is relative to the committed
// time. If the leader changes after all estimates were discarded, T6 makes only a part of a step back.
func (s *Step) GetRemainingOffset(now clock.Instant, wait Wait) (offset time.Duration, isKnown bool) {
	if !now.IsSynchronized() {
		if !wait.IsAcceptable() {
			return 0, false
		}
		now.Cluster = wait.CommittedTime
	}
	if !s.target.IsSynchronized() {
		s.target = clock.Instant{Monotonic: now.Monotonic, Cluster: now.Cluster + s.Offset}
	}
	return s.target.Cluster + (now.Monotonic - s.target.Monotonic) - now.Cluster, true
}

// contactEnd is when an expelled node lacks contact at the latest (M20).
type contactEnd struct {
	name string
	at   time.Duration
}

// recordContactEnds notes until when the nodes that have just been expelled may answer with their estimates.
func (s *Source) recordContactEnds(removals []clustermap.Expulsion) {
	now, seenEpoch := s.leader.GetNow().Monotonic, s.expulsionEpoch
	for _, removal := range slices.Backward(removals) {
		if removal.Epoch <= seenEpoch {
			break
		}
		if s.expulsionEpoch = max(s.expulsionEpoch, removal.Epoch); removal.Reason != clustermap.ReasonExited {
			s.contactEnds = append(s.contactEnds, contactEnd{removal.Name, now + s.config.MaxContactDuration})
		}
	}
	s.contactEnds = slices.DeleteFunc(s.contactEnds, func(end contactEnd) bool {
		return end.at <= now || s.leader.GetMap().FindMemberByName(end.name) != nil
	})
}

// HandleStepRequest approves the start that waits, or begins a step, which first ends every estimate.
// offset is a result of Step.GetRemainingOffset.
func (s *Source) HandleStepRequest(offset time.Duration) {
	switch {
	case s.wait.IsAcceptable():
		s.approvedStart = clock.Instant{Monotonic: s.leader.GetNow().Monotonic, Cluster: s.wait.CommittedTime + offset}
	case s.current.IsSynchronized() && s.pendingStep == 0 && len(s.contactEnds) == 0 && s.isStepApproved(s.survey.MedianOffset, offset):
		s.pendingStep = s.survey.MedianOffset
		s.startPoll()
	}
}

// IsStepPending reports whether a step waits for the members to discard their estimates.
func (s *Source) IsStepPending() bool { return s.pendingStep != 0 }

// finishStep sets cluster time from the wall clocks in the members' answers.
// Adding pendingStep would overshoot: it is relative to their former estimates,
// which lacked the latest slew.
func (s *Source) finishStep() {
	if _, missingCount := s.listPollAnswers(true); missingCount != 0 {
		return
	}
	s.surveyClocks()
	median := correctDelay(s.current.Cluster+s.survey.MedianOffset, s.current.Monotonic-s.pollStartedAt, s.current.Wall)
	if s.isStepApproved(median-s.current.Cluster, s.pendingStep) {
		s.stepTime(median, "operator")
	}
	s.pendingStep = 0
}

// isStepApproved reports whether the clocks agree and step is close to requestedStep.
func (s *Source) isStepApproved(step, requestedStep time.Duration) bool {
	return s.survey.HasAgreement && (step-requestedStep).Abs() <= MaxClockOffset
}
