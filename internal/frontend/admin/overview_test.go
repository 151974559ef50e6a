package admin_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

// servedCluster is a cluster whose nodes have HTTP interfaces.
type servedCluster struct {
	*testcluster.Cluster
	t         *testing.T
	addresses map[int]string
}

func startServedCluster(t *testing.T, options testcluster.Options) *servedCluster {
	c := &servedCluster{testcluster.Start(t, options), t, map[int]string{}}
	for index := range c.Len() {
		c.serveNode(index, server.Config{NoPassword: true})
	}
	return c
}

func (c *servedCluster) serveNode(index int, config server.Config) {
	config.HTTPAddress, config.Version, config.Drain, config.Logger = "127.0.0.1:0", fmt.Sprint("v1.0.", index), c.Node(index).Drain, c.Config(index).Logger
	listeners, err := server.Listen(c.Node(index), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, listeners.Close()) })
	c.addresses[index] = listeners.HTTPAddress()
}

func (c *servedCluster) getClient(index int) *admin.Client {
	return newClient(c.t, admin.ClientConfig{Address: c.addresses[index]})
}

// waitForOverview returns the first overview of a node that passes check.
func (c *servedCluster) waitForOverview(index int, check func(*assert.CollectT, admin.Overview)) (overview admin.Overview) {
	c.t.Helper()
	client := c.getClient(index)
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		var err error
		overview, err = client.GetOverview(c.t.Context())
		require.NoError(t, err)
		check(t, overview)
	}, testcluster.Timeout, testcluster.PollInterval)
	return overview
}

func (c *servedCluster) waitForState(index int, expected admin.State, absent ...int) admin.Overview {
	c.t.Helper()
	return c.waitForOverview(index, func(t *assert.CollectT, overview admin.Overview) {
		require.Equal(t, expected, overview.Status.State, "%+v", overview.Status.Problems)
		var names []string
		for _, absence := range overview.Status.Absent {
			names = append(names, absence.Name)
		}
		require.ElementsMatch(t, c.listNames(absent), names)
		require.Equal(t, c.Len()-len(absent), overview.Totals.ReportingNodes)
	})
}

func (c *servedCluster) waitForWarning(expected string) admin.Overview {
	c.t.Helper()
	return c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
		require.Regexp(t, expected, strings.Join(testcluster.OmitOverloadWarning(overview.Status.Health.Warnings), "\n"))
	})
}

func (c *servedCluster) listNames(indexes []int) (names []string) {
	for _, index := range indexes {
		names = append(names, c.Config(index).Name)
	}
	return names
}

func (c *servedCluster) splitByRole() (coordinators, others []int) {
	members := c.Node(0).Status().Members
	for index := range c.Len() {
		if slices.ContainsFunc(members, func(member roamkv.Member) bool { return member.Coordinator && member.Name == c.Config(index).Name }) {
			coordinators = append(coordinators, index)
		} else {
			others = append(others, index)
		}
	}
	return coordinators, others
}

func (c *servedCluster) requireReadiness(expectedCode int, indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		response, err := http.Get("http://" + c.addresses[index] + "/readyz")
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
		require.Equal(c.t, expectedCode, response.StatusCode, "node %d", index)
	}
}

// repeatCall runs call at every interval until the test ends.
func repeatCall(t *testing.T, interval time.Duration, call func()) {
	var caller sync.WaitGroup
	t.Cleanup(caller.Wait)
	caller.Go(func() {
		for ticks := time.Tick(interval); t.Context().Err() == nil; <-ticks {
			call()
		}
	})
}

func TestLostCoordinatorMajorityIsNamedAndDated(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 7})
	coordinators, others := c.splitByRole()
	stopped, running := slices.Concat(coordinators[:3], others[:1]), slices.Concat(coordinators[3:], others[1:])
	c.Stop(stopped...)

	var firstReportedAt time.Time
	for _, index := range running {
		overview := c.waitForState(index, admin.StateUnavailable, stopped...)
		problem := overview.Status.Problems[0]
		require.True(t, problem.IsCritical)
		require.ElementsMatch(t, c.listNames(stopped), problem.Nodes)
		require.Contains(t, problem.Cause, "cannot reach a majority of the coordinators")
		require.Contains(t, problem.Repair, "'roamkv serve'")
		require.Positive(t, overview.Status.Health.UnavailablePartitions)
		require.Equal(t, "connection refused", overview.Status.Absent[0].Contact)
		if firstReportedAt.IsZero() {
			firstReportedAt = time.Now()
		}
	}
	c.requireReadiness(http.StatusServiceUnavailable, running...)

	restartedAt := time.Now()
	c.Restart(stopped...)
	c.serveNode(stopped[0], server.Config{NoPassword: true})
	for _, index := range []int{running[1], stopped[0]} {
		overview := c.waitForState(index, admin.StateHealthy)
		recovery := overview.Recoveries[0]
		require.ElementsMatch(t, c.listNames(stopped), recovery.Nodes)
		require.Less(t, recovery.StartedAt, firstReportedAt)
		require.Greater(t, recovery.OutageSeconds, restartedAt.Sub(firstReportedAt).Seconds())
		require.Len(t, overview.Status.Departures, len(stopped))
		for _, departure := range overview.Status.Departures {
			require.Less(t, departure.Time, firstReportedAt)
		}
	}
}

func TestNodesThatServeWithoutLeaderStayReady(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 11, Partitions: 256})
	coordinators, others := c.splitByRole()
	c.Stop(coordinators[:3]...)
	for _, index := range others {
		c.waitForState(index, admin.StateUnavailable, coordinators[:3]...)
	}
	c.requireReadiness(http.StatusOK, append(others, coordinators[3:]...)...)
}

func TestEachSideOfSplitNamesTheOther(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 5, Configure: func(config *roamkv.Config) {
		if config.Name == "node-4" {
			config.Zone = "zone-3"
		}
	}})
	majority, minority := []int{0, 1, 2}, []int{3, 4}
	for _, index := range minority {
		reachable := []string{c.Config(3).ListenAddress, c.Config(4).ListenAddress}
		c.Internal(index).SetFilter(func(address string, _ bool) bool { return !slices.Contains(reachable, address) })
	}
	c.waitForState(0, admin.StateHealthy, minority...)
	for _, index := range minority {
		require.Contains(t, c.waitForState(index, admin.StateUnavailable, majority...).Status.Problems[0].Repair, "repair the network")
	}
	c.requireReadiness(http.StatusOK, majority...)
	c.requireReadiness(http.StatusServiceUnavailable, minority...)

	c.Heal(3)
	c.Heal(4)
	recovery := c.waitForState(3, admin.StateHealthy).Recoveries[0]
	require.Equal(t, c.listNames(minority), recovery.Nodes)
	require.Zero(t, recovery.OutageSeconds)
}

func TestNodeWithoutReplicasIsAbsentUntilRemoved(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 7})
	lacksReplicas := func(member admin.Member) bool { return member.Replicas == 0 }
	members := c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
		require.Equal(t, admin.StateHealthy, overview.Status.State)
		require.Len(t, overview.Status.Nodes, c.Len())
		require.True(t, slices.ContainsFunc(overview.Status.Nodes, lacksReplicas))
	}).Status.Nodes
	stopped := slices.IndexFunc(members, lacksReplicas)
	first, second := (stopped+1)%c.Len(), (stopped+2)%c.Len()
	c.Stop(stopped)
	recoveries := c.waitForState(first, admin.StateHealthy, stopped).Recoveries
	require.NotEmpty(t, recoveries)
	require.Contains(t, recoveries[len(recoveries)-1].Nodes, members[stopped].Name)

	_, err := c.getClient(first).RemoveNode(t.Context(), members[stopped].Name, clientapi.RemoveOnly)
	require.NoError(t, err)
	overview, err := c.getClient(second).GetOverview(t.Context())
	require.NoError(t, err)
	require.Empty(t, overview.Status.Absent)
}

func TestDrainSucceedsWithThreeCopies(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 4})
	result, err := c.getClient(3).DrainNode(t.Context(), "", false)
	require.NoError(t, err)
	require.Equal(t, admin.DrainResult{Node: "node-3", Copies: 3}, result)
	for _, partition := range c.Internal(0).Map().Partitions {
		require.Len(t, partition.Voters, 3)
	}
	c.Stop(3)
	c.WaitUntilSettled()
	c.waitForWarning("^$")

	_, err = c.getClient(2).DrainNode(t.Context(), "", false)
	requireCode(t, admin.CodeRefused, err)
	require.False(t, c.Internal(2).IsDraining())
}

func TestOverviewHasTheLoadOfOtherNodes(t *testing.T) {
	const keyCount = 100
	c := startServedCluster(t, testcluster.Options{})
	for index := range keyCount {
		require.NoError(t, c.Node(1).Set(t.Context(), fmt.Sprint("key-", index), "value"))
	}
	handle, err := c.Node(1).Acquire(t.Context(), "key-7")
	require.NoError(t, err)
	repeatCall(t, time.Millisecond, func() { _, _ = handle.Get(t.Context()) })
	// After the step, the node drops data frames until its next grant (M20), so the copies must arrive first.
	c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) { require.Equal(t, keyCount, overview.Totals.Records) })
	c.Internal(2).SetWallClockOffset(time.Hour)

	c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
		require.Equal(t, []int{3, keyCount, 1}, []int{overview.Totals.ReportingNodes, overview.Totals.Records, overview.Totals.Handles})
		require.Len(t, overview.HotKeys, 1)
		hotKey, busy, wrongClock := overview.HotKeys[0], overview.Status.Nodes[1].Report, overview.Status.Nodes[2].Report
		require.Equal(t, []string{"key-7", "node-1"}, []string{string(hotKey.Key), hotKey.Node})
		require.InEpsilon(t, hotKey.OperationsPerSecond, overview.Totals.OperationsPerSecond, 0.05)
		require.InEpsilon(t, hotKey.OperationsPerSecond, busy.OperationsPerSecond, 0.05)
		require.Equal(t, []string{"v1.0.1", "http://" + c.addresses[1] + "/"}, []string{busy.Version, busy.URL})
		require.Greater(t, busy.Certificate.ExpiresAt, time.Now())
		require.NotNil(t, wrongClock.ClockOffsetSeconds)
		require.InDelta(t, time.Hour.Seconds(), *wrongClock.ClockOffsetSeconds, 1)
	})
}

func TestClusterIsNotHealthyWhileAnotherNodeRefusesRequests(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Configure: func(config *roamkv.Config) { config.MaxMemoryBytes = 100_000 }})
	handle, err := c.Node(1).Acquire(t.Context(), "large")
	require.NoError(t, err)
	require.NoError(t, handle.Set(t.Context(), strings.Repeat("x", 95_000)))
	full := c.Node(1)
	repeatCall(t, time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, _ = full.Acquire(ctx, "refused")
	})

	overview := c.waitForWarning(`node-1: its records have reached max_memory_bytes.*--max-memory-bytes.*\nnode-1: requests time out or are refused`)
	require.Equal(t, admin.StateDegraded, overview.Status.State)
}

func TestOverviewNamesNodeWithoutZone(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Configure: func(config *roamkv.Config) {
		if config.Name == "node-2" {
			config.Zone = ""
		}
	}})
	c.waitForWarning(`^node-2: no zone is set.*--zone.*$`)
}

func TestOverviewNamesNodeThatMissedRotationStep(t *testing.T) {
	var sharedDirectory string
	ownDirectory := t.TempDir()
	copyFiles := func() {
		for _, name := range []string{credentials.AuthorityCertificateFile, credentials.NodeCertificateFile, credentials.NodeKeyFile} {
			content, err := os.ReadFile(filepath.Join(sharedDirectory, name))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(ownDirectory, name), content, 0o600))
		}
	}
	c := startServedCluster(t, testcluster.Options{Configure: func(config *roamkv.Config) {
		if config.Name == "node-2" {
			sharedDirectory, config.CredentialsDir = config.CredentialsDir, ownDirectory
			copyFiles()
		}
	}})
	for _, step := range []struct {
		run      func(directory string) error
		expected string
	}{
		{credentials.Renew, "the node certificate is older than that of other nodes"},
		{credentials.AddAuthority, "ca.crt lacks the new authority"},
		{credentials.Renew, "the node certificate is still from the old authority"},
		{credentials.RemoveOldAuthorities, "ca.crt still has an old authority"},
	} {
		require.NoError(t, step.run(sharedDirectory))
		c.waitForWarning("^node-2: " + step.expected + ".*$")
		copyFiles()
		c.waitForWarning("^$")
	}
}
