package clustertime

import (
	"slices"
	"time"
)

// This file checks the estimates of the members that have outlasted a restart of most Raft voters (T4).
// They may be few, and a pause that stopped their clocks would set the time back for all.

const (
	// survivorTimeoutLeases is how long the estimates wait for most Raft voters to rejoin, and to send their clocks.
	survivorTimeoutLeases = 10
	// maxDriftDivisor limits the difference between the rates of two clocks to 5%.
	maxDriftDivisor = 20
)

// survivors has the present estimates of the members that have answered the poll.
type survivors struct {
	// chosen is the element of estimates from which the time would continue.
	chosen    time.Duration
	estimates []time.Duration
	// isComplete is set if every polled member has answered.
	isComplete bool
}

// continueUnlessRefuted continues from polled, unless most Raft voters have restarted and their clocks show that it is late.
func (s *Source) continueUnlessRefuted(polled survivors, source string) {
	if s.hasEstimatesOfMostVoters() {
		s.continueTime(polled.chosen, source)
		return
	}
	hasTimedOut := s.leader.GetNow().Monotonic-s.pollStartedAt >= survivorTimeoutLeases*s.getMaxSampleDelay()
	switch startTime, reason := checkSurvivors(s.collectEvidence(), polled, s.leader.GetCommit().Time); {
	case reason == NoWait && slices.Contains(polled.estimates, startTime):
		s.continueTime(startTime, source)
	case reason == NoWait:
		s.stepTime(startTime, "boot clocks")
	case reason == AwaitsReadings && hasTimedOut && s.readingsDeadline == 0:
		s.continueTime(polled.chosen, source)
	case reason == AwaitsReadings:
	case s.isStartApproved(startTime):
		s.stepTime(startTime, "operator")
	default:
		s.setWait(Wait{reason, startTime, s.leader.GetCommit().Time})
	}
}

func (s *Source) hasEstimatesOfMostVoters() bool {
	raftVoters, estimateCount := s.listRaftVoters(), 0
	for _, voter := range raftVoters {
		if sample := s.findSample(voter.Name); s.isPollAnswer(sample) && sample.Estimate != 0 {
			estimateCount++
		}
	}
	return 2*estimateCount > len(raftVoters)
}

// checkSurvivors returns the time at which to continue. If the cluster must wait instead, it returns
// the reason, and the time that an operator may accept. Wall clocks alone never advance the time.
func checkSurvivors(e startEvidence, polled survivors, committed time.Duration) (startTime time.Duration, reason WaitReason) {
	current := max(polled.chosen, e.earliest)
	latest := current + maxUncommittedTime + (current-committed)/maxDriftDivisor
	if committed == 0 || e.isMajority(len(e.listTimes(func(r clockReading) bool { return r.time <= latest }))) {
		return polled.chosen, NoWait
	}
	if !e.isMajority(len(e.readings)) || !e.hasPollEnded || !polled.isComplete {
		return 0, AwaitsReadings
	}
	if median, agree := e.findAgreement(e.listTimes(e.isCredible), MaxUnsynchronizedOffset); agree {
		// An estimate that most wall clocks confirm has missed no pause.
		for _, estimate := range polled.estimates {
			if estimate > latest && (estimate-median).Abs() <= MaxUnsynchronizedOffset {
				return estimate, NoWait
			}
		}
	}
	if measured := e.measureByBootClocks(); measured > latest {
		return measured, NoWait
	}
	// A wrong source of most time daemons looks the same as a pause of the survivors. The slew corrects a small difference.
	trusted := e.listTimes(func(r clockReading) bool {
		confirmsEstimate := r.hasSameBoot() && r.getBootTime() <= latest
		return e.isTrusted(r) && r.former.Offset.Abs() <= MaxUnsynchronizedOffset && !confirmsEstimate
	})
	if median, agree := e.findAgreement(trusted, MaxClockOffset); agree && median > max(latest, current+MaxUnsynchronizedOffset) {
		return median, AwaitsSurvivors
	}
	return polled.chosen, NoWait
}

// measureByBootClocks returns the highest cluster time that both the boot clock and the wall clock of most Raft voters have reached, or 0.
func (e *startEvidence) measureByBootClocks() time.Duration {
	var times []time.Duration
	for _, r := range e.readings {
		if r.hasSameBoot() {
			times = append(times, min(r.time, r.getBootTime()))
		}
	}
	if !e.isMajority(len(times)) {
		return 0
	}
	slices.Sort(times)
	return times[len(times)-1-e.voterCount/2]
}
