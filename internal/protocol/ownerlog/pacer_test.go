package ownerlog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	pacerInterval = 5 * time.Millisecond
	pacerStep     = 100 * time.Microsecond
	pacerDuration = 10 * time.Second
	commitLatency = time.Millisecond
)

// simulatePacer returns the mean time between batches. countArrivals gets the number of
// writes that committed in that step.
func simulatePacer(p *pacer, startAt time.Duration, countArrivals func(now time.Duration, committedCount int) int) time.Duration {
	committedCounts := map[time.Duration]int{}
	openCount, batchCount := 0, 0
	for now := startAt; now < startAt+pacerDuration; now += pacerStep {
		committedCount := committedCounts[now]
		delete(committedCounts, now)
		isAnotherInFlight := len(committedCounts) > 0
		for range countArrivals(now, committedCount) {
			p.recordEntry(now, openCount == 0, isAnotherInFlight)
			openCount++
		}
		if openCount > 0 && now >= p.getSendTime(isAnotherInFlight) {
			p.recordSend(now)
			committedCounts[now+commitLatency], openCount = openCount, 0
			batchCount++
		}
	}
	return pacerDuration / time.Duration(batchCount)
}

func countIndependentArrivals(now time.Duration, _ int) int {
	if now%(7*pacerStep) == 0 {
		return 1
	}
	return 0
}

func TestPacerSpacesBatchesOfIndependentWriters(t *testing.T) {
	spacing := simulatePacer(&pacer{interval: pacerInterval}, 0, countIndependentArrivals)
	require.InEpsilon(t, pacerInterval, spacing, 0.15)
}

func TestPacerSpacesBatchesFurtherWhileCommitsAreSlow(t *testing.T) {
	p := &pacer{interval: pacerInterval}
	for latency, expectedSpacing := range map[time.Duration]time.Duration{
		commitLatency:         pacerInterval,
		40 * time.Millisecond: 30 * time.Millisecond,
		time.Minute:           75 * time.Millisecond,
	} {
		for range 100 {
			p.recordCommit(p.sampledAt, p.sampledAt+latency)
		}
		require.InEpsilon(t, expectedSpacing, p.getSendTime(true), 0.01, "latency %v", latency)
	}
}

func TestBatchesOfOnePauseCountOnce(t *testing.T) {
	const pauseTime = 250 * time.Millisecond
	p := &pacer{interval: pacerInterval}
	for sentAt := time.Duration(0); sentAt < pauseTime; sentAt += pacerInterval {
		p.recordCommit(sentAt, pauseTime)
	}
	require.Equal(t, maxCountedLatency/latencySmoothing, p.meanLatency)
}

func TestPacerDoesNotDelayCallersThatAwaitTheirWrites(t *testing.T) {
	for name, followsIndependentWriters := range map[string]bool{"idle": false, "paced": true} {
		t.Run(name, func(t *testing.T) {
			const callerCount = 4
			p := &pacer{interval: pacerInterval}
			if followsIndependentWriters {
				simulatePacer(p, 0, countIndependentArrivals)
				require.Positive(t, p.credit)
			}
			spacing := simulatePacer(p, pacerDuration, func(now time.Duration, committedCount int) int {
				if now == pacerDuration {
					return callerCount
				}
				return committedCount
			})
			require.InEpsilon(t, commitLatency, spacing, 0.01)
		})
	}
}

// simulatePartners runs three pacers whose batches reach each other after delay. It returns the times of each one's batches.
func simulatePartners(delay time.Duration) (sendTimes [3][]time.Duration) {
	var pacers [3]pacer
	var isOpen [3]bool
	for index := range pacers {
		pacers[index] = pacer{interval: pacerInterval, credit: maxPacingCredit, lastSentAt: -time.Duration(index) * pacerInterval / 3}
	}
	for now := time.Duration(0); now < time.Second; now += pacerStep {
		for index := range pacers {
			p := &pacers[index]
			p.recordEntry(now, !isOpen[index], false)
			for partner, times := range sendTimes {
				if partner != index && slices.Contains(times, now-delay) {
					p.recordPartnerBatch(now)
				}
			}
			if isOpen[index] = now < p.getSendTime(false); !isOpen[index] {
				p.recordSend(now)
				sendTimes[index] = append(sendTimes[index], now)
			}
		}
	}
	return sendTimes
}

func TestBatchesOfPartnersLeaveTogether(t *testing.T) {
	const delay, round = 3 * pacerStep, 100
	sendTimes := simulatePartners(delay)
	for _, times := range sendTimes[1:] {
		index, _ := slices.BinarySearch(times, sendTimes[0][round]-delay)
		require.InDelta(t, sendTimes[0][round], times[index], float64(delay))
	}
}

func TestPartnersRaiseRateOfBatchesByAtMostOneSeventh(t *testing.T) {
	for delay := pacerStep; delay <= 2*pacerInterval; delay += pacerStep {
		for _, times := range simulatePartners(delay) {
			require.LessOrEqual(t, len(times), int(time.Second/pacerInterval)*8/7+1, "delay %v", delay)
		}
	}
}
