package admin_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

func TestRecordsAreNotOvercountedWhilePartitionsWaitForDisk(t *testing.T) {
	const partitionCount = 16
	c := startServedCluster(t, testcluster.Options{Nodes: 4, Partitions: partitionCount})
	// With one record in each partition, the estimate has no sampling error.
	for index, isWritten := 0, map[int]bool{}; len(isWritten) < partitionCount; index++ {
		location, err := c.Node(0).Locate(t.Context(), fmt.Sprint(index))
		require.NoError(t, err)
		if !isWritten[location.Partition] {
			require.NoError(t, c.Node(0).Set(t.Context(), fmt.Sprint(index), "value"))
			isWritten[location.Partition] = true
		}
	}
	coordinators, _ := c.splitByRole()
	coordinators = coordinators[:3]
	c.StopAll()
	c.StartNodes(coordinators...)
	c.serveNode(coordinators[0], server.Config{NoPassword: true})

	overview := c.waitForOverview(coordinators[0], func(t *assert.CollectT, overview admin.Overview) {
		require.Len(t, overview.Status.Health.Waiting, 1)
		require.Equal(t, len(coordinators), overview.Totals.ReportingNodes)
	})
	// A write can have missed one voter, so the estimate can be lower.
	require.LessOrEqual(t, overview.Totals.Records, partitionCount)
	require.Positive(t, overview.Totals.Records)
}

func TestNonMemberCountsFailuresThatItsMapLacks(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{Nodes: 4})
	require.NoError(t, c.Node(3).Drain(t.Context()))
	c.Stop(0, 1, 2)

	c.waitForOverview(3, func(t *assert.CollectT, overview admin.Overview) {
		status := overview.Status
		require.Equal(t, status.Partitions, status.Health.UnavailablePartitions)
		require.Contains(t, strings.Join(status.Health.Warnings, "\n"), "not running: node-0, node-1, node-2;")
	})
}

func TestCopiesOfFormerVoterAreNotCountedAsRecords(t *testing.T) {
	t.Parallel()
	const keyCount = 200
	c := startServedCluster(t, testcluster.Options{})
	for index := range keyCount {
		require.NoError(t, c.Node(0).Set(t.Context(), fmt.Sprint(index), "value"))
	}
	c.Add()

	overview := c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
		require.Equal(t, admin.StateHealthy, overview.Status.State)
		require.Greater(t, overview.Totals.ReplicaRecords, 3*keyCount+keyCount/2)
	})
	require.LessOrEqual(t, overview.Totals.Records, keyCount)
	require.GreaterOrEqual(t, overview.Totals.Records, keyCount*2/3, "a write can have missed one voter")
}
