package admin_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

func TestAdviceForLostZoneRestoresWrites(t *testing.T) {
	t.Parallel()
	cluster, client := startZonedCluster(t, "aaaabb")
	cluster.Stop(4)
	waitForStatus(t, client, func(status admin.Status) bool { return len(status.Nodes) == 5 && status.Health.IsSettled })
	// The stop of one node would now block all writes.
	waitForStatus(t, client, func(status admin.Status) bool {
		return status.State == admin.StateDegraded && strings.Contains(fmt.Sprint(status.Problems), "no write can commit without node-5")
	})
	cluster.Stop(5)
	status := waitForStatus(t, client, func(status admin.Status) bool {
		return len(status.Nodes) == 4 && strings.Contains(fmt.Sprint(status.Problems), "with --disk-lost for node-4, node-5")
	})
	index := slices.IndexFunc(status.Health.Warnings, func(warning string) bool { return strings.Contains(warning, "zone b has no running node") })
	require.NotEqual(t, -1, index)

	for _, match := range regexp.MustCompile(`'roamkv remove (\S+) --disk-lost'`).FindAllStringSubmatch(status.Health.Warnings[index], -1) {
		callUntilAvailable(t, func() (admin.Action, error) {
			return client.RemoveNode(t.Context(), match[1], clientapi.DeclareDiskLost)
		})
	}

	waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy && len(status.Absent) == 0 })
	require.Eventually(t, func() bool { return cluster.Node(0).Set(t.Context(), "key", "value") == nil }, testcluster.Timeout, testcluster.PollInterval)
}

func TestZoneDoesNotAwaitNodeThatWasRemovedEarlier(t *testing.T) {
	t.Parallel()
	cluster, client := startZonedCluster(t, "aabbcc")
	for _, index := range []int{5, 4} {
		cluster.Stop(index)
		waitForStatus(t, client, func(status admin.Status) bool { return len(status.Nodes) == index && status.Health.IsSettled })
		_, err := client.RemoveNode(t.Context(), cluster.Config(index).Name, clientapi.RemoveOnly)
		require.NoError(t, err)
		waitForStatus(t, client, func(status admin.Status) bool { return status.State == admin.StateHealthy })
	}
}
