package clustertime

import (
	"slices"
	"strings"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// readingsTimeoutLeases is how long a leader that has most Raft voters' readings waits for the others.
const readingsTimeoutLeases = 2

// startFromWallClocks sets cluster time, unless it must wait for clocks or for time to pass (T6).
func (s *Source) startFromWallClocks() {
	committed, evidence := s.leader.GetCommit().Time, s.collectEvidence()
	startTime, reason := chooseStart(evidence)
	source := "wall clocks"
	if reason != NoWait {
		if !s.isStartApproved(startTime) {
			s.setWait(Wait{reason, startTime, committed})
			return
		}
		source = "operator"
	}
	if s.wait = (Wait{}); committed == 0 || startTime >= committed+maxUncommittedTime {
		s.stepTime(startTime, source)
	}
}

func (s *Source) setWait(next Wait) {
	if next.Reason != s.wait.Reason && next.IsAcceptable() {
		s.config.Logger.Warn(next.Reason.String(), "committed_time", toTime(next.CommittedTime), "wall_clocks", toTime(next.StartTime))
	}
	s.wait = next
}

func (s *Source) collectEvidence() startEvidence {
	now, committed, raftVoters := s.leader.GetNow(), s.leader.GetCommit(), s.listRaftVoters()
	evidence := startEvidence{voterCount: len(raftVoters), hasTimeDaemons: committed.hasTimeDaemons(), isOneHost: isOneHost(raftVoters)}
	for _, voter := range raftVoters {
		reading := clockReading{former: committed.findClock(voter.Name)}
		switch sample := s.findSample(voter.Name); {
		case voter.Name == s.config.Name:
			reading.time, reading.isSynchronized, reading.boot = now.Wall, s.leader.IsWallClockSynchronized(), s.leader.ReadBoot()
			boot := s.leader.ReadFormat5Boot()
			reading = reading.addFormat5Boot(boot.BootID, boot.Time)
		case s.isPollAnswer(sample) && sample.getMaxDelay() < s.getMaxSampleDelay():
			reading.time = correctDelay(sample.sentAt.Wall+now.Monotonic-sample.receivedAt, sample.getMaxDelay(), now.Wall)
			reading.isSynchronized, reading.boot = sample.IsWallClockSynchronized, sample.Boot
			reading = reading.addFormat5Boot(sample.Format5Boot.BootID, sample.Format5Boot.Time+reading.time-sample.sentAt.Wall)
		default:
			continue
		}
		evidence.readings = append(evidence.readings, reading)
	}
	if s.readingsDeadline == 0 && evidence.isMajority(len(evidence.readings)) {
		s.readingsDeadline = now.Monotonic + readingsTimeoutLeases*s.getMaxSampleDelay()
	}
	evidence.hasPollEnded = len(evidence.readings) == len(raftVoters) || s.readingsDeadline != 0 && now.Monotonic >= s.readingsDeadline
	if committed.Time != 0 {
		evidence.earliest = s.getEarliestTime()
	}
	return evidence
}

func isOneHost(raftVoters []clustermap.Coordinator) bool {
	getHost := func(voter clustermap.Coordinator) string {
		return voter.Address[:strings.LastIndexByte(voter.Address, ':')+1]
	}
	return !slices.ContainsFunc(raftVoters, func(voter clustermap.Coordinator) bool { return getHost(voter) != getHost(raftVoters[0]) })
}

// isStartApproved reports whether an operator has accepted startTime during this poll (T8).
func (s *Source) isStartApproved(startTime time.Duration) bool {
	if startTime == 0 || !s.approvedStart.IsSynchronized() {
		return false
	}
	approved := s.approvedStart.Cluster + s.leader.GetNow().Monotonic - s.approvedStart.Monotonic
	return (max(approved, s.getEarliestTime()) - startTime).Abs() <= MaxClockOffset
}
