package clustertime

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// requiredPollCount gives a synchronized member the time between two polls to answer (T5).
const requiredPollCount = 2

// Estimate is a member's knowledge of cluster time. It ends with the incarnation (T3).
type Estimate struct {
	logger *slog.Logger
	// reference is the arrival of the newest grant that had a time, or of a later answer of a member (T5), or zero.
	reference clock.Instant
	// hasJumped stays set until the next such grant, even if the clocks jump back.
	hasJumped bool
	// peerPollCount counts the polls that most members have answered since the jump (T5).
	peerPollCount int
	newestGrant   GrantID
	survey        Survey
	// wait is that of the newest grant, and ends with its lease, at waitExpiresAt.
	wait          Wait
	waitExpiresAt clock.Instant
}

// NewEstimate returns the estimate of a node that has had no grant.
func NewEstimate(logger *slog.Logger) Estimate { return Estimate{logger: logger} }

// extrapolate returns the cluster time at now unless the clocks have missed a suspend, or 0.
func (e *Estimate) extrapolate(now clock.Instant) time.Duration {
	if !e.reference.IsSynchronized() {
		return 0
	}
	return e.reference.Cluster + now.GetElapsedSince(e.reference)
}

// GetReference returns the argument for clock.Instant.WithClusterTime.
func (e *Estimate) GetReference() clock.Instant {
	if e.hasJumped {
		return clock.Instant{}
	}
	return e.reference
}

func (e *Estimate) isSynchronized(now clock.Instant) bool {
	return now.WithClusterTime(e.GetReference()).IsSynchronized()
}

// DetectJump reports whether the wall clock has just jumped, so that operations wait for the next grant (T3).
func (e *Estimate) DetectJump(now clock.Instant) bool {
	if !e.GetReference().IsSynchronized() || e.isSynchronized(now) {
		return false
	}
	e.logger.Warn("the wall clock was stepped or the machine was suspended; operations wait for cluster time")
	e.hasJumped = true
	e.peerPollCount = 0
	return true
}

// BuildReport describes the estimate at now.
func (e *Estimate) BuildReport(now clock.Instant) Report {
	return Report{Estimate: e.extrapolate(now), IsSynchronized: e.isSynchronized(now), NewestGrant: e.newestGrant}
}

// AdoptGrant takes cluster time from the grant of a lease of duration, which was requested at sentAt (T2).
// It reports whether the leader may be waiting for this node's wall clock (T6).
func (e *Estimate) AdoptGrant(grant *Grant, now, sentAt clock.Instant, duration time.Duration) (isClockAwaited bool) {
	if !e.newestGrant.Precedes(grant.ID) {
		return false
	}
	expiresAt := sentAt.Add(duration)
	e.newestGrant, e.wait, e.waitExpiresAt = grant.ID, grant.Wait, expiresAt
	if grant.IsStepping {
		e.reference = clock.Instant{}
	}
	isLeaseValid := now.Before(expiresAt)
	if grant.Time == 0 || !isLeaseValid {
		return grant.Time == 0 && !e.reference.IsSynchronized() && !grant.Wait.IsAcceptable()
	}
	// The grant took between no time and the whole round trip. An estimate within
	// those bounds stays, so that a slow grant does not set the time back.
	roundTrip := now.Monotonic - sentAt.Monotonic - grant.QueueDelay
	estimate := cmp.Or(e.extrapolate(now), correctDelay(grant.Time, roundTrip, now.Wall))
	reference := now
	reference.Cluster = max(grant.Time, min(estimate, grant.Time+roundTrip))
	reference.IsAhead = grant.Survey.IsAhead
	e.logClockOffset(reference)
	e.reference, e.hasJumped, e.survey = reference, false, grant.Survey
	return false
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
func (e *Estimate) logClockOffset(next clock.Instant) {
	wasWrong := e.reference.IsSynchronized() && (e.reference.Wall-e.reference.Cluster).Abs() > MaxClockOffset
	if offset := next.Wall - next.Cluster; offset.Abs() > MaxClockOffset && !wasWrong {
		e.logger.Warn("the wall clock differs from cluster time", "offset", offset.Round(time.Millisecond))
	}
}

// IsInDoubt reports whether the node has an estimate, but its wall clock has jumped since.
func (e *Estimate) IsInDoubt() bool { return e.hasJumped && e.reference.IsSynchronized() }

// AdoptPeerReport takes another member's answer to a poll (T5). Every estimate is a lower bound,
// because a suspend can only make it late. completesPoll is set if most members have now answered.
func (e *Estimate) AdoptPeerReport(answer Report, now clock.Instant, completesPoll bool) {
	reference := now
	reference.Cluster, reference.IsAhead = max(e.extrapolate(now), answer.Estimate), e.reference.IsAhead
	if e.reference = reference; completesPoll {
		e.peerPollCount++
	}
	if answer.IsSynchronized || e.peerPollCount >= requiredPollCount {
		e.hasJumped = false
		e.logger.Info("cluster time is set", "time", toTime(reference.Cluster), "source", "other members")
	}
}

// Status compares wall clocks with cluster time. An offset is positive if the wall
// clock is ahead. All fields but Wait are zero while the node is unsynchronized.
type Status struct {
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
	// Wait says why cluster time has not started after a full restart (T6).
	Wait Wait
}

// GetStatus returns the node's view of the clocks at now.
func (e *Estimate) GetStatus(now clock.Instant) (status Status) {
	if now = now.WithClusterTime(e.GetReference()); !now.IsSynchronized() {
		if now.Before(e.waitExpiresAt) {
			status.Wait = e.wait
		}
		return status
	}
	status = Status{
		ClusterTime: time.Unix(0, int64(now.Cluster)), Offset: now.Wall - now.Cluster, MedianOffset: e.survey.MedianOffset,
		HasAgreement: e.survey.HasAgreement, IsAhead: e.survey.IsAhead, WrongClockCount: e.survey.WrongCount,
		MemberOffsets: map[clustermap.Incarnation]time.Duration{},
	}
	for _, outlier := range e.survey.Outliers {
		status.MemberOffsets[outlier.Incarnation] = outlier.Offset
	}
	return status
}
