package membership

import "time"

// This file restores cluster time after a jump of the wall clock, if no leader does (T5).

// requiredPollCount gives a synchronized member the time between two polls to answer.
const requiredPollCount = 2

// needsPeerTime reports whether the node has an estimate that a jump has put in doubt, and gets no grants.
func (l *Layer) needsPeerTime() bool {
	m := &l.member
	return m.time.hasJumped && m.time.reference.IsSynchronized() && l.now.Monotonic-m.grantedAt > m.leaseDuration
}

// adoptPeerTime takes the estimate in an answer to the current poll of M20. Every estimate is
// a lower bound, because a suspend can only make it late. completesPoll is set if most members have now answered.
func (l *Layer) adoptPeerTime(answer *contactMessage, completesPoll bool) {
	e, startedAt := &l.member.time, l.member.poll.startedAt
	delay := l.now.Monotonic - startedAt.Monotonic
	if !l.needsPeerTime() || l.now.HasJumpedSince(startedAt) || delay >= maxLeaseScale*l.config.LeaseDuration {
		return
	}
	reference := l.now
	reference.Cluster, reference.IsAhead = max(e.extrapolate(l.now), answer.Estimate), e.reference.IsAhead
	if e.reference = reference; completesPoll {
		e.peerPollCount++
	}
	if answer.IsSynchronized || e.peerPollCount >= requiredPollCount {
		e.hasJumped = false
		l.logger.Info("cluster time is set", "time", time.Unix(0, int64(reference.Cluster)).UTC(), "source", "other members")
	}
}
