package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file starts cluster time when no member has an estimate (T6).

const (
	// startTimeoutLeases is how long a leader waits for coordinators whose wall clocks agree.
	startTimeoutLeases = 2
	// maxUncommittedTime is how far cluster time passes the committed time while the coordinators can commit.
	maxUncommittedTime = timeCommitInterval + timeCommitInterval/4
	// maxAbsentClockWait limits the wait for a coordinator whose wall clock could refute a step or break a tie.
	maxAbsentClockWait = 10 * time.Second
)

// listWallClocks returns the present readings of the Raft voters' and of all members' wall
// clocks. It omits those that a slow message or a pause may have made inaccurate.
// lacksReading is true if a present or a polled Raft voter has none.
func (d *leader) listWallClocks(raftVoters coordinatorList) (voterReadings, memberReadings []time.Duration, lacksReading bool) {
	now := d.layer.now
	hasReading := map[string]bool{d.layer.config.Name: true}
	voterReadings, memberReadings = []time.Duration{now.Wall}, []time.Duration{now.Wall}
	for _, member := range d.getMap().Members {
		sample := &d.leases.members[member.Incarnation].time
		if member.Name == d.layer.config.Name || !d.isAccuratePollAnswer(sample) {
			continue
		}
		reading := correctDelay(sample.sentAt.Wall+now.Monotonic-sample.receivedAt, sample.getMaxDelay(), now.Wall)
		memberReadings = append(memberReadings, reading)
		if raftVoters.findByName(member.Name) != nil || d.time.polledVoters.findByName(member.Name) != nil {
			voterReadings, hasReading[member.Name] = append(voterReadings, reading), true
		}
	}
	lacksReading = slices.ContainsFunc(slices.Concat(raftVoters, d.time.polledVoters), func(entry clustermap.Coordinator) bool { return !hasReading[entry.Name] })
	return voterReadings, memberReadings, lacksReading
}

func (d *leader) isAccuratePollAnswer(sample *timeSample) bool {
	return d.isPollAnswer(sample) && sample.getMaxDelay() < d.getMaxSampleDelay()
}

// mayAwaitAbsentClock reports whether the coordinators must stay as they are for now, because
// the next leader would not await the clock of one that this leader has removed.
func (d *leader) mayAwaitAbsentClock() bool {
	if d.time.current.IsSynchronized() || d.coordinator.state.CommittedTime == 0 || d.layer.now.Monotonic-d.time.pollStartedAt >= maxAbsentClockWait {
		return false
	}
	answers, _ := d.listPollAnswers()
	return !slices.ContainsFunc(answers, func(sample *timeSample) bool { return sample.Estimate != 0 })
}

// startTimeFromWallClocks sets cluster time, unless it must wait for clocks or for time to pass.
func (d *leader) startTimeFromWallClocks() {
	state := d.coordinator.state
	raftVoters := state.Coordinators.Current.listRaftVoters()
	readings, memberReadings, lacksReading := d.listWallClocks(raftVoters)
	startTime, elapsed := findLowerMedian(readings), d.layer.now.Monotonic-d.time.pollStartedAt
	// An absent clock may break a tie, which the lowest reading would otherwise win.
	hasTimedOut := elapsed >= startTimeoutLeases*d.getMaxSampleDelay() && (!lacksReading || elapsed >= maxAbsentClockWait)
	if 2*len(readings) <= len(raftVoters) || 2*countAgreeing(readings, startTime) <= len(raftVoters) && !hasTimedOut {
		return
	}
	// Without a committed time, no deadline exists yet.
	if state.CommittedTime != 0 {
		latestStored := d.findLatestStoredTime()
		earliest := d.getEarliestTime() + latestStored - state.CommittedTime
		// Clocks that were ahead before the outage may still be.
		candidates := append(slices.Clip(readings), findLowerMedian(memberReadings), startTime-state.ClockLead)
		// No reading counts as lower than the time that most boot clocks and one wall clock have reached.
		boot := d.collectBootEstimates(raftVoters, earliest)
		startTime = max(chooseStartTime(startTime, earliest, candidates), min(slices.Max(readings), boot.reachedByMost))
		// An absent coordinator's clocks could refute startTime, or confirm the highest boot clock.
		outage := max(startTime, min(slices.Max(readings), boot.highest)) - earliest
		awaitsClock := lacksReading && elapsed < min(outage/maxSlewDivisor, maxAbsentClockWait)
		// A single host may well have been paused, as on a laptop. This must not shorten the wait for
		// an absent coordinator, whose host may be the only one that was not.
		if boot.hasSeveralHosts && boot.highest < startTime-MaxClockOffset {
			startTime = max(boot.highest, earliest)
		}
		if awaitsClock || startTime < latestStored+maxUncommittedTime {
			return
		}
	}
	d.stepTime(startTime, "wall clocks and committed time")
}

// chooseStartTime returns the lowest of median and the readings that disagree with it, but at least
// earliest. It ignores a reading that is further behind earliest than median is ahead.
func chooseStartTime(median, earliest time.Duration, readings []time.Duration) time.Duration {
	startTime := median
	for _, reading := range readings {
		if reading < median-MaxClockOffset && earliest-reading <= median-earliest {
			startTime = min(startTime, reading)
		}
	}
	return max(startTime, earliest)
}
