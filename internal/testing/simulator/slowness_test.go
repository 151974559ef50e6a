package simulator

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// slowFaults are a tenth of a processor, a saturated link and a disk that takes 400 ms.
var slowFaults = map[string]func(*process) (end func()){
	"processor": func(p *process) func() { return p.beginThrottling(100 * time.Millisecond) },
	"link":      func(p *process) func() { return p.beginSlowLink(300 * time.Millisecond) },
	"disk":      func(p *process) func() { return p.beginSlowSyncs(400 * time.Millisecond) },
}

func runOnBalancedCluster(t *testing.T, nodeCount int, steps func(s *script)) {
	if testing.Short() {
		t.Skip("takes about a minute under the race detector")
	}
	chosen := newProductionSettings(nodeCount)
	chosen.partitionCount, chosen.skipsRules = 32, true
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.runTakeovers(s.nodes, 3*time.Second)
		steps(s)
	})
}

// runTakeovers moves records between nodes, one every 10 ms, and returns the
// longest that a takeover of this call has taken by its end.
func (s *script) runTakeovers(nodes []*node, duration time.Duration) (longest time.Duration) {
	const keyCount, interval = 200, 10 * time.Millisecond
	startTimes := map[*attempt]time.Duration{}
	for deadline := s.now + duration; s.now < deadline; s.runFor(interval) {
		if n := drawOne(s.random, nodes...); n.process.paused.depth == 0 {
			key := fmt.Sprint("moving", len(nodes), "-", int(s.now/interval)%keyCount)
			startTimes[s.startOperation(n, &operation{key: key, action: actionAcquire})] = s.now
		}
		for pending, startedAt := range startTimes {
			if longest = max(longest, s.now-startedAt); pending.isDone {
				delete(startTimes, pending)
			}
		}
	}
	return longest
}

func (s *script) hasHomes(n *node) bool {
	return slices.ContainsFunc(s.invariants.newest.Partitions, func(partition *clustermap.Partition) bool { return s.findNode(partition.Home) == n })
}

func TestSlowMemberLosesRolesAndKeepsHandles(t *testing.T) {
	for name, begin := range slowFaults {
		for _, isLeader := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/leader ", isLeader), func(t *testing.T) {
				runOnBalancedCluster(t, 6, func(s *script) {
					slow := s.nodes[5]
					if isLeader {
						slow = s.findLeader()
					}
					others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == slow })
					token := s.acquireAndIncrement(slow, "own")
					s.runTakeovers(others, 3*time.Second)

					end := begin(slow.process)
					s.runTakeovers(others, 3*time.Second)
					require.LessOrEqual(t, s.runTakeovers(others, 20*time.Second), 20*time.Millisecond, "simulated time")
					require.False(t, s.isCoordinator(slow))
					require.Equal(t, name == "disk", s.hasHomes(slow))
					require.False(t, s.hasReplicas(slow))
					require.LessOrEqual(t, s.runTakeovers(others, 20*time.Second), 20*time.Millisecond, "simulated time")
					require.False(t, s.hasReplicas(slow))
					s.execute(slow.process, &operation{key: "own", action: actionIncrement, token: token})

					end()
					s.runTakeovers(others, 10*time.Second)
					require.True(t, s.hasReplicas(slow))
					s.runTakeovers(others, 10*time.Second) // the probation of D8
					require.True(t, s.hasHomes(slow))
					require.Zero(t, s.invariants.expulsionCount)
					require.EqualValues(t, 1, s.counters["demotions"])
				})
			})
		}
	}
}

func TestSlowMemberStaysDemotedInIdleClusterUntilItIsRepaired(t *testing.T) {
	faults := maps.Clone(slowFaults)
	faults["1 Mbit/s"] = func(p *process) func() { return p.beginNarrowLink(125_000) }
	for name, begin := range faults {
		t.Run(name, func(t *testing.T) {
			runOnBalancedCluster(t, 6, func(s *script) {
				slow := s.nodes[5]
				end := begin(slow.process)
				s.runTakeovers(s.nodes[:5], 3*time.Second)
				for range 30 {
					require.NotZero(t, s.getDemotion(slow))
					s.runFor(time.Second)
				}
				end()
				s.runFor(8 * time.Second)
				require.Zero(t, s.getDemotion(slow))
			})
		})
	}
}

func TestWidespreadSlownessDemotesNobody(t *testing.T) {
	for name, begin := range slowFaults {
		t.Run(name, func(t *testing.T) {
			runOnBalancedCluster(t, 8, func(s *script) {
				for _, n := range s.nodes[4:] {
					begin(n.process)
					s.runFor(25 * time.Millisecond)
				}
				s.runTakeovers(s.nodes, 10*time.Second)
				require.Zero(t, s.counters["demotions"])
			})
		})
	}
}

func TestShortPauseDemotesNobody(t *testing.T) {
	runOnBalancedCluster(t, 5, func(s *script) {
		for _, n := range slices.Repeat(s.nodes, 4) {
			s.schedule(250*time.Millisecond, n.process.beginStall(&n.process.paused))
			s.runTakeovers(s.nodes, time.Second)
		}
		require.Zero(t, s.counters["demotions"]+s.counters["saturations"]+s.counters["late members"])
	})
}

func TestMemberWithFullDiskKeepsLeaseAndHandles(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runOnBalancedCluster(t, nodeCount, func(s *script) {
				full := s.findLeader()
				token := s.acquireAndIncrement(full, "own")
				setFull := func(isFull bool) {
					full.process.isDiskBroken, full.process.isStoreFull = isFull, isFull
					full.process.core.SetDiskFailed(isFull)
				}
				setFull(true)
				s.runTakeovers(s.nodes, 5*time.Second)
				require.False(t, s.hasReplicas(full) || s.findLeader() == full)
				require.Equal(t, nodeCount == fullCopyCount, s.isCoordinator(full), "only a third coordinator without a successor stays one (M18)")
				require.True(t, full.process.core.IsReady())
				s.execute(full.process, &operation{key: "own", action: actionIncrement, token: token})

				setFull(false)
				s.await("the replicas to return", func() bool { return s.hasReplicas(full) })
				s.awaitHealth()
				require.Zero(t, s.invariants.expulsionCount)
			})
		})
	}
}

func TestBrokenLinkStallsOtherNodesOnlyOnce(t *testing.T) {
	for _, nodeCount := range []int{7, 26} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runOnBalancedCluster(t, nodeCount, func(s *script) {
				ends, unaffectedNode := s.nodes[4:6], s.nodes[6]
				s.cutBothWays(ends[:1], ends[1:])
				const roundCount, keysPerRound = 60, 10
				cutAt := s.now
				for round := range roundCount {
					for index := range keysPerRound {
						s.startOperation(ends[index%2], &operation{key: fmt.Sprint(round, "-", index), action: actionAcquire})
						s.runFor(50 * time.Millisecond)
					}
					for index := range keysPerRound {
						deadline := max(cutAt+3*time.Second, s.now+500*time.Millisecond)
						require.NoError(t, s.awaitResult(s.startOperation(unaffectedNode, &operation{key: fmt.Sprint(round, "-", index), action: actionAcquire})))
						require.Less(t, s.now-cutAt, deadline-cutAt, "simulated time")
					}
				}
			})
		})
	}
}

func TestFlappingNodeRegainsRolesOnlyAfterBackoff(t *testing.T) {
	runOnBalancedCluster(t, 6, func(s *script) {
		flapping := s.nodes[5]
		for round := range 6 {
			s.schedule(700*time.Millisecond, flapping.process.beginStall(&flapping.process.paused))
			s.runTakeovers(s.nodes[:5], 3600*time.Millisecond)
			require.Equal(t, round == 0, s.hasHomes(flapping) || s.hasReplicas(flapping), "round %d", round)
		}
		s.runFor(2 * s.settings.config.Membership.DemotionBackoff)
		require.Equal(t, clustermap.Flapping, s.getDemotion(flapping), "the back-off has grown")

		// An operator's restart ends the back-off.
		s.stopNode(flapping, false)
		s.startNode(flapping)
		s.awaitHealth()
		require.Zero(t, s.getDemotion(flapping))
	})
}

// The transport's new connections are silent too, as behind a faulty proxy.
func TestSilentDataLaneIsRelayedAlthoughControlLaneWorks(t *testing.T) {
	runOnBalancedCluster(t, 5, func(s *script) {
		s.network.intercept = func(sent *packet) bool {
			isData := sent.getKind() >= wire.FirstCoreKind && !isControlPing(sent)
			return isData && sent.source == s.nodes[3] && sent.toAddress == s.nodes[4].address
		}
		s.runTakeovers(s.nodes, 3*time.Second)
		require.Less(t, s.runTakeovers(s.nodes, 3*s.settings.config.Membership.Health.ConnectionTimeout), 100*time.Millisecond, "simulated time")
		require.Zero(t, s.invariants.expulsionCount)
	})
}

// isControlPing relies on a ping beginning with its lane.
func isControlPing(sent *packet) bool {
	_, body, err := wire.SplitFrame(sent.frame)
	return err == nil && sent.getKind() == wire.FirstCoreKind && wire.Lane(body[0]) == wire.ControlLane
}

func TestOverloadOpensNoConnectionsForPings(t *testing.T) {
	runOnBalancedCluster(t, 5, func(s *script) {
		for _, n := range s.nodes {
			n.process.beginSlowLink(10 * time.Millisecond)
		}
		s.runTakeovers(s.nodes, 2*time.Second)
		s.network.intercept = func(sent *packet) bool {
			require.False(t, isControlPing(sent))
			return false
		}
		s.cutBothWays(s.nodes[3:4], s.nodes[4:])
		s.runTakeovers(s.nodes, 5*time.Second)
		require.Zero(t, s.invariants.expulsionCount)
	})
}
