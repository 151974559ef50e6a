package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/owner"
)

// lowerDiskSpace gives the disk of n a random level for a while (R27).
func (j *injector) lowerDiskSpace(n *node) {
	store := n.process.disk.replicas
	store.DiskSpace = drawOne(j.random, clustermap.SpaceLow, clustermap.SpaceFull, clustermap.SpaceExhausted)
	store.IsWithoutRoom = store.DiskSpace == clustermap.SpaceExhausted && j.drawChance(0.5)
	j.scheduleRepair(func() { store.DiskSpace, store.IsWithoutRoom = clustermap.SpaceAmple, false })
}

func (j *injector) lowerSpaceOfManyDisks(*node) {
	for _, n := range j.nodes {
		if n.process != nil && !isEphemeral(n) && j.drawChance(0.8) {
			j.lowerDiskSpace(n)
		}
	}
}

func TestFaultsWithLowDiskSpace(t *testing.T) {
	seedCount := uint64(40)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(seed, nil)
			c.varyShardCounts(seed)
			// A delete that replaces a write joins two commits, which may exceed a tiny limit (B6).
			c.adjustSettings = func(s *settings) { s.config.Ownership.MaxBytesPerCommit = owner.DefaultConfig().MaxBytesPerCommit }
			c.extraFaults = []fault{{"low disk space", 20, (*injector).lowerDiskSpace}, {"low space on many disks", 20, (*injector).lowerSpaceOfManyDisks}}
			require.NoError(t, c.catchFailure(func() { runFaultRounds(c, false) }))
		})
	}
}

// K1549. Format 6 is that of a cluster which v0.5.0 has filled.
func TestFullDisksRefuseNewRecordsOnEveryNode(t *testing.T) {
	for _, formatVersion := range []uint32{6, 7} {
		t.Run(fmt.Sprint("format ", formatVersion), func(t *testing.T) {
			chosen := newQuietSettings(4)
			chosen.config.Membership.MaxFormatVersion, chosen.config.Membership.FormatRaiseDelay = formatVersion, time.Hour
			runOnHealthyCluster(t, chosen, func(s *script) {
				s.settings.config.Membership.MaxFormatVersion = wire.Version
				s.restartInTurn(s.nodes)
				s.awaitHealth()
				expulsionCount := s.invariants.expulsionCount
				setDiskSpace := func(space clustermap.DiskSpace, nodes []*node) {
					for _, n := range nodes {
						n.process.disk.replicas.DiskSpace = space
					}
					s.runFor(s.settings.leaseDuration)
				}
				require.Equal(t, formatVersion, s.invariants.newest.GetFormatVersion())
				setDiskSpace(clustermap.SpaceFull, s.nodes[1:])
				for _, n := range s.nodes {
					require.ErrorIs(t, s.awaitResult(s.startOperation(n, &operation{key: "new", action: actionSet})), clientapi.ErrDiskFull)
				}

				setDiskSpace(clustermap.SpaceAmple, s.nodes)

				s.execute(s.nodes[0].process, &operation{key: "new", action: actionSet})
				s.awaitHealth()
				require.Equal(t, expulsionCount, s.invariants.expulsionCount)
			})
		})
	}
}

// K1552
func TestExpulsionDoesNotPostponeDiscard(t *testing.T) {
	const discardDelay = time.Minute
	chosen := newStaticSettings(4)
	chosen.config.Replication.DiscardDelay, chosen.config.Membership.Placement.RepairInterval = discardDelay, 0
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.execute(s.nodes[0].process, &operation{key: "key", action: actionSet})
		former := s.listVoters("key")[0]
		isStored := func() bool {
			_, found := former.disk.replicas.GetHeader(uint32(s.invariants.newest.HashKey("key")), "key")
			return found
		}
		former.process.core.SetDiskFailed(true)
		s.await("the copy", func() bool { return !s.getPartition("key").NamesNode(former.name) })
		s.runFor(discardDelay / 2)
		s.isolateUntilExpelled(former)()
		s.await("the rejoin", func() bool { return s.invariants.newest.FindMemberByName(former.name) != nil })
		require.True(t, isStored())

		s.runFor(discardDelay / 2)

		require.False(t, isStored())
	})
}
