package membership

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// timeEstimate is a member's knowledge of cluster time. It ends with the
// incarnation (T3).
type timeEstimate struct {
	// reference is the arrival of the newest grant that had a time, or of a later answer of a member (T5), or zero.
	reference clock.Instant
	// grantedTime is the cluster time at that grant.
	grantedTime time.Duration
	// storedAt is the monotonic time at which the estimate was last stored (T6).
	storedAt time.Duration
	// hasJumped stays set until the next such grant, even if the clocks jump back.
	hasJumped bool
	// peerPollCount counts the polls that most members have answered since the jump (T5).
	peerPollCount int
	newestGrant   grantID
	survey        clockSurvey
}

// extrapolate returns the cluster time at now unless the clocks have missed a suspend, or 0.
func (e *timeEstimate) extrapolate(now clock.Instant) time.Duration {
	if !e.reference.IsSynchronized() {
		return 0
	}
	return e.reference.Cluster + now.GetElapsedSince(e.reference)
}

// GetTimeReference returns the argument for clock.Instant.WithClusterTime. Tick
// and Receive change it.
func (l *Layer) GetTimeReference() clock.Instant {
	if l.member.time.hasJumped {
		return clock.Instant{}
	}
	return l.member.time.reference
}

// GetGrantDeadline returns the monotonic time from which the latest grant is no longer recent (N9).
// That is the end of its lease, unless an operator has configured a long one.
func (l *Layer) GetGrantDeadline() time.Duration { return l.member.grantedAt + l.member.leaseDuration }

func (l *Layer) readClusterTime() clock.Instant { return l.now.WithClusterTime(l.GetTimeReference()) }

// detectClockJump renews early after a jump, because operations wait for the grant (T3).
func (l *Layer) detectClockJump() {
	if l.GetTimeReference().IsSynchronized() && !l.readClusterTime().IsSynchronized() {
		l.logger.Warn("the wall clock was stepped or the machine was suspended; operations wait for cluster time")
		l.member.time.hasJumped = true
		l.member.time.peerPollCount = 0
		l.expediteRenewal()
	}
}

func (l *Layer) buildTimeReport() timeReport {
	e := &l.member.time
	report := timeReport{Estimate: e.extrapolate(l.now), IsSynchronized: l.readClusterTime().IsSynchronized(), NewestGrant: e.newestGrant}
	if report.Estimate == 0 {
		report.Stored, report.Boot = l.storedTime, l.estimateTimeFromBoot()
	}
	return report
}

// adoptTime takes cluster time from a grant (T2).
func (l *Layer) adoptTime(reply *leaseReply) {
	e, grant := &l.member.time, &reply.Time
	if !e.newestGrant.precedes(grant.ID) {
		return
	}
	e.newestGrant = grant.ID
	if grant.IsStepping {
		e.reference = clock.Instant{}
		l.storeTime(storedTime{})
		l.storeBootOrigin(bootTime{})
	}
	if grant.Time == 0 && !e.reference.IsSynchronized() && l.coordinator != nil {
		l.expediteRenewal() // The leader may await this wall clock (T6).
	}
	isLeaseValid := l.now.Before(reply.SentAt.Add(reply.Duration))
	if grant.Time == 0 || !isLeaseValid {
		return
	}
	// The grant took between no time and the whole round trip. An estimate within
	// those bounds stays, so that a slow grant does not set the time back.
	roundTrip := l.now.Monotonic - reply.SentAt.Monotonic - grant.QueueDelay
	estimate := cmp.Or(e.extrapolate(l.now), correctDelay(grant.Time, roundTrip, l.now.Wall))
	reference := l.now
	reference.Cluster = max(grant.Time, min(estimate, grant.Time+roundTrip))
	reference.IsAhead = grant.Survey.IsAhead
	l.logClockOffset(e.reference, reference)
	e.reference, e.grantedTime, e.hasJumped, e.survey = reference, reference.Cluster, false, grant.Survey
	l.updateBootOrigin(reference.Cluster, grant.Correction)
}

// correctDelay returns local if a delay of up to maxDelay explains why it is later
// than received, a time from a message. Otherwise it returns received.
func correctDelay(received, maxDelay, local time.Duration) time.Duration {
	if local >= received && local <= received+maxDelay {
		return local
	}
	return received
}

// logClockOffset logs when the wall clock becomes wrong.
func (l *Layer) logClockOffset(previous, current clock.Instant) {
	wasWrong := previous.IsSynchronized() && (previous.Wall-previous.Cluster).Abs() > MaxClockOffset
	if offset := current.Wall - current.Cluster; offset.Abs() > MaxClockOffset && !wasWrong {
		l.logger.Warn("the wall clock differs from cluster time", "offset", offset.Round(time.Millisecond))
	}
}

// RequestTimeStep asks the leader to step cluster time to the median of the wall
// clocks, if that is a step of about offset (T8). The caller repeats it until
// TimeStatus.MedianOffset shows the step.
func (l *Layer) RequestTimeStep(offset time.Duration) {
	if l.discovery.leader.Term != 0 {
		l.host.Send(l.discovery.leader.Address, &timeStepRequest{offset})
	}
}

// TimeStep follows a step that an operator has approved (T8).
type TimeStep struct {
	Offset time.Duration
	// startedAt is the first synchronized argument of GetRemainingOffset.
	startedAt clock.Instant
}

// GetRemainingOffset returns the argument for the next RequestTimeStep. If the leader
// changes after all estimates were discarded, T6 makes only a part of a step back.
func (s *TimeStep) GetRemainingOffset(now clock.Instant) (offset time.Duration, isKnown bool) {
	if !now.IsSynchronized() {
		return 0, false
	}
	s.startedAt = cmp.Or(s.startedAt, now)
	appliedOffset := (now.Cluster - s.startedAt.Cluster) - (now.Monotonic - s.startedAt.Monotonic)
	return s.Offset - appliedOffset, true
}

// TimeStatus compares wall clocks with cluster time. An offset is positive if the
// wall clock is ahead. All fields are zero while the node is unsynchronized.
type TimeStatus struct {
	ClusterTime time.Time
	// Offset is that of this node, and MedianOffset the lower median of the members'.
	Offset, MedianOffset time.Duration
	// HasAgreement is set if a majority of the clocks is within MaxClockOffset of
	// the median, toward which cluster time then slews (T1).
	HasAgreement bool
	// IsAhead is set while absolute deadlines are refused (T7).
	IsAhead bool
	// WrongClockCount is the number of members whose offset exceeds MaxClockOffset.
	WrongClockCount int
	// MemberOffsets has the 32 largest offsets of at least 100 ms.
	MemberOffsets map[clustermap.Incarnation]time.Duration
}

// GetTimeStatus returns the node's current view of the clocks.
func (l *Layer) GetTimeStatus() TimeStatus {
	l.now = l.host.Now()
	now, survey := l.readClusterTime(), &l.member.time.survey
	if !now.IsSynchronized() {
		return TimeStatus{}
	}
	status := TimeStatus{
		ClusterTime: time.Unix(0, int64(now.Cluster)), Offset: now.Wall - now.Cluster, MedianOffset: survey.MedianOffset,
		HasAgreement: survey.HasAgreement, IsAhead: survey.IsAhead, WrongClockCount: survey.WrongCount,
		MemberOffsets: map[clustermap.Incarnation]time.Duration{},
	}
	for _, outlier := range survey.Outliers {
		status.MemberOffsets[outlier.Incarnation] = outlier.Offset
	}
	return status
}
