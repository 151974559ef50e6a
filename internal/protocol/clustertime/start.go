package clustertime

import (
	"slices"
	"time"
)

// This file is the rule by which cluster time starts when no member has an estimate (T6).

// MaxUnsynchronizedOffset is the largest difference between two clocks that agree without a time daemon.
// Such clocks drift by seconds, and a reboot rounds them to a second.
const MaxUnsynchronizedOffset = 10 * time.Second

// clockReading is a Raft voter's present wall clock.
type clockReading struct {
	time           time.Duration
	isSynchronized bool
	boot           Boot
	// former describes the clock at the last commit.
	former ClockState
}

func (r clockReading) hasSameBoot() bool { return r.boot.ID != 0 && r.boot.ID == r.former.Boot.ID }

// getBootTime returns cluster time by the boot clock. It requires hasSameBoot.
func (r clockReading) getBootTime() time.Duration {
	return r.time - (r.boot.WallTime - r.former.Boot.WallTime) - r.former.Offset
}

// measureJump returns the sum of the steps since the last commit, or 0 if a reboot hides them or a time daemon confirms them.
func (r clockReading) measureJump() time.Duration {
	if r.isSynchronized || !r.hasSameBoot() {
		return 0
	}
	return r.boot.WallTime - r.former.Boot.WallTime
}

// undoJump returns what the clock would read without that jump.
func (r clockReading) undoJump() clockReading {
	r.time, r.boot = r.time-r.measureJump(), Boot{}
	return r
}

// startEvidence is all that the start of cluster time depends on.
type startEvidence struct {
	voterCount int
	// readings has at most one element for each Raft voter.
	readings []clockReading
	// hasPollEnded is set once every Raft voter has a reading, or the others have had time to send one.
	hasPollEnded bool
	// earliest is the lowest time that can be the present one. It is 0 before the first start.
	earliest time.Duration
	// hasTimeDaemons is set if most clocks were synchronized at the last commit.
	hasTimeDaemons bool
	// isOneHost is set if all Raft voters share a host, and so a clock.
	isOneHost bool
}

// chooseStart returns the time at which to start. If the cluster must wait instead, it returns
// the reason, and the time that an operator may accept.
func chooseStart(e startEvidence) (startTime time.Duration, reason WaitReason) {
	all := e.listTimes(func(clockReading) bool { return true })
	if !e.isMajority(len(all)) {
		return 0, AwaitsReadings
	}
	if median, agree := e.findAgreement(e.listTimes(e.isTrusted), MaxClockOffset); agree {
		return max(median, e.earliest), NoWait
	}
	median, agree := e.findAgreement(all, MaxClockOffset)
	if e.earliest == 0 && (agree || e.hasPollEnded) {
		return median, NoWait // No deadline exists yet.
	}
	if !e.hasPollEnded {
		return 0, AwaitsReadings
	}
	credible := e.listTimes(e.isCredible)
	credibleMedian, agree := e.findAgreement(credible, MaxUnsynchronizedOffset)
	switch {
	case !e.hasTimeDaemons && agree && !e.isRefuted(credibleMedian):
		return max(credibleMedian, e.earliest), NoWait
	case !e.hasTimeDaemons && e.isOneHost:
		// As on a laptop, no other clock and no daemon will ever decide. This start passes no deadline early.
		return max(e.continueByBootClock(), e.earliest), NoWait
	case e.hasTimeDaemons && !e.isMajority(len(e.listTimes(func(r clockReading) bool { return r.isSynchronized }))):
		reason = AwaitsSynchronization
	case !e.isMajority(len(credible)):
		reason = AwaitsCorrection
	default:
		reason = AwaitsAgreement
	}
	return max(median, e.earliest), reason
}

// isCredible reports whether nothing that the cluster has stored contradicts r.
func (e *startEvidence) isCredible(r clockReading) bool {
	wasWrong := r.former.Offset.Abs() > MaxUnsynchronizedOffset
	isCorrected := r.isSynchronized && !r.former.IsSynchronized
	return (!wasWrong || isCorrected) && r.time >= e.earliest-MaxUnsynchronizedOffset && r.measureJump().Abs() <= MaxClockOffset
}

func (e *startEvidence) isTrusted(r clockReading) bool { return r.isSynchronized && e.isCredible(r) }

// isRefuted reports whether one clock outweighs an unsynchronized majority at median: a
// synchronized one, or one by which median would pass deadlines early.
func (e *startEvidence) isRefuted(median time.Duration) bool {
	return slices.ContainsFunc(e.readings, func(r clockReading) bool {
		r = r.undoJump()
		return e.isCredible(r) && (r.time-median).Abs() > MaxUnsynchronizedOffset && (r.isSynchronized || r.time < median)
	})
}

// continueByBootClock returns the committed time plus the outage that one host's boot clock has measured, or 0 after a reboot.
func (e *startEvidence) continueByBootClock() time.Duration {
	var times []time.Duration
	for _, r := range e.readings {
		if r.hasSameBoot() {
			times = append(times, r.getBootTime())
		}
	}
	if !e.isMajority(len(times)) {
		return 0
	}
	return slices.Min(times) // The offset of a voter that missed an operator's step is obsolete.
}

func (e *startEvidence) isMajority(count int) bool { return 2*count > e.voterCount }

func (e *startEvidence) listTimes(matches func(clockReading) bool) (times []time.Duration) {
	for _, reading := range e.readings {
		if matches(reading) {
			times = append(times, reading.time)
		}
	}
	return times
}

// findAgreement returns the lower median of times, and whether a majority of the Raft voters is within tolerance of it.
func (e *startEvidence) findAgreement(times []time.Duration, tolerance time.Duration) (median time.Duration, agree bool) {
	if len(times) == 0 {
		return 0, false
	}
	median = findLowerMedian(times)
	return median, e.isMajority(countAgreeing(times, median, tolerance))
}
