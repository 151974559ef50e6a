package admin_test

import (
	"fmt"
	"net/url"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

const waitingPartitionCount = 16

// stoppedCluster has stopped with one record in each partition, so that an estimate of their number has no sampling error.
type stoppedCluster struct {
	*servedCluster
	// key is in a partition whose voters are pair, which are no coordinators, and third.
	key   string
	pair  []int
	third int
}

func stopClusterWithRecords(t *testing.T) *stoppedCluster {
	// The leader restarts the 5 s of a declaration whenever its request is late by a lease.
	options := testcluster.Options{Nodes: 8, Partitions: waitingPartitionCount, Settings: testcluster.LongLease}
	c := &stoppedCluster{servedCluster: &servedCluster{testcluster.Start(t, options), t, map[int]string{}}}
	coordinators, others := c.splitByRole()
	for index, isWritten := 0, map[int]bool{}; len(isWritten) < waitingPartitionCount; index++ {
		key := fmt.Sprint(index)
		location, err := c.Node(0).Locate(t.Context(), key)
		require.NoError(t, err)
		if isWritten[location.Partition] {
			continue
		}
		require.NoError(t, c.Node(0).Set(t.Context(), key, "value"))
		isWritten[location.Partition] = true
		voters := slices.DeleteFunc(slices.Concat(others, coordinators), func(index int) bool { return !slices.Contains(location.Replicas, c.Config(index).Name) })
		if slices.Contains(others, voters[1]) {
			c.key, c.pair, c.third = key, voters[:2], voters[2]
		}
	}
	require.NotEmpty(t, c.key, "no partition has two voters that are no coordinators")
	c.StopAll()
	return c
}

// startWithout returns the first overview of third in which both nodes of pair are awaited.
func (c *stoppedCluster) startWithout(absent ...int) admin.Overview {
	for index := range c.Len() {
		if !slices.Contains(absent, index) {
			c.StartNodes(index)
			c.serveNode(index, server.Config{NoPassword: true})
		}
	}
	return c.waitForOverview(c.third, func(t *assert.CollectT, overview admin.Overview) {
		require.Len(t, overview.Status.Health.Waiting, len(c.pair))
		require.Len(t, overview.Status.Nodes, c.Len()-len(absent))
		require.Equal(t, c.Len()-len(absent), overview.Totals.ReportingNodes)
		require.True(t, c.Internal(c.third).HasLease())
	})
}

func TestDeclaringDisksLostEndsWaitAfterFullOutage(t *testing.T) {
	t.Parallel()
	c := stopClusterWithRecords(t)
	overview, client := c.startWithout(c.pair...), c.getClient(c.third)
	require.Equal(t, admin.StateUnavailable, overview.Status.State)
	require.Zero(t, overview.Status.Health.ToleratedFailures)
	require.LessOrEqual(t, overview.Totals.Records, waitingPartitionCount)
	require.Positive(t, overview.Totals.Records)
	c.requireDrainRefused(c.third, false)

	for _, waiting := range overview.Status.Health.Waiting {
		require.Contains(t, waiting.Advice, "leaves one disk")
		_, err := client.RemoveNode(t.Context(), waiting.Node, clientapi.DeclareDiskLost)
		require.NoError(t, err)
	}
	// The last disk could have been old (R23).
	waitForStatus(t, client, func(status admin.Status) bool { return status.Health.IsSettled && status.DataLoss.Partitions > 0 })
	callUntilAvailable(t, func() (admin.Action, error) {
		_, err := client.AcknowledgeDataLoss(t.Context())
		return admin.Action{}, err
	})
	status := waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy })
	require.Equal(t, 2, status.Health.ToleratedFailures)
	record, err := client.GetRecord(t.Context(), url.Values{"key": {c.key}})
	require.NoError(t, err)
	require.EqualValues(t, "value", *record.Value)
}

func TestMemberWhoseDiskIsDeclaredLostIsNotRemoved(t *testing.T) {
	t.Parallel()
	c := stopClusterWithRecords(t)
	emptied := c.Config(c.pair[0])
	require.NoError(t, os.RemoveAll(emptied.DataDir))
	c.startWithout(c.pair[1])

	client := c.getClient(c.third)
	_, err := client.RemoveNode(t.Context(), emptied.Name, clientapi.AcceptDataLoss)
	require.NoError(t, err)
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.NotNil(t, status.FindMember(emptied.Name))
	require.Empty(t, status.Removed)
}
