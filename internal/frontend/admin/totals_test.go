package admin_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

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

	// The estimate is inexact while the reports are from an earlier map.
	c.waitForOverview(0, func(t *assert.CollectT, overview admin.Overview) {
		require.Equal(t, admin.StateHealthy, overview.Status.State)
		require.Equal(t, c.Len(), overview.Totals.ReportingNodes)
		require.Greater(t, overview.Totals.ReplicaRecords, 3*keyCount+keyCount/2)
		require.LessOrEqual(t, overview.Totals.Records, keyCount)
		require.GreaterOrEqual(t, overview.Totals.Records, keyCount*2/3, "a write can have missed one voter")
	})
}
