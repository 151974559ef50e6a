package simulator

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/core"
)

// This file has the faults under which every node works, so that none may be expelled (M8, M15, M16).

// newOrderedSettings returns production settings for runOnOrderedNetwork.
func newOrderedSettings(nodeCount int, latency time.Duration) settings {
	chosen := newProductionSettings(nodeCount)
	chosen.zoneCount, chosen.partitionCount, chosen.maxLatency, chosen.immediateNoticeRate, chosen.skipsRules = fullCopyCount, 16, latency, 1, true
	return chosen
}

// runOnOrderedNetwork runs steps on a cluster whose connections deliver in order, after nearly maxLatency.
func runOnOrderedNetwork(t *testing.T, chosen settings, steps func(s *script)) {
	t.Helper()
	if testing.Short() {
		t.Skip("is slow under the race detector")
	}
	runScript(t, chosen, func(s *script) {
		s.network.minLatency, s.network.lastArrivalTimes = chosen.maxLatency*3/4, map[connection]time.Duration{}
		s.startNodes()
		s.awaitHealth()
		s.runFor(2 * time.Second)
		steps(s)
	})
}

// startLookups makes nodes send requests to every home until the script ends, whether those succeed or not.
func (s *script) startLookups(nodes []*node) {
	for _, n := range nodes {
		if n.process != nil {
			(&experiment{workload: s.workload}).sendToEveryHome(n.process)
		}
	}
	s.schedule(250*time.Millisecond, func() { s.startLookups(nodes) })
}

func TestFailureOfAllDataLinksExpelsNobody(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6, 9} {
		for _, activeCount := range []int{1, 2, nodeCount} {
			for _, duration := range []time.Duration{4 * time.Second, 16 * time.Second} {
				t.Run(fmt.Sprintf("%d of %d active for %v", activeCount, nodeCount, duration), func(t *testing.T) {
					runOnOrderedNetwork(t, newOrderedSettings(nodeCount, time.Millisecond), func(s *script) {
						s.startLookups(s.nodes[:activeCount])
						s.runFor(time.Second)
						s.network.intercept = func(sent *packet) bool {
							return sent.toAddress != sent.fromAddress && sent.getKind() >= wire.FirstCoreKind
						}
						s.runFor(duration)
						require.Zero(t, s.invariants.expulsionCount, "during the fault")
						s.network.intercept = nil
						s.runFor(4 * time.Second)
						require.Zero(t, s.invariants.expulsionCount, "after the repair")
					})
				})
			}
		}
	}
}

// Each phase moves the cut within the interval of the renewals. The highest latency checks a margin above the manual's round trip of 30 ms.
func TestMemberWithoutLinksToCoordinatorsStays(t *testing.T) {
	const phaseCount = 18
	for nodeCount, largeClusterSize := range map[int]int{4: math.MaxInt, 7: math.MaxInt, 12: 5} {
		for _, latency := range []time.Duration{time.Millisecond, 15 * time.Millisecond, 18 * time.Millisecond} {
			for phase := range phaseCount {
				t.Run(fmt.Sprintf("%d nodes at %v in phase %d", nodeCount, latency, phase), func(t *testing.T) {
					chosen := newOrderedSettings(nodeCount, latency)
					chosen.config.Membership.LargeClusterSize = largeClusterSize
					runOnOrderedNetwork(t, chosen, func(s *script) {
						s.runFor(time.Duration(phase) * 13 * time.Millisecond)
						coordinators := s.shuffleNodes(func(n *node) bool { return !s.isCoordinator(n) })
						target := coordinators[:1]
						if nodeCount > 4 && phase%2 == 0 {
							target = s.shuffleNodes(s.isCoordinator)[:1]
						}
						if phase%3 != 0 {
							s.network.addCut(&cut{sources: target, targets: coordinators})
						}
						if phase%3 != 1 {
							s.network.addCut(&cut{sources: coordinators, targets: target})
						}
						s.runFor(3 * time.Second)
						require.Zero(t, s.invariants.expulsionCount)
					})
				})
			}
		}
	}
}

// The first requests start the remaining handshakes at once.
func TestHandshakesOfNewClusterExpelNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("is slow under the race detector")
	}
	for _, nodeCount := range []int{12, 60} {
		for _, handshakeTime := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d nodes with handshakes of %v", nodeCount, handshakeTime), func(t *testing.T) {
				chosen := newOrderedSettings(nodeCount, time.Millisecond)
				chosen.handshakeTime = handshakeTime
				runOnHealthyCluster(t, chosen, func(s *script) {
					s.startLookups(s.nodes)
					s.runFor(4 * time.Second)
					require.Zero(t, s.invariants.expulsionCount)
				})
			})
		}
	}
}

const watcherPollInterval = 60 * time.Millisecond

// pollStarvation is reportStarvation for a throttled process, whose watcher the kernel schedules separately.
func (p *process) pollStarvation() {
	if p.controlStall.depth > 0 {
		p.sendFromWatcher(p.watcher.plan.StarvationNotice)
		p.cluster.schedule(watcherPollInterval, p.pollStarvation)
	}
}

// Every process runs for a tenth of the time, and some wait up to a second for the goroutine that holds membership's mutex.
func TestSuddenCPUOverloadExpelsNobody(t *testing.T) {
	for index := range 8 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runOnOrderedNetwork(t, newOrderedSettings(6+index%4, time.Millisecond), func(s *script) {
				s.startLookups(s.nodes)
				s.runFor(time.Second + time.Duration(index)*7*time.Millisecond)
				for _, p := range s.listProcesses() {
					s.schedule(5*time.Second, p.beginThrottling(s.drawDuration(50*time.Millisecond, 150*time.Millisecond)))
				}
				for range 20 {
					p := drawOne(s.random, s.listProcesses()...)
					s.schedule(s.drawSkewedDuration(time.Second), p.beginStall(&p.controlStall))
					s.schedule(2*watcherPollInterval, p.pollStarvation)
					s.runFor(250 * time.Millisecond)
				}
				s.runFor(3 * time.Second)
				require.Zero(t, s.invariants.expulsionCount)
			})
		})
	}
}

// Old grants keep arriving from one queue, while the renewals wait in another (M14).
// A rare heartbeat can excuse the member by chance, so the queues begin at several offsets.
func TestLateMemberWhoseGrantsAreQueuedStays(t *testing.T) {
	for _, isOverload := range []bool{false, true} {
		for _, offset := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond} {
			t.Run(fmt.Sprint("overload ", isOverload, ", offset ", offset), func(t *testing.T) { checkQueuedGrants(t, isOverload, offset) })
		}
	}
}

func checkQueuedGrants(t *testing.T, isOverload bool, offset time.Duration) {
	runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
		late := s.shuffleNodes(s.isCoordinator)[0]
		s.startLookups(s.nodes)
		for _, n := range s.nodes {
			if isOverload || n == late {
				n.process.beginSlowLink(30 * time.Millisecond)
			}
		}
		s.runFor(3*time.Second + offset)
		require.True(t, late.process.core.Stats().Links.IsClusterOverloaded || s.getDemotion(late).Has(clustermap.Slow))

		var inboundDelay, outboundDelay time.Duration
		s.network.intercept = func(sent *packet) bool {
			isInbound, isOutbound := sent.toAddress == late.address, sent.fromAddress == late.address
			if sent.getKind() >= wire.FirstCoreKind || isInbound == isOutbound {
				return false
			}
			s.network.scheduleDelivery(sent, map[bool]time.Duration{true: inboundDelay, false: outboundDelay}[isInbound])
			return true
		}
		for ; inboundDelay < time.Second; inboundDelay += 20 * time.Millisecond {
			s.runFor(50 * time.Millisecond)
		}
		outboundDelay = time.Second
		s.runFor(3 * time.Second)
		require.Zero(t, s.invariants.expulsionCount)
	})
}

// Its renewals wait behind the same queue as its data, from before that has caused a demotion (M14).
func TestSlowMemberStaysUntilItsDemotion(t *testing.T) {
	runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
		late := s.shuffleNodes(s.isCoordinator)[0]
		for index := range time.Duration(5) {
			s.schedule(index*50*time.Millisecond, func() { s.startLookups(s.nodes) })
		}
		s.runFor(time.Second)
		late.process.beginSlowLink(100 * time.Millisecond)
		s.runFor(300 * time.Millisecond)
		s.network.intercept = func(sent *packet) bool {
			isQueued := sent.getKind() < wire.FirstCoreKind && sent.fromAddress == late.address
			if isQueued {
				s.network.scheduleDelivery(sent, 2500*time.Millisecond)
			}
			return isQueued
		}
		s.runFor(5 * time.Second)
		require.Zero(t, s.invariants.expulsionCount)
		require.True(t, s.getDemotion(late).Has(clustermap.Slow))
	})
}

// A coordinator still relays the renewals while the control lane searches for another relay (M2).
func TestCrashOfRelayToLeaderExpelsNobodyElse(t *testing.T) {
	for phase := range time.Duration(6) {
		t.Run(fmt.Sprint(int(phase)), func(t *testing.T) {
			runOnOrderedNetwork(t, newOrderedSettings(9, 15*time.Millisecond), func(s *script) {
				member, leader := s.shuffleNodes(s.isCoordinator)[0], s.findLeader()
				s.cutBothWays([]*node{member}, []*node{leader})
				s.runFor(2*time.Second + phase*13*time.Millisecond)
				relay := s.network.listeners[member.process.core.GetLinkMonitor().FindControlRelay(leader.address)]
				require.NotNil(t, relay)
				s.stopNode(relay, false)
				s.runFor(3 * time.Second)
				require.EqualValues(t, 1, s.invariants.expulsionCount)
			})
		})
	}
}

// The leader announces itself to the seeds, whether it hears them or not (M7).
func TestAnnouncementsDoNotHideBrokenLinksToCoordinators(t *testing.T) {
	runOnOrderedNetwork(t, newOrderedSettings(9, time.Millisecond), func(s *script) {
		member, leader := s.shuffleNodes(s.isCoordinator)[0], s.findLeader()
		var announcement []byte
		s.network.intercept = func(sent *packet) bool {
			if _, message, _ := core.DecodeFrame(sent.frame); sent.source == leader && getMessageName(message) == "messages.DiscoveryMessage" {
				announcement = sent.frame
			}
			return false
		}
		s.await("an announcement", func() bool { return announcement != nil })
		s.network.addCut(&cut{sources: []*node{member}, targets: s.shuffleNodes(func(n *node) bool { return !s.isCoordinator(n) })})
		for range 20 {
			s.network.deliver(s.newPacket(leader, leader.address, member.address, announcement))
			s.runFor(90 * time.Millisecond)
		}
		require.Zero(t, s.invariants.expulsionCount)
	})
}
