package membership

import (
	"cmp"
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
	// timeCommitInterval is how far cluster time advances between two commits (T6).
	timeCommitInterval = time.Second
	// timeFormatVersion is the first format that stores cluster time.
	timeFormatVersion = 3
	// maxJumpsPerRecovery is the number of jumps of its wall clock, without cluster time in between, at which a leader hands over (T4).
	maxJumpsPerRecovery = 4
)

// timeSource is the leader's cluster time.
type timeSource struct {
	// current is the latest ReadIndex round. It is unsynchronized until the leader
	// has recovered the time (T4, T6).
	current clock.Instant
	// pollStartedAt is the start of the latest recovery or step. Only the members up
	// to lastPolled can have had an estimate then.
	pollStartedAt time.Duration
	lastPolled    clustermap.Incarnation
	// polledVoters has the Raft voters at pollStartedAt, whose clocks count even if they are replaced (T6).
	polledVoters coordinatorList
	// jumpCount counts the jumps of the wall clock since the leader last had cluster time. Each restarts the poll.
	jumpCount int
	// pendingStep is an operator's step that waits for the members (T8), or 0.
	pendingStep time.Duration
	// requiredCommit is the last time that came from wall clocks. No grant has a time
	// until that is committed (T6).
	requiredCommit time.Duration
	// correction is the TimeCorrection of the next commit.
	correction time.Duration
	survey     clockSurvey
	surveyedAt time.Duration
	// expulsionEpoch is that of the latest removal that the leader has seen.
	expulsionEpoch uint64
	// contactEnds has the expelled nodes that would keep the old time after a step (T8).
	contactEnds []contactEnd
}

// contactEnd is when an expelled node lacks contact at the latest (M20).
type contactEnd struct {
	name string
	at   time.Duration
}

// timeSample is what a member's newest renewal said about time.
type timeSample struct {
	timeReport
	// sentAt is on the member's clocks, and zero before the first renewal.
	sentAt     clock.Instant
	receivedAt time.Duration
}

func (s *timeSample) exists() bool { return s.sentAt != clock.Instant{} }

func (s *timeSample) update(request *leaseRequest, now time.Duration) {
	if !s.exists() || request.SentAt.Monotonic > s.sentAt.Monotonic {
		*s = timeSample{request.Time, request.SentAt, now}
	}
}

// getMaxDelay bounds the message's delay, because it follows a grant of the same leader.
func (s *timeSample) getMaxDelay() time.Duration { return s.receivedAt - s.NewestGrant.SentAt }

// getMaxSampleDelay is the delay from which a sample is too inaccurate. A long lease does not raise it.
func (d *leader) getMaxSampleDelay() time.Duration {
	return min(d.getLeaseDuration(), maxLeaseScale*d.layer.config.LeaseDuration)
}

// isPollAnswer reports whether sample follows a grant of the current poll.
func (d *leader) isPollAnswer(sample *timeSample) bool {
	grant := sample.NewestGrant
	return grant.Term == d.leases.term && grant.SentAt > d.time.pollStartedAt
}

// startTimePoll begins to wait for renewals that were sent from now on.
func (d *leader) startTimePoll() {
	d.time.pollStartedAt, d.time.lastPolled = d.layer.now.Monotonic, d.getMap().LastIncarnation
	d.time.polledVoters = d.coordinator.state.Coordinators.Current.listRaftVoters()
}

// listPollAnswers returns the samples that follow a grant of the current poll, and
// the number of members that have yet to answer.
func (d *leader) listPollAnswers() (answers []*timeSample, missingCount int) {
	for _, member := range d.getMap().Members {
		sample := &d.leases.members[member.Incarnation].time
		switch {
		case member.Incarnation > d.time.lastPolled:
		case d.isPollAnswer(sample):
			answers = append(answers, sample)
		default:
			missingCount++
		}
	}
	return answers, missingCount
}

// advanceTime brings cluster time up to now, before the grants of a round.
func (d *leader) advanceTime() {
	t := &d.time
	hasJumped := t.current != clock.Instant{} && d.layer.now.HasJumpedSince(t.current)
	t.current = d.layer.now.WithClusterTime(t.current)
	if d.recordContactEnds(); len(t.contactEnds) > 0 {
		t.pendingStep = 0 // The operator's command repeats its request.
	}
	switch {
	case hasJumped:
		t.pendingStep = 0
		t.jumpCount++
		d.startTimePoll()
	case !t.current.IsSynchronized():
		t.correction = d.coordinator.state.TimeCorrection
		d.recoverTime()
	case t.pendingStep != 0:
		d.finishTimeStep()
	default:
		d.slewTime()
	}
}

// hasSteadierClock reports whether another coordinator has cluster time, while jumps keep this leader from recovering it (T4).
func (d *leader) hasSteadierClock(entry clustermap.Coordinator) bool {
	member := d.getMap().FindMemberByName(entry.Name)
	return d.time.jumpCount >= maxJumpsPerRecovery && entry.Name != d.layer.config.Name &&
		member != nil && d.leases.members[member.Incarnation].time.IsSynchronized
}

// recoverTime continues from the members' estimates (T4), or else from the
// coordinators' wall clocks (T6).
func (d *leader) recoverTime() {
	answers, missingCount := d.listPollAnswers()
	var synchronized []time.Duration
	var highest time.Duration
	now := d.layer.now
	local := cmp.Or(d.layer.member.time.extrapolate(now), now.Wall)
	for _, sample := range answers {
		if sample.Estimate == 0 {
			continue
		}
		maxDelay := sample.getMaxDelay()
		estimate := correctDelay(sample.Estimate+now.Monotonic-sample.receivedAt, min(maxDelay, d.getMaxSampleDelay()), local)
		highest = max(highest, estimate)
		if sample.IsSynchronized && maxDelay < d.getMaxSampleDelay() {
			synchronized = append(synchronized, estimate)
		}
	}
	switch {
	case len(synchronized) > 0 && len(answers) > missingCount:
		d.continueTime(findLowerMedian(synchronized), "synchronized members")
	case missingCount > 0:
	case highest != 0:
		d.continueTime(highest, "unsynchronized members")
	default:
		d.startTimeFromWallClocks()
	}
}

// continueTime sets cluster time from the members' estimate, unless the committed time
// shows that it has missed a suspend (T4).
func (d *leader) continueTime(estimate time.Duration, source string) {
	committed := d.coordinator.state.CommittedTime
	switch earliest := d.getEarliestTime(); {
	case estimate >= earliest-d.getMaxSampleDelay():
		d.setTime(max(estimate, committed), source)
	case earliest >= committed+maxUncommittedTime:
		d.setTime(earliest, "committed time")
	}
}

// getEarliestTime returns a lower bound of cluster time, because every commit precedes the poll.
func (d *leader) getEarliestTime() time.Duration {
	return d.coordinator.state.CommittedTime + d.layer.now.Monotonic - d.time.pollStartedAt
}

// stepTime sets cluster time from wall clocks, which may be at or before the Unix epoch, while 0 means no time.
func (d *leader) stepTime(clusterTime time.Duration, source string) {
	d.setTime(max(clusterTime, time.Millisecond), source)
	if d.getMap().GetFormatVersion() >= timeFormatVersion {
		d.time.requiredCommit = d.time.current.Cluster
	}
}

func (d *leader) setTime(clusterTime time.Duration, source string) {
	d.time.current.Cluster, d.time.jumpCount = clusterTime, 0
	d.layer.logger.Info("cluster time is set", "time", time.Unix(0, int64(clusterTime)).UTC(), "source", source)
	d.surveyClocks()
}

// slewTime moves cluster time toward the wall clocks, once per renewal interval (T1).
func (d *leader) slewTime() {
	t, leaseDuration := &d.time, d.getLeaseDuration()
	elapsed := min(t.current.Monotonic-t.surveyedAt, leaseDuration)
	if elapsed < leaseDuration/renewalsPerLease && t.survey.HasAgreement {
		return
	}
	d.surveyClocks()
	if t.survey.HasAgreement {
		correction := time.Duration(float64(t.survey.MedianOffset) * float64(elapsed) / float64(slewTimeConstantLeases*leaseDuration))
		limit := elapsed / maxSlewDivisor
		// A rate of 20/21 lengthens a duration by 5%, and one of 19/20 would lengthen it by more.
		backwardLimit := limit - limit/(maxSlewDivisor+1)
		slew := min(max(correction, -backwardLimit), limit)
		t.current.Cluster += slew
		d.recordCorrection(slew)
	}
}

// recordCorrection counts a change of cluster time that the boot clock of an absent coordinator misses (T6).
func (d *leader) recordCorrection(change time.Duration) {
	if d.getMap().GetFormatVersion() >= storedTimeFormatVersion {
		d.time.correction += change
	}
}

// recordContactEnds notes until when the nodes that have just been expelled may answer with their estimates.
func (d *leader) recordContactEnds() {
	t, config, now := &d.time, &d.layer.config, d.layer.now.Monotonic
	seenEpoch := t.expulsionEpoch
	for _, removal := range slices.Backward(d.layer.expulsions.entries) {
		if removal.Epoch <= seenEpoch {
			break
		}
		if t.expulsionEpoch = max(t.expulsionEpoch, removal.Epoch); removal.Reason != clustermap.ReasonExited {
			t.contactEnds = append(t.contactEnds, contactEnd{removal.Name, now + time.Duration(float64(config.ContactTimeout)*(1+config.MaxClockDrift))})
		}
	}
	t.contactEnds = slices.DeleteFunc(t.contactEnds, func(end contactEnd) bool { return end.at <= now || d.getMap().FindMemberByName(end.name) != nil })
}

// handleTimeStepRequest begins a step, which first ends every estimate (T8).
func (d *leader) handleTimeStepRequest(request *timeStepRequest) {
	t := &d.time
	if t.current.IsSynchronized() && t.pendingStep == 0 && len(t.contactEnds) == 0 && t.isStepApproved(t.survey.MedianOffset, request.Offset) {
		t.pendingStep = t.survey.MedianOffset
		d.startTimePoll()
	}
}

// finishTimeStep sets cluster time from the wall clocks in the members' answers (T8).
// Adding pendingStep would overshoot: it is relative to their former estimates,
// which lacked the latest slew.
func (d *leader) finishTimeStep() {
	if _, missingCount := d.listPollAnswers(); missingCount != 0 {
		return
	}
	t := &d.time
	d.surveyClocks()
	median := correctDelay(t.current.Cluster+t.survey.MedianOffset, t.current.Monotonic-t.pollStartedAt, t.current.Wall)
	if t.isStepApproved(median-t.current.Cluster, t.pendingStep) {
		d.recordCorrection(median - t.current.Cluster)
		d.stepTime(median, "operator")
	}
	t.pendingStep = 0
}

// isStepApproved reports whether the clocks agree and step is close to requestedStep.
func (t *timeSource) isStepApproved(step, requestedStep time.Duration) bool {
	return t.survey.HasAgreement && (step-requestedStep).Abs() <= MaxClockOffset
}

// isStepCommitted reports whether a full restart would keep the latest step, in either direction.
func (d *leader) isStepCommitted() bool {
	committed := d.coordinator.state.CommittedTime
	return committed >= d.time.requiredCommit && committed <= d.time.current.Cluster
}

// proposeTime keeps the committed time shortly behind cluster time (T6).
func (d *leader) proposeTime() {
	current := d.time.current
	isDue := current.Cluster-d.coordinator.state.CommittedTime >= timeCommitInterval || !d.isStepCommitted()
	if isDue && current.IsSynchronized() && d.getMap().GetFormatVersion() >= timeFormatVersion {
		lead, hasMajority := d.measureCoordinatorLead()
		if d.time.survey.MedianOffset <= MaxClockOffset {
			// The members' clocks will refute the coordinators', whose lead would outlast a correction.
			lead = min(lead, max(0, d.time.survey.MedianOffset))
		}
		if !hasMajority || !d.time.survey.HasAgreement { // Too few clocks cannot show that the lead has ended.
			lead = max(lead, d.coordinator.state.ClockLead)
		}
		d.propose(&command{Kind: timeCommand, Time: current.Cluster, ClockLead: lead, TimeCorrection: d.time.correction})
	}
}

// measureCoordinatorLead returns how far the median of the Raft voters' wall clocks, from which a
// restart begins, is ahead. hasMajority reports whether most of them have a sample.
func (d *leader) measureCoordinatorLead() (lead time.Duration, hasMajority bool) {
	raftVoters := d.coordinator.state.Coordinators.Current.listRaftVoters()
	var offsets []time.Duration
	for _, voter := range raftVoters {
		if member := d.getMap().FindMemberByName(voter.Name); member != nil {
			if sample := &d.leases.members[member.Incarnation].time; sample.exists() {
				offsets = append(offsets, d.time.measureOffset(sample))
			}
		}
	}
	if len(offsets) == 0 {
		return 0, false
	}
	return max(0, findLowerMedian(offsets)), 2*len(offsets) > len(raftVoters)
}

// buildTimeGrant returns the time of the round that has just finished.
func (d *leader) buildTimeGrant(receivedAt time.Duration) timeGrant {
	t := &d.time
	grant := timeGrant{ID: grantID{d.leases.term, t.current.Monotonic}, IsStepping: t.pendingStep != 0}
	if !grant.IsStepping && d.isStepCommitted() {
		grant.Time, grant.QueueDelay, grant.Survey = t.current.Cluster, t.current.Monotonic-receivedAt, t.survey
		grant.Correction = d.coordinator.state.TimeCorrection
	}
	return grant
}

// findLowerMedian sorts values, which must not be empty.
func findLowerMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
