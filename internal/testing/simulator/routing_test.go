package simulator

import (
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

var (
	faultPairCount   = flag.Uint64("fault-pairs", 16, "the number of seeds of TestRandomPairsOfLastingFaults")
	tracesFaultPairs = flag.Bool("trace-fault-pairs", false, "print the events of TestRandomPairsOfLastingFaults")
)

func TestRandomPairsOfLastingFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	// A further eighth have ephemeral nodes.
	for seed := range *faultPairCount + *faultPairCount/8 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var trace io.Writer
			if *tracesFaultPairs {
				trace = os.Stdout
			}
			c := newCluster(seed, trace)
			require.NoError(t, c.catchFailure(func() { runFaultPair(c, seed >= *faultPairCount) }))
		})
	}
}

// K1121: in this order, the search for relays already runs at the pace of an overload.
func TestNodeWithOneLinkLeavesInTimeInOverload(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	findFault := func(name string) lastingFault {
		return lastingFaults[slices.IndexFunc(lastingFaults, func(fault lastingFault) bool { return fault.name == name })]
	}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(seed, nil)
			require.NoError(t, c.catchFailure(func() { runFaultPair(c, false, findFault(overloadName), findFault("A node loses most links")) }))
		})
	}
}

func TestManualStatesTheTimesThatFaultPairsCheck(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/guarantees.md")
	require.NoError(t, err)
	_, table, _ := strings.Cut(string(manual), "| Worst | Worst in an overload |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	var stated, checked [][]string
	for _, row := range strings.Split(table, "\n")[1:] {
		cells := strings.Split(row, "|")
		stated = append(stated, []string{strings.TrimSpace(cells[1]), strings.TrimSpace(cells[4]), strings.TrimSpace(cells[5])})
	}
	formatTime := func(duration time.Duration) string {
		if duration == 0 {
			return ""
		}
		return fmt.Sprint(duration.Seconds(), " s")
	}
	for _, fault := range lastingFaults {
		checked = append(checked, []string{fault.name, formatTime(fault.maxRecoveryTime), formatTime(fault.maxTimeInOverload)})
	}
	require.Equal(t, checked, stated)
}

func TestPartialPartitionExpelsNobody(t *testing.T) {
	for name, injectFault := range map[string]func(s *script){
		"one link":                          func(s *script) { s.cutBothWays(s.nodes[4:5], s.nodes[5:6]) },
		"one direction":                     func(s *script) { s.network.addCut(&cut{sources: s.nodes[4:5], targets: s.nodes[5:6]}) },
		"two groups":                        func(s *script) { s.cutBothWays(s.nodes[4:8], s.nodes[8:]) },
		"leader and the other coordinators": func(s *script) { s.cutBothWays([]*node{s.findLeader()}, s.listCoordinators(s.findLeader().process)) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnBalancedCluster(t, 12, func(s *script) {
				// TCP keeps the order, and a lookup that another overtakes would wait for a second retry (O10).
				s.network.lastArrivalTimes = map[connection]time.Duration{}
				injectFault(s)
				require.Less(t, s.runTakeovers(s.nodes, 6*time.Second), 1500*time.Millisecond, "simulated time")
				require.Less(t, s.runTakeovers(s.nodes, 15*time.Second), 100*time.Millisecond, "simulated time")
				require.Zero(t, s.invariants.expulsionCount+s.counters["demotions"])
				require.Len(t, s.invariants.leaders, 1)
				require.Positive(t, s.counters["relayed frames"])
			})
		})
	}
}

func TestNodeWithOneLinkResignsOnceAndRejoinsAfterRepair(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("leader ", isLeader), func(t *testing.T) {
			runOnBalancedCluster(t, 9, func(s *script) {
				resigning, peer := s.nodes[7], s.listOthers()[0]
				if isLeader {
					resigning = s.findLeader()
				}
				repair := s.cutBothWays([]*node{resigning}, s.shuffleNodes(func(n *node) bool { return n == peer }))
				s.runTakeovers(s.nodes, 4*time.Second)
				require.EqualValues(t, 1, s.invariants.expulsionCount)
				s.runTakeovers(s.listOthers(resigning), 20*time.Second)
				require.EqualValues(t, 1, s.invariants.expulsionCount)
				require.False(t, resigning.process.core.IsReady())

				// A new process has to find its broken links again.
				s.stopNode(resigning, false)
				s.startNode(resigning)
				s.runTakeovers(s.listOthers(resigning), 20*time.Second)
				require.LessOrEqual(t, s.invariants.expulsionCount, uint64(2))
				require.False(t, resigning.process.core.IsReady())

				repair()
				s.runFor(2500 * time.Millisecond)
				require.NotZero(t, resigning.process.core.Self())
			})
		})
	}
}

func TestOverloadDoesNotExcuseNodeThatReceivesNothing(t *testing.T) {
	chosen := newProductionSettings(6)
	chosen.zoneCount, chosen.partitionCount, chosen.immediateNoticeRate, chosen.skipsRules = 3, 16, 1, true
	runScript(t, chosen, func(s *script) {
		s.startNodes()
		s.awaitHealth()
		s.runTakeovers(s.nodes, 2*time.Second)
		for _, p := range s.listProcesses() {
			p.beginSlowLink(15 * time.Millisecond)
		}
		s.runTakeovers(s.nodes, 2*time.Second)
		target := s.nodes[5]
		require.True(t, target.process.core.Stats().Links.IsClusterOverloaded)

		s.network.addCut(&cut{sources: s.nodes, targets: []*node{target}})
		s.runTakeovers(s.listOthers(target), 3*time.Second)
		require.Nil(t, s.invariants.newest.FindMemberByName(target.name))
		require.EqualValues(t, 1, s.invariants.expulsionCount)
	})
}

func TestNewNodeJoinsWithoutLinkToLeader(t *testing.T) {
	runOnBalancedCluster(t, 5, func(s *script) {
		added := s.addNode()
		s.cutBothWays([]*node{added}, []*node{s.findLeader()})
		s.startNode(added)
		s.runFor(3 * time.Second)
		require.True(t, added.process.core.IsReady())
		require.Zero(t, s.invariants.expulsionCount)
	})
}

func TestSlowZoneIsDemotedAtAnyRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			chosen := newProductionSettings(6)
			chosen.zoneCount, chosen.partitionCount, chosen.maxLatency, chosen.skipsRules = 3, 32, roundTrip/2, true
			runScript(t, chosen, func(s *script) {
				s.network.minLatency = chosen.maxLatency
				s.startNodes()
				s.awaitHealth()
				s.runTakeovers(s.nodes, 2*time.Second)
				s.nodes[2].process.beginSlowLink(150 * time.Millisecond)
				s.nodes[5].process.beginSlowLink(150 * time.Millisecond)
				s.runTakeovers(s.nodes, 3*time.Second)
				for _, n := range s.nodes {
					require.Equal(t, n.zone == "z2", s.getDemotion(n).Has(clustermap.Slow), n.name)
				}
			})
		})
	}
}
