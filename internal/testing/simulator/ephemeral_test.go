package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// runWithEphemeralNodes runs steps once ephemeralCount nodes have joined, and each has a log.
func runWithEphemeralNodes(t *testing.T, chosen settings, ephemeralCount int, steps func(s *script, stable, ephemeral []*node)) {
	t.Helper()
	runOnHealthyCluster(t, chosen, func(s *script) {
		stable := s.listStableNodes()
		steps(s, stable, s.joinEphemeralNodes(ephemeralCount))
	})
}

func (s *script) joinEphemeralNodes(count int) []*node {
	added := s.startEphemeralNodes(count)
	s.awaitHealth()
	s.await("the logs of the ephemeral nodes", func() bool {
		return !slices.ContainsFunc(added, func(n *node) bool { return !n.process.core.Stats().OwnerLog.IsLogging })
	})
	return added
}

// loseNodes is a crash from which no node returns.
func (s *script) loseNodes(nodes []*node) {
	for _, n := range nodes {
		s.stopNode(n, true)
		n.isRemoved = true
	}
}

func newSettingsWithThreeCoordinators(nodeCount int) settings {
	chosen := newStaticSettings(nodeCount)
	chosen.keepThreeCoordinators()
	return chosen
}

// M26, L16
func TestLossOfEphemeralNodesMovesNoRoleAndLosesNoWrite(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		chosen := newQuietSettings(3)
		chosen.zoneCount, chosen.config.OwnerLog.FlushInterval = zoneCount, 5*chosen.leaseDuration
		chosen.config.Membership.LargeClusterSize = 4
		t.Run(fmt.Sprint(zoneCount, " zones"), func(t *testing.T) {
			runWithEphemeralNodes(t, chosen, 8, func(s *script, stable, ephemeral []*node) {
				s.runFor(10 * chosen.leaseDuration)
				before := s.invariants.newest
				for _, n := range ephemeral {
					s.acquireAndIncrement(n, n.name)
					require.Positive(t, n.process.core.Stats().OwnerLog.Entries)
				}
				require.Len(t, s.findLeader().process.core.Status().Coordinators, len(stable))

				s.loseNodes(ephemeral)
				for _, n := range ephemeral {
					require.EqualValues(t, 1, s.readValue(stable[0], n.name))
				}
				s.awaitHealth()
				s.awaitTruncation()
				require.Equal(t, before.Partitions, s.invariants.newest.Partitions)
			})
		})
	}
}

// M26, with M4 and M18
func TestEphemeralNodeTakesNoRoleOfFailedNode(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 3, func(s *script, stable, _ []*node) {
		s.stopNode(stable[2], true)
		s.runFor(30 * s.settings.leaseDuration)
		for _, coordinator := range s.findLeader().process.core.Status().Coordinators {
			require.True(t, slices.ContainsFunc(stable, func(n *node) bool { return n.name == coordinator.Name }), "%+v is ephemeral", coordinator)
		}
	})
}

// M28
func TestMapForgetsEphemeralNodes(t *testing.T) {
	chosen := newStaticSettings(4)
	chosen.zoneCount = 2
	runOnHealthyCluster(t, chosen, func(s *script) {
		// The counters of epochs and incarnations take a few more bytes.
		const maxGrowthBytes = 4
		measureMap := func() int { return len(wire.Append(nil, s.invariants.newest)) }
		firstSize := measureMap()
		for round := range 10 {
			added := s.joinEphemeralNodes(4)
			for _, n := range added {
				n.zone = fmt.Sprint("zone", round) // It takes effect at a restart.
				s.stopNode(n, true)
				s.startNode(n)
			}
			s.awaitHealth()
			s.acquireAndIncrement(added[0], "key")
			added[0].process.beginDrain(0)
			s.await("the drain", added[0].process.core.HasLeft)
			s.loseNodes(added)
			s.awaitHealth()
			s.awaitTruncation()
			require.Zero(t, s.invariants.newest.Settings.PeakMemberCount)
		}
		require.LessOrEqual(t, measureMap(), firstSize+maxGrowthBytes)
		require.EqualValues(t, 10, s.readValue(s.nodes[0], "key"))

		// Nobody looks for them.
		s.network.intercept = func(sent *packet) bool {
			require.False(t, s.network.listeners[sent.toAddress].isEphemeral, "a frame goes to the former member at %s", sent.toAddress)
			return false
		}
		s.runFor(time.Second)
	})
}

// M28
func TestAbsentEphemeralNodeDoesNotDelayFormat(t *testing.T) {
	chosen := newQuietSettings(3)
	chosen.config.Membership.FormatRaiseDelay = time.Second
	runWithEphemeralNodes(t, chosen, 2, func(s *script, stable, ephemeral []*node) {
		s.settings.config.Membership.MaxFormatVersion = wire.Version + 1
		s.restartInTurn(stable)
		s.runFor(3 * chosen.config.Membership.FormatRaiseDelay)
		require.EqualValues(t, wire.Version, s.invariants.newest.GetFormatVersion(), "the running ephemeral nodes lack the new format")

		s.loseNodes(ephemeral)
		s.await("the new format", func() bool { return s.invariants.newest.GetFormatVersion() == wire.Version+1 })
	})
}

// M28
func TestForgottenEphemeralNodeIsFencedOrResumes(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 1, func(s *script, stable, ephemeral []*node) {
		paused := ephemeral[0]
		takenToken, keptToken := s.acquireAndIncrement(paused, "taken"), s.acquireAndIncrement(paused, "kept")
		resume := paused.process.beginStall(&paused.process.paused)
		s.await("a map without the node and its log", func() bool {
			return len(s.invariants.newest.Members) == len(stable) && !s.invariants.newest.MayHaveLogs()
		})
		s.acquireAndIncrement(stable[0], "taken")

		stale := s.startOperation(paused, &operation{key: "taken", action: actionIncrement, token: takenToken})
		resume()
		require.Error(t, s.awaitResult(stale))
		s.awaitHealth()
		s.execute(paused.process, &operation{key: "kept", action: actionIncrement, token: keptToken})
		require.EqualValues(t, 2, s.readValue(stable[1], "taken"))
		require.EqualValues(t, 2, s.readValue(stable[1], "kept"))
	})
}

// M28
func TestSessionOfLostEphemeralNodeEndsAfterItsGracePeriod(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 1, func(s *script, _, ephemeral []*node) {
		lostAt := s.now
		lost := s.loseHolder(ephemeral[0], "key", true)
		ephemeral[0].isRemoved = true
		s.loseNodes(s.joinEphemeralNodes(3))
		require.GreaterOrEqual(t, s.awaitLoss(lost)-lostAt, s.settings.config.Ownership.GracePeriod)
	})
}

// L16
func TestLogsOfEphemeralNodesAreSpreadEvenly(t *testing.T) {
	chosen := newStaticSettings(6)
	chosen.zoneCount = 3
	runWithEphemeralNodes(t, chosen, 10, func(s *script, stable, ephemeral []*node) {
		isEven := func() bool {
			logCounts := map[string]int{}
			for _, log := range s.invariants.newest.Logs {
				require.False(t, s.invariants.newest.IsStableMember(log.ID.Owner), "six stable members need no logs of their own")
				for _, holder := range log.Holders {
					logCounts[holder.Name]++
				}
			}
			return !slices.ContainsFunc(stable, func(n *node) bool { return logCounts[n.name] != len(ephemeral)*fullCopyCount/len(stable) })
		}
		s.await("equal numbers of logs", isEven)
		s.restartInTurn(stable[:2])
		s.await("equal numbers of logs after the restarts", isEven)
	})
}

// L16
func TestEphemeralNodeWritesDirectlyBesideTwoStableNodes(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 2, func(s *script, stable, ephemeral []*node) {
		token := s.acquireAndIncrement(ephemeral[0], "key")
		s.stopNode(stable[2], true)
		s.await("the end of the logs", func() bool { return len(s.invariants.newest.Logs) == 0 })
		s.execute(ephemeral[0].process, &operation{key: "key", action: actionIncrement, token: token})
		s.loseNodes(ephemeral)
		require.EqualValues(t, 2, s.readValue(stable[0], "key"))
	})
}

// M26, with M20
func TestOnlyStableMembersAreWitnessesOfContact(t *testing.T) {
	runWithEphemeralNodes(t, newSettingsWithThreeCoordinators(9), 7, func(s *script, stable, ephemeral []*node) {
		minority := slices.Concat(stable[7:], ephemeral)
		s.cutBothWays(minority, stable[:7])
		s.loseNodes(stable[:2]) // Without a leader, no map changes.
		s.runFor(3 * s.settings.config.Membership.ContactTimeout)
		for _, n := range minority {
			require.False(t, n.process.core.HasContact(), "%s reaches only two of nine stable members", n.name)
		}
		require.True(t, stable[4].process.core.HasContact(), "it reaches five of nine stable members")
	})
}

// M26, with M20
func TestEphemeralMembersNeitherPermitNorBlockDeclaration(t *testing.T) {
	runWithPlainVoters(t, newSettingsWithThreeCoordinators(9), func(s *script, key string, voters []*node) {
		stable, ephemeral := s.listStableNodes(), s.joinEphemeralNodes(7)
		s.acquireAndIncrement(voters[0], key)
		_, heal := s.splitOff(stable[3:])
		require.ErrorIs(t, s.declareDiskLost(stable[0], voters[0]), clientapi.ErrNodeMayRun)
		heal()
		s.awaitHealth()

		s.loseNodes(append(ephemeral, voters...))
		clear(s.invariants.commits) // The check of the voters' disks assumes at most one bad one.
		s.await("the expulsions", func() bool { return len(s.invariants.newest.Members) == len(stable)-len(voters) })
		var results []error
		for _, n := range voters {
			stable[0].process.runDeclaration(n.name, func(err error) { results = append(results, err) })
		}
		s.await("the declarations", func() bool { return len(results) == len(voters) })
		require.Equal(t, make([]error, len(voters)), results)
	})
}

// M26, with M21
func TestOnlyStableNodesAreWitnessesOfRecovery(t *testing.T) {
	runWithEphemeralNodes(t, newSettingsWithThreeCoordinators(7), 9, func(s *script, stable, ephemeral []*node) {
		for _, n := range stable {
			s.stopNode(n, true)
		}
		for _, n := range stable[:3] {
			s.startNode(n)
		}
		s.runFor(20 * s.settings.leaseDuration)
		require.Nil(t, s.findLeader(), "three of seven stable nodes have answered")

		s.loseNodes(ephemeral)
		for _, n := range stable[:3] {
			s.stopNode(n, true)
		}
		for _, n := range stable[:4] {
			s.startNode(n)
		}
		s.await("a leader", func() bool { return s.findLeader() != nil })
	})
}

// M26, with T1
func TestClusterTimeIgnoresClocksOfEphemeralNodes(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 5, func(s *script, stable, ephemeral []*node) {
		for _, n := range ephemeral {
			n.clock.setSkew(time.Hour)
		}
		s.runFor(10 * time.Second)
		timeError, isKnown := stable[0].process.getTimeError()
		require.True(t, isKnown)
		require.Less(t, timeError.Abs(), time.Millisecond)
	})
}

// M26, with T4
func TestClusterTimeContinuesFromEphemeralNodesAfterRestartOfStableOnes(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 2, func(s *script, stable, _ []*node) {
		for _, n := range stable {
			s.stopNode(n, true)
			n.clock.setSkew(5 * time.Second)
		}
		s.startNodes()
		s.awaitHealth()
		timeError, _ := stable[0].process.getTimeError()
		require.Less(t, timeError.Abs(), time.Second)
	})
}

// M26, with M8
func TestLinksToEphemeralMembersCauseNoResignation(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 7, func(s *script, stable, ephemeral []*node) {
		for index, n := range ephemeral {
			s.cutBothWays([]*node{n}, ephemeral[:index])
		}
		for range 5 {
			for _, n := range ephemeral {
				s.acquireAndIncrement(n, "key")
			}
			s.runFor(5 * s.settings.leaseDuration)
		}
		require.Zero(t, s.invariants.expulsionCount)
		require.EqualValues(t, 5*len(ephemeral), s.readValue(stable[0], "key"))
	})
}

func newProductionSettingsWithThreeZones() settings {
	chosen := newProductionSettings(6)
	chosen.zoneCount, chosen.skipsRules = 3, true
	return chosen
}

// startTraffic keeps every node writing, since idle members time no round trips.
func (s *script) startTraffic() {
	(&faultPairRun{experiment: &experiment{workload: s.workload}}).sendRequests()
	s.runFor(2 * time.Second)
}

func (s *script) countSlowMembers(nodes []*node) (slowCount int) {
	for _, n := range nodes {
		if s.invariants.newest.FindMemberByName(n.name).Demotion.Has(clustermap.Slow) {
			slowCount++
		}
	}
	return slowCount
}

// M26, with D2
func TestBusyStableMembersAreNotSlowBesideIdleEphemeralOnes(t *testing.T) {
	runWithEphemeralNodes(t, newProductionSettingsWithThreeZones(), 18, func(s *script, stable, _ []*node) {
		s.startTraffic()
		for _, n := range stable {
			n.process.beginSlowLink(30 * time.Millisecond)
		}
		s.runFor(6 * time.Second)
		require.Zero(t, s.countSlowMembers(stable))
	})
}

// M26, with D4
func TestEphemeralMembersDoNotUseUpDemotionsOfStableOnes(t *testing.T) {
	runWithEphemeralNodes(t, newProductionSettingsWithThreeZones(), 6, func(s *script, stable, ephemeral []*node) {
		s.startTraffic()
		for _, slow := range [][]*node{ephemeral[:2], stable[5:]} {
			for _, n := range slow {
				n.process.beginSlowLink(150 * time.Millisecond)
			}
			s.await("the demotions", func() bool { return s.countSlowMembers(slow) == len(slow) })
		}
		require.Equal(t, 2, s.countSlowMembers(ephemeral))
	})
}

// M27
func TestEphemeralNodeCannotTakeNameOfAbsentStableNode(t *testing.T) {
	runWithEphemeralNodes(t, newSettingsWithThreeCoordinators(4), 1, func(s *script, stable, ephemeral []*node) {
		absent, namesake := stable[3], ephemeral[0]
		s.stopNode(absent, false)
		s.stopNode(namesake, true)
		s.awaitExpulsion(absent)
		namesake.name, namesake.keepsName = absent.name, true
		s.startNode(namesake)
		s.await("the refusal", func() bool { return namesake.process.core.Status().JoinError != nil })
		require.ErrorIs(t, namesake.process.core.Status().JoinError, membership.ErrNameInUse)

		s.startNode(absent)
		s.await("the stable node", absent.process.core.IsReady)
		require.Zero(t, namesake.process.core.Self())
	})
}

// M27
func TestEphemeralNodeJoinsOnlyInFormatThatHasThem(t *testing.T) {
	chosen := newQuietSettings(3)
	chosen.counterBits, chosen.config.Membership.MaxFormatVersion, chosen.config.Membership.FormatRaiseDelay = 0, 5, time.Second
	runOnHealthyCluster(t, chosen, func(s *script) {
		stable := s.listStableNodes()
		s.settings.config.Membership.MaxFormatVersion = wire.Version
		refused := s.startEphemeralNodes(1)[0]
		s.await("the refusal", func() bool { return refused.process.core.Status().JoinError != nil })
		require.ErrorIs(t, refused.process.core.Status().JoinError, membership.ErrEphemeralUnsupported)

		for _, n := range stable {
			s.stopNode(n, false)
			s.startNode(n)
			s.await("the upgraded node", n.process.core.IsReady)
		}
		s.awaitHealth()
		require.False(t, slices.ContainsFunc(s.invariants.newest.Members, func(member clustermap.Member) bool { return member.Name == refused.name && member.IsStable() }))
	})
}

// M26, with M7
func TestEphemeralNodesDoNotCountAsInitialNodes(t *testing.T) {
	runScript(t, newSettingsWithThreeCoordinators(4), func(s *script) {
		for _, n := range s.nodes[:3] {
			s.startNode(n)
		}
		added := s.startEphemeralNodes(2)
		s.await("the ephemeral nodes", func() bool { return added[0].process.core.HasLease() && added[1].process.core.HasLease() })
		s.runFor(5 * s.settings.leaseDuration)
		require.False(t, s.invariants.newest.Partitions[0].IsPlaced())
		s.startNodes()
		s.awaitHealth()
	})
}

// L16
func TestDrainOfEphemeralNodeSealsNoLog(t *testing.T) {
	runWithEphemeralNodes(t, newStaticSettings(3), 1, func(s *script, _, ephemeral []*node) {
		s.acquireAndIncrement(ephemeral[0], "key")
		ephemeral[0].process.beginDrain(0)
		s.awaitExpulsion(ephemeral[0])

		// The status is degraded while any log is sealed.
		require.Empty(t, s.invariants.newest.ListSealedLogs())
	})
}
