package simulator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func TestRequestWaitsForFormation(t *testing.T) {
	runScript(t, newQuietSettings(3), func(s *script) {
		s.startNode(s.nodes[2])
		write := s.startOperation(s.nodes[2], &operation{key: "key", action: actionIncrement})
		s.runFor(time.Second)
		require.False(t, write.isDone)
		s.startNodes()
		require.NoError(t, s.awaitResult(write))
	})
}

func TestIdlePeersAreNotPinged(t *testing.T) {
	runOnHealthyCluster(t, newProductionSettings(5), func(s *script) {
		s.acquireAndIncrement(s.nodes[1], "key")
		s.runFor(2 * time.Second)
		pingCount := s.network.sentByKind[wire.FirstCoreKind]
		s.runFor(5 * time.Second)
		require.Equal(t, pingCount, s.network.sentByKind[wire.FirstCoreKind])
	})
}

// A handshake that waits its turn delays all frames between two peers.
func TestSlowFirstConnectionExpelsNobody(t *testing.T) {
	runOnHealthyCluster(t, newProductionSettings(5), func(s *script) {
		key, joiner := s.findKey(), s.addNode()
		s.network.intercept = func(sent *packet) bool {
			return sent.getKind() >= wire.FirstCoreKind && sent.source == joiner
		}
		s.startNode(joiner)
		acquire := s.startOperation(joiner, &operation{key: key, action: actionAcquire})
		s.runFor(3 * s.settings.config.Membership.Health.PeerTimeout)
		s.network.intercept = nil
		require.NoError(t, s.awaitResult(acquire))
		require.Zero(t, s.invariants.expulsionCount)
	})
}

func TestShortPausesExpelNobody(t *testing.T) {
	runOnHealthyCluster(t, newProductionSettings(5), func(s *script) {
		s.settings.faultPhase = 10 * time.Second
		s.start()
		for range 40 {
			p := drawOne(s.random, s.findLeader(), drawOne(s.random, s.nodes...)).process
			resume := p.beginStall(&p.paused)
			s.runFor(250 * time.Millisecond)
			resume()
			s.runFor(s.drawDuration(250*time.Millisecond, 500*time.Millisecond))
		}
		s.stop()
		s.verifyEveryRecord()
		require.Zero(t, s.invariants.expulsionCount)
	})
}

func TestRollingRestartKeepsRecordsAvailable(t *testing.T) {
	runOnHealthyCluster(t, newProductionSettings(4), func(s *script) {
		for index, n := range s.nodes {
			token := s.acquireAndIncrement(n, "key")
			n.process.core.Drain(100 * time.Millisecond)
			require.False(t, n.process.core.IsReady())
			s.await("the drain", n.process.core.HasLeft)
			require.ErrorIs(t, s.awaitResult(s.startOperation(n, &operation{key: "key", token: token})), clientapi.ErrFenced)
			s.stopNode(n, true)

			stoppedAt := s.now
			require.EqualValues(t, index+1, s.readValue(s.nodes[(index+1)%len(s.nodes)], "key"))
			require.Less(t, s.now-stoppedAt, 50*time.Millisecond, "simulated time")
			s.startNode(n)
			s.awaitHealth()
		}
	})
}

// The waiting node's seeds have all moved, and missed their attempts.
func TestLeaderFindsNodesWithStaleSeeds(t *testing.T) {
	chosen := newQuietSettings(3)
	chosen.initialNodeCount = 2
	runScript(t, chosen, func(s *script) {
		s.startNode(s.nodes[2])
		s.assignAddress(s.nodes[0])
		s.assignAddress(s.nodes[1])
		heal := s.cutBothWays(s.nodes[2:], s.nodes[:2])
		s.startNode(s.nodes[0])
		s.startNode(s.nodes[1])
		s.await("the first two nodes", func() bool { return s.nodes[0].process.core.IsReady() && s.nodes[1].process.core.IsReady() })
		s.runFor(2 * s.settings.leaseDuration)
		heal()
		s.awaitHealth()
	})
}

func TestFleetFormsAndRecovers(t *testing.T) {
	if testing.Short() {
		t.Skip("takes about a minute under the race detector")
	}
	t.Parallel()
	var report strings.Builder
	require.NoError(t, RunFleet(1, 70, time.Millisecond, &report))
	require.Contains(t, report.String(), "loss of a zone: healthy")
	require.ErrorContains(t, RunFleet(1, 3, 0, &report), "node count is 3")
}

func TestOwnerIsUndisturbedByLossOfHomeOrVoter(t *testing.T) {
	t.Run("crash", func(t *testing.T) { requireWritesDespiteLosses(t, 1, 0) })
	// Without an exit notice or an owner log, a write waits until the leader opens a set without the voter (R3).
	t.Run("lost machine", func(t *testing.T) { requireWritesDespiteLosses(t, 0, clustermap.DefaultParameters.LeaseDuration) })
}

func requireWritesDespiteLosses(t *testing.T, immediateNoticeRate float64, maxVoterDelay time.Duration) {
	chosen := newProductionSettings(7)
	chosen.immediateNoticeRate = immediateNoticeRate
	runOnHealthyCluster(t, chosen, func(s *script) {
		key := s.findKey()
		owner := s.findLeader()
		token := s.acquireAndIncrement(owner, key)
		for _, isHome := range []bool{true, false} {
			faultyNode := s.getHome(key)
			for _, replica := range s.getPartition(key).Voters {
				if voter := s.findNode(replica.Incarnation); faultyNode == owner || !isHome && voter != owner {
					faultyNode = voter
				}
			}
			maxLatency := 50 * time.Millisecond
			if slices.Contains(s.listVoters(key), faultyNode) {
				maxLatency += maxVoterDelay
			}
			s.stopNode(faultyNode, true)
			faultyNode.isRemoved = true
			for deadline := s.now + 10*time.Second; s.now < deadline; s.runFor(20 * time.Millisecond) {
				startedAt := s.now
				s.execute(owner.process, &operation{key: key, action: actionIncrement, token: token})
				require.Less(t, s.now-startedAt, maxLatency, "simulated time")
			}
			require.NoError(t, s.checkHealth())
		}
	})
}

func TestRecordsMoveWithoutCoordinators(t *testing.T) {
	chosen := newProductionSettings(8)
	chosen.partitionCount = 64
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.runFor(time.Second)
		coordinators := s.findLeader().process.core.Status().Coordinators
		faultyNodes := coordinators[:clustermap.WriteQuorumSize(len(coordinators))]
		isFaultyNode := func(incarnation clustermap.Incarnation) bool {
			name := s.findNode(incarnation).name
			return slices.ContainsFunc(faultyNodes, func(entry clustermap.Coordinator) bool { return entry.Name == name })
		}
		key := s.findKeyWhere(func(partition *clustermap.Partition) bool {
			return !isFaultyNode(partition.Home) && !slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool { return isFaultyNode(voter.Incarnation) })
		})
		for _, p := range s.listProcesses() {
			if isFaultyNode(p.core.Self()) {
				s.stopNode(p.node, true)
			}
		}
		s.runFor(3 * time.Second)
		for index, p := range s.listProcesses() {
			require.False(t, p.core.HasLease())
			s.acquireAndIncrement(p.node, key)
			require.EqualValues(t, index+1, s.readValue(p.node, key))
		}
	})
}

func TestSplitHealsWithoutOperator(t *testing.T) {
	chosen := newProductionSettings(10)
	chosen.partitionCount = 32
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.settings.faultPhase = 10 * time.Second
		s.start()
		s.runFor(time.Second)
		heal := s.cutBothWays(s.nodes[:6], s.nodes[6:])
		s.runFor(10 * time.Second)
		heal()
		s.stop()
		s.awaitHealth()
		s.verifyEveryRecord()
		require.EqualValues(t, 4, s.invariants.expulsionCount)
	})
}

// The draining member cannot give up its roles until another node has joined.
func TestNodeJoinsWhileSecondMemberDrains(t *testing.T) {
	chosen := newQuietSettings(3)
	chosen.initialNodeCount = 2
	runScript(t, chosen, func(s *script) {
		second := s.nodes[1]
		s.startNode(s.nodes[0])
		s.startNode(second)
		s.await("the join", func() bool { return second.process.core.Self() != 0 })
		second.process.core.Drain(0)
		s.runFor(2 * s.settings.leaseDuration)
		require.False(t, second.process.core.HasLeft())

		s.startNode(s.nodes[2])
		s.await("the drain", second.process.core.HasLeft)
		s.acquireAndIncrement(s.nodes[2], "key")
	})
}

// Records without a handle fill the node, and are read between any two sweeps.
func TestBusyRecordsDoNotStarveAcquires(t *testing.T) {
	chosen := newQuietSettings(3)
	chosen.config.Ownership.MaxMemoryBytes = lowMemoryBytes
	runOnHealthyCluster(t, chosen, func(s *script) {
		n := s.nodes[0]
		const busyCount = 16
		for index := range busyCount {
			s.startOperation(n, &operation{key: fmt.Sprint("busy", index)})
		}
		for range 1000 {
			for index := range busyCount {
				n.process.core.ReadLocal(fmt.Sprint("busy", index))
			}
			s.runFor(time.Millisecond / 4)
		}
		s.acquireAndIncrement(n, "session")
	})
}

// The newest record takes the position of each released one, which is where
// the sweeper stands.
func TestEvictionReachesIdleRecords(t *testing.T) {
	chosen := newQuietSettings(1)
	chosen.config.Ownership.MaxMemoryBytes = 3400
	// Loads then finish between two sweeps.
	chosen.maxLatency, chosen.maxSyncTime = 10*time.Microsecond, 10*time.Microsecond
	runOnHealthyCluster(t, chosen, func(s *script) {
		n, busyKey := s.nodes[0], strings.Repeat("k", 600)
		for index := range 8 {
			s.readValue(n, fmt.Sprint("idle", index))
		}
		// The sweeper visits one record in each 64th of IdleTimeout, and so ends behind the last.
		s.runFor(chosen.config.Ownership.IdleTimeout * 17 / 128)
		for range 40 {
			s.readValue(n, busyKey)
			s.runFor(tickInterval)
		}
		require.Less(t, n.process.core.Stats().Ownership.Loads, uint64(20), "the busy record was evicted instead of the idle ones")
	})
}
