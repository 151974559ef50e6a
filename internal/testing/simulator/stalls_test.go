package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// beginRandomStalls pauses p for 10 to 200 ms at a time, and for about share of all time, as a hypervisor does.
func (p *process) beginRandomStalls(share float64) (end func()) {
	const minStall, maxStall = 10 * time.Millisecond, 200 * time.Millisecond
	c, isActive := p.cluster, true
	meanGap := time.Duration(float64(minStall+maxStall) / 2 * (1 - share) / share)
	var scheduleStall func()
	scheduleStall = func() {
		c.schedule(c.drawDuration(meanGap/4, meanGap*7/4), func() {
			if isActive {
				resume := p.beginStall(&p.paused)
				c.schedule(c.drawDuration(minStall, maxStall), func() { resume(); scheduleStall() })
			}
		})
	}
	scheduleStall()
	return func() { isActive = false }
}

// beginRandomQueues delays the data frames of p by up to 100 ms, for up to 1.5 s about every 10 s, as its garbage collections do.
func (p *process) beginRandomQueues() {
	c := p.cluster
	c.schedule(c.drawDuration(5*time.Second, 15*time.Second), func() {
		end := p.beginSlowLink(c.drawDuration(10*time.Millisecond, 100*time.Millisecond))
		c.schedule(c.drawDuration(100*time.Millisecond, 1500*time.Millisecond), func() { end(); p.beginRandomQueues() })
	})
}

// runOnNoisyMachines runs steps on 12 nodes that all have rare stalls and queues, and links with a heavy tail.
func runOnNoisyMachines(t *testing.T, steps func(s *script)) {
	runOnOrderedNetwork(t, newOrderedSettings(12, time.Millisecond), func(s *script) {
		s.network.quality = linkQuality{delayRate: 0.03, maxDelay: 50 * time.Millisecond}
		s.startTraffic()
		for _, n := range s.nodes {
			n.process.beginRandomStalls(0.02)
			n.process.beginRandomQueues()
		}
		s.runFor(25 * time.Second)
		steps(s)
	})
}

func (s *script) countAllDemotions() uint64 {
	return s.counters["demotions"] + s.counters["saturations"] + s.counters["late members"]
}

func (s *script) findVoterBesideLeader() *node {
	others := s.listOthers()
	return others[slices.IndexFunc(others, s.hasReplicas)]
}

func (s *script) awaitRemovalFromSets(n *node) {
	startedAt := s.now
	s.await("its removal from the sets", func() bool { return !s.hasReplicas(n) })
	require.Less(s.t, s.now-startedAt, 15*time.Second, "simulated time")
}

// D10: only the first signals of a cluster that was quiet can demote.
func TestNoiseOnAllMachinesDemotesNobody(t *testing.T) {
	runOnNoisyMachines(t, func(s *script) {
		firstCount := s.countAllDemotions()
		s.runFor(time.Minute)
		require.Equal(t, firstCount, s.countAllDemotions())
	})
}

// D12.
func TestStallingMemberLeavesItsSetsAndKeepsItsHomes(t *testing.T) {
	runOnNoisyMachines(t, func(s *script) {
		stalling := s.findVoterBesideLeader()
		end := stalling.process.beginRandomStalls(0.4)
		s.awaitRemovalFromSets(stalling)
		for range 30 {
			require.Equal(t, clustermap.Late, s.getDemotion(stalling))
			s.runFor(time.Second)
		}
		require.True(t, s.hasHomes(stalling) && !s.hasReplicas(stalling))

		end()
		s.runFor(20 * time.Second)
		s.await("its return to the sets", func() bool { return s.hasReplicas(stalling) })
	})
}

// D6: the queues of a peak hide its stalls, just when its sets can least afford them.
func TestStallingMemberStaysOutOfItsSetsInOverload(t *testing.T) {
	runOnOrderedNetwork(t, newOrderedSettings(12, time.Millisecond), func(s *script) {
		stalling := s.findVoterBesideLeader()
		s.startTraffic()
		stalling.process.beginRandomStalls(0.4)
		s.awaitRemovalFromSets(stalling)
		s.runFor(4 * time.Second)
		for _, n := range s.nodes {
			n.process.beginSlowLink(30 * time.Millisecond)
		}
		for range 30 {
			require.False(t, s.hasReplicas(stalling))
			s.runFor(time.Second)
		}
	})
}
