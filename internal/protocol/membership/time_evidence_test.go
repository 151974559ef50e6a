package membership

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// hostEvent is what happens to a coordinator's host during an outage of all nodes.
type hostEvent string

const (
	hostRuns     hostEvent = "runs"
	hostReboots  hostEvent = "reboots"
	hostIsPaused hostEvent = "is paused"
	hostIsAbsent hostEvent = "is absent"
)

// outageCase describes an outage of coordinators on separate hosts, with one element for each.
type outageCase struct {
	outage     time.Duration
	events     []hostEvent
	wallErrors []time.Duration
	// formerLead is the error of all wall clocks just before the outage.
	formerLead time.Duration
	// missedStep is an operator's step to the right time, since before which the last coordinator is down.
	missedStep time.Duration
}

func pickRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func generateOutageCase(random *rand.Rand) outageCase {
	test := outageCase{
		outage:     pickRandom(random, 30*time.Second, 24*time.Hour),
		formerLead: pickRandom(random, 0, 0, 0, time.Minute),
		missedStep: pickRandom(random, 0, 0, -2*time.Hour, 2*time.Hour),
	}
	wrongErrors := []time.Duration{-48 * time.Hour, -2 * time.Hour, -20 * time.Second, 20 * time.Second, 2 * time.Hour}
	commonError, count := pickRandom(random, wrongErrors...), pickRandom(random, 3, 5)
	wrongCount := random.IntN(count + 1)
	for _, rank := range random.Perm(count) {
		test.events = append(test.events, pickRandom(random, hostRuns, hostRuns, hostRuns, hostRuns, hostReboots, hostIsPaused))
		var wallError time.Duration
		if rank < wrongCount {
			wallError = pickRandom(random, commonError, commonError, pickRandom(random, wrongErrors...))
		}
		test.wallErrors = append(test.wallErrors, wallError)
	}
	if count == 5 && random.IntN(2) == 0 {
		test.events[random.IntN(count)] = hostIsAbsent
	}
	return test
}

// stepTimeWithoutLastNode corrects the wall clocks and cluster time by step, after a crash of the last node.
func (c *cluster) stepTimeWithoutLastNode(step time.Duration) {
	c.nodes[len(c.nodes)-1].crash()
	setWallErrors(c.nodes, 0)
	c.run(2 * DefaultConfig().ContactTimeout)
	c.findLeader().layer.RequestTimeStep(c.findLeader().layer.GetTimeStatus().MedianOffset)
	c.run(3 * time.Second)
	require.InDelta(c.t, 0, c.findLeader().getTimeError(), float64(timeTolerance), "after a step of %v", step)
}

// measureStartError returns the error of the first cluster time after the outage, and which nodes were Raft voters.
func (test outageCase) measureStartError(t *testing.T) (startError time.Duration, voterIndexes []int) {
	c, hosts := startCoordinatorsOnHosts(t, len(test.events), len(test.events), -test.missedStep)
	if test.missedStep != 0 {
		c.stepTimeWithoutLastNode(test.missedStep)
	}
	if test.formerLead != 0 {
		setWallErrors(c.nodes, test.formerLead)
		c.run(3 * time.Second)
	}
	raftVoters := c.findLeader().layer.coordinator.state.Coordinators.Current.listRaftVoters()
	usedTime := c.crashAllForOutage(test.outage)
	for index, node := range c.nodes {
		if raftVoters.findByName(node.name) != nil {
			voterIndexes = append(voterIndexes, index)
		}
		node.wallError = test.wallErrors[index]
		switch test.events[index] {
		case hostIsAbsent:
			continue
		case hostReboots:
			c.rebootHost(hosts[index])
		case hostIsPaused:
			hosts[index].bootedAt += test.outage
		case hostRuns:
		}
		node.start()
	}
	first := c.waitForFirstTime()
	require.Greater(t, first.readClusterTime().Cluster, usedTime)
	return first.getTimeError(), voterIndexes
}

// T6: each clause is a promise of the rule, under the evidence that it needs.
func TestStartFollowsEvidenceOfClocks(t *testing.T) {
	seedCount := uint64(400)
	if testing.Short() {
		seedCount = 100
	}
	for seed := range seedCount {
		test := generateOutageCase(rand.New(rand.NewPCG(seed, 0)))
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			startError, voterIndexes := test.measureStartError(t)

			var wallErrors []time.Duration
			// bootCount counts the boot clocks that have certainly an estimate, and rightBootCount the right ones.
			var bootCount, rightBootCount, pausedCount int
			for _, index := range voterIndexes {
				event := test.events[index]
				if event != hostIsAbsent {
					wallErrors = append(wallErrors, test.wallErrors[index])
				}
				if event == hostIsPaused {
					pausedCount++
				}
				hasMissedStepForward := test.missedStep > 0 && index == len(test.events)-1
				if (event == hostRuns || event == hostIsPaused) && !hasMissedStepForward {
					bootCount++
					if event == hostRuns {
						rightBootCount++
					}
				}
			}
			isMajority := func(count int) bool { return 2*count > len(voterIndexes) }
			lowest, highest := slices.Min(test.wallErrors), slices.Max(wallErrors)

			if isMajority(bootCount) || slices.Contains(wallErrors, 0) {
				require.Less(t, startError, MaxClockOffset, "deadlines pass early: %+v", test)
			}
			hasOnlyLateBootClocks := rightBootCount == 0 && pausedCount > 0
			if isMajority(rightBootCount) && highest >= 0 || lowest >= 0 && test.formerLead == 0 && !hasOnlyLateBootClocks {
				require.Greater(t, startError, -MaxClockOffset, "deadlines pass late: %+v", test)
			}
			if isMajority(rightBootCount) {
				require.Greater(t, startError, min(highest, 0)-MaxClockOffset, "the start precedes every wall clock: %+v", test)
			}
		})
	}
}

// T6: one coordinator is down while cluster time slews back by 5 s.
func TestMissedSlewDoesNotRaiseLimitOfBootClocks(t *testing.T) {
	c, _ := startClusterOnHosts(t, 3)
	c.listFollowers()[0].crash()
	setWallErrors(c.nodes, -time.Hour)
	c.run(100 * time.Second)
	expectedError := c.findLeader().getTimeError()
	require.Less(t, expectedError, -4*time.Second)
	c.crashAllForOutage(time.Minute)
	setWallErrors(c.nodes, 2*time.Hour)
	c.requireTimeErrorAfterStart(expectedError)
}

// T6: the boot clock of the last coordinator continues the time from before a step.
func TestMissedStepDoesNotRaiseLimitOfBootClocks(t *testing.T) {
	const jump = 2 * time.Hour
	test := outageCase{events: []hostEvent{hostRuns, hostRuns, hostRuns}, wallErrors: []time.Duration{jump, jump, jump}, missedStep: -jump}
	startError, _ := test.measureStartError(t)
	require.InDelta(t, 0, startError, float64(MaxClockOffset))
}
