package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// newClusterWithEphemeralLog returns a settled cluster whose only log belongs to the node "e".
func newClusterWithEphemeralLog(t *testing.T, zoneSizes ...int) *testCluster {
	c := newLoggingCluster(t, makeZonedJoiners(zoneSizes...), 64)
	c.config.MinLogMemberCount = 100
	c.changeLeader()
	c.apply(Input{Joiners: []Joiner{{Name: "e", Zone: "z0", IsEphemeral: true}}})
	c.runUntilStable()
	require.Len(t, c.current.Logs, 1)
	return c
}

func listHolderNames(log clustermap.Log) (names []string) {
	for _, holder := range log.Holders {
		names = append(names, holder.Name)
	}
	return names
}

func TestLogsKeepZoneOfLateMembers(t *testing.T) {
	for _, demotion := range []clustermap.Demotion{clustermap.Late, clustermap.Saturated, clustermap.Late | clustermap.Persistent} {
		t.Run(fmt.Sprint(demotion), func(t *testing.T) {
			for _, c := range []*testCluster{newLoggingCluster(t, makeZonedJoiners(3, 3, 1), 64), newClusterWithEphemeralLog(t, 3, 3, 1)} {
				c.setDemotion("n6", demotion)
				c.runUntilStable()
				require.NotEmpty(t, c.current.Logs)
				for _, log := range c.current.Logs {
					require.Equal(t, replicaCount, clustermap.CountZones(log.Holders), log.Holders)
				}
			}
		})
	}
}

func TestLateMemberHoldsNoLogIfItsZoneHasAnother(t *testing.T) {
	c := newLoggingCluster(t, makeZonedJoiners(3, 3, 2), 64)
	c.setDemotion("n6", clustermap.Late)
	c.runUntilStable()
	require.False(t, holdsLog(c.current, "n6"))
}

func TestHealthCountsLogsLikePartitions(t *testing.T) {
	c := newClusterWithEphemeralLog(t, 3, 3, 3)
	require.True(t, CountPartitions(c.current).IsSettled)
	changed := *c.current
	changed.Logs = slices.Clone(changed.Logs)
	setHolders := func(names ...string) Health {
		changed.Logs[0].Holders = nil
		for _, name := range names {
			changed.Logs[0].Holders = append(changed.Logs[0].Holders, changed.FindMemberByName(name).MakeReplica())
		}
		return CountPartitions(&changed)
	}

	health := setHolders("n0", "n1", "n3")
	require.Equal(t, 1, health.ZoneDependentLogs)
	require.False(t, health.IsSettled)

	setHolders("n0", "n3", "n6")
	changed.Logs[0].Holders[0].Incarnation = changed.LastIncarnation + 1
	health = CountPartitions(&changed)
	require.Equal(t, 1, health.DegradedLogs)
	require.False(t, health.IsSettled)
}

func TestStopOfTwoHoldersIsUnsafe(t *testing.T) {
	for _, c := range []*testCluster{newLoggingCluster(t, makeZonedJoiners(8, 8, 8), 64), newClusterWithEphemeralLog(t, 5, 5, 5)} {
		names := listHolderNames(c.current.Logs[0])
		require.NoError(t, checkLogsSurvive(c.current, names[:1]))
		for _, stopping := range [][]string{names[:2], names[1:], names} {
			require.ErrorContains(t, checkLogsSurvive(c.current, stopping), "too few copies of an owner log")
			require.Error(t, CheckSafeToStop(c.current, stopping))
		}
	}
}

func TestStopOfOwnerNeedsTwoHolders(t *testing.T) {
	c := newClusterWithEphemeralLog(t, 5, 5, 5)
	names := listHolderNames(c.current.Logs[0])
	require.NoError(t, CheckSafeToStop(c.current.ExcludeMembers(names[:1]), []string{"e"}))
	require.ErrorContains(t, CheckSafeToStop(c.current.ExcludeMembers(names[:2]), []string{"e"}), "too few copies of an owner log")
}

func TestRiskOfDeclarationNamesAssumedHolders(t *testing.T) {
	c := newClusterWithEphemeralLog(t, 5, 5, 5)
	names := listHolderNames(c.current.Logs[0])
	logsOnly := *c.current
	logsOnly.Partitions = nil
	require.Empty(t, logsOnly.ExcludeMembers(names[:2]).ListAssumedDisks(names[:1]))
	require.ElementsMatch(t, names[1:], logsOnly.ExcludeMembers(names).ListAssumedDisks(names[:1]))
	require.Contains(t, describeDeclarationRisk(logsOnly.ExcludeMembers(names), names[:1]), "declaring those lost too can lose")
}
