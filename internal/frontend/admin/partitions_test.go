package admin_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

// splitNetwork drops every frame between nodes of different sides.
func (c *servedCluster) splitNetwork(sides ...[]int) {
	for _, side := range sides {
		var reachable []string
		for _, index := range side {
			reachable = append(reachable, c.Config(index).ListenAddress)
		}
		for _, index := range side {
			c.Internal(index).SetFilter(func(address string, _ bool) bool { return !slices.Contains(reachable, address) })
		}
	}
}

// countFailingWrites writes a new key of each partition.
func (c *servedCluster) countFailingWrites(index int) int {
	const timeout = 5 * time.Second
	current, keys := c.Internal(index).Map(), map[clustermap.PartitionID]string{}
	for len(keys) < len(current.Partitions) {
		key := rand.Text()
		keys[current.HashKey(key)] = key
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	var failureCount atomic.Int32
	var writers sync.WaitGroup
	for _, key := range keys {
		writers.Go(func() {
			if c.Node(index).Set(ctx, key, "value") != nil {
				failureCount.Add(1)
			}
		})
	}
	writers.Wait()
	return int(failureCount.Load())
}

func TestFailingPartitionsMatchFailingWritesInSplitWithoutLeader(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 9, Partitions: 64})
	coordinators, others := c.splitByRole()
	c.splitNetwork(coordinators[:1], coordinators[1:3], append(others, coordinators[3:]...))

	status := c.waitForState(others[0], admin.StateUnavailable, coordinators[:3]...).Status
	require.Greater(t, status.FailingPartitions, status.Health.UnavailablePartitions)
	require.Equal(t, c.countFailingWrites(others[0]), status.FailingPartitions)
	c.waitForOverview(coordinators[0], func(t *assert.CollectT, overview admin.Overview) {
		require.Equal(t, status.Partitions, overview.Status.FailingPartitions)
	})
}

func TestBothEndsOfOneWayPartitionReportIt(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 4})
	c.Internal(3).SetFilter(func(_ string, isOutbound bool) bool { return isOutbound })

	c.waitForState(0, admin.StateHealthy, 3)
	c.waitForOverview(3, func(t *assert.CollectT, overview admin.Overview) {
		require.Contains(t, []admin.State{admin.StateUnavailable, admin.StateUnknown}, overview.Status.State)
		require.True(t, monitor.HasCritical(overview.Status.Problems))
		require.Equal(t, overview.Status.Partitions, overview.Status.FailingPartitions)
	})
}

func TestEveryUnhealthyStateHasProblemThroughPartitionAndRepair(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 5})
	client := c.getClient(4)
	repeatCall(t, testcluster.PollInterval, func() {
		if status, err := client.GetStatus(t.Context()); err == nil && !status.State.IsSettled() {
			assert.NotEmpty(t, status.Problems, "%s: %+v", status.State, status.Health)
		}
	})
	c.Isolate(0)
	c.waitForState(4, admin.StateHealthy, 0)
	c.Heal(0)
	c.waitForOverview(4, func(t *assert.CollectT, overview admin.Overview) {
		require.Len(t, overview.Status.Nodes, c.Len())
		require.Positive(t, overview.Status.Nodes[0].Replicas)
	})
}

func TestLookupInOutageNamesNodesOfKey(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.Timeout = time.Second }})
	c.Isolate(0)
	c.waitForState(0, admin.StateUnavailable, 1, 2)
	current, key := c.Internal(0).Map(), "key"
	for current.Partitions[current.HashKey(key)].Home == c.Internal(0).Self() {
		key += "+"
	}

	_, err := c.getClient(0).LocateRecord(t.Context(), key)

	requireCode(t, admin.CodeUnavailable, err)
	require.Regexp(t, fmt.Sprintf(`partition %d .* not running: \["node-[12]" "node-[12]"\]`, current.HashKey(key)), err.Error())
}

func TestAbsenceOutlastsRestartOfEveryOtherNode(t *testing.T) {
	t.Parallel()
	c := startServedCluster(t, testcluster.Options{Nodes: 4})
	c.Stop(3)
	expected := c.waitForState(0, admin.StateHealthy, 3).Status.Absent[0]

	for index := range 3 {
		c.Restart(index)
		c.serveNode(index, server.Config{NoPassword: true})
		c.waitForState(index, admin.StateHealthy, 3)
	}
	require.Equal(t, expected.Address, c.waitForState(0, admin.StateHealthy, 3).Status.Absent[0].Address)
}

func TestStatusAccountsForOwnerLogs(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 27 nodes")
	}
	// Six voters and five coordinators rule out at most eight of the nine groups of holders.
	c := startServedCluster(t, testcluster.Options{Nodes: 27, NodesPerVoter: 8})
	coordinators, _ := c.splitByRole()
	for index := range c.Len() {
		c.Internal(index).SetMinLogMemberCount(c.Len())
	}
	// The holders store no partition, so that their failure blocks nothing but logs.
	var holders []int
	selectHolders := func() {
		c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
			require.Equal(t, admin.StateHealthy, overview.Status.State)
			require.True(t, slices.ContainsFunc(c.Internal(0).Map().Logs, func(log clustermap.Log) bool {
				holders = nil
				for index := 1; index < c.Len(); index++ {
					if member := overview.Status.FindMember(c.Config(index).Name); member != nil && member.Replicas == 0 && log.FindHolder(member.Name) != nil {
						holders = append(holders, index)
					}
				}
				remaining := slices.DeleteFunc(slices.Clone(coordinators), func(index int) bool { return slices.Contains(holders, index) })
				return len(holders) == len(log.Holders) && 2*len(remaining) > len(coordinators)
			}))
		})
	}
	selectHolders()

	require.NoError(t, c.Node(holders[0]).Set(t.Context(), "logged", "value"))
	_, body := sendRequest(t, startServer(t, c.Cluster, admin.Config{}), "GET /v1/exists?key=logged")
	require.JSONEq(t, `{"exists": true}`, body)

	hasSameHolders := func(log clustermap.Log) bool {
		return !slices.ContainsFunc(c.listNames(holders), func(name string) bool { return log.FindHolder(name) == nil })
	}
	// On a busy machine, a demotion or its end can replace the log before its holders fail.
	for attempt := 1; ; attempt++ {
		for _, index := range holders {
			c.Isolate(index)
		}
		require.Eventually(t, func() bool {
			return !slices.ContainsFunc(c.listNames(holders), func(name string) bool { return c.Internal(0).Map().FindMemberByName(name) != nil })
		}, testcluster.Timeout, testcluster.PollInterval)
		if slices.ContainsFunc(c.Internal(0).Map().Logs, hasSameHolders) {
			break
		}
		require.Less(t, attempt, 4, "no log outlasted the failure of its holders")
		for _, index := range holders {
			c.Heal(index)
		}
		selectHolders()
	}
	status := c.waitForState(0, admin.StateUnavailable, holders...).Status
	require.Zero(t, status.Health.UnavailablePartitions)
	require.Regexp(t, "^the records in the owner logs of failed nodes wait for node-", status.Problems[0].Cause)
}
