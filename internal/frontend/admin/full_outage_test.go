package admin_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
	"github.com/roamkv/roamkv/server"
)

// restartAsIfStoppedAt backdates the last lease of the nodes.
func (c *servedCluster) restartAsIfStoppedAt(stoppedAt time.Time, indexes ...int) {
	backdate := func(t require.TestingT) {
		for _, index := range indexes {
			require.NoError(t, os.Chtimes(filepath.Join(c.Config(index).DataDir, "last-lease"), stoppedAt, stoppedAt))
		}
	}
	require.EventuallyWithT(c.t, func(t *assert.CollectT) { backdate(t) }, testcluster.Timeout, testcluster.PollInterval)
	c.Stop(indexes...)
	backdate(c.t)
	c.StartNodes(indexes...)
	for _, index := range indexes {
		c.serveNode(index, server.Config{NoPassword: true})
	}
}

func TestOutageOfAllNodesIsDated(t *testing.T) {
	c := startServedCluster(t, testcluster.Options{})
	stoppedAt := time.Now().Add(-time.Hour).Truncate(time.Second)
	c.restartAsIfStoppedAt(stoppedAt, 0)
	for _, recovery := range c.waitForState(0, admin.StateHealthy).Recoveries {
		require.Less(t, recovery.OutageSeconds, time.Hour.Seconds(), "the absence of one node counts as an outage")
	}

	c.restartAsIfStoppedAt(stoppedAt, 0, 1, 2)
	for index := range c.Len() {
		c.waitForOverview(index, func(t *assert.CollectT, overview admin.Overview) {
			require.NotEmpty(t, overview.Recoveries)
			outage := overview.Recoveries[0]
			require.WithinDuration(t, stoppedAt, outage.StartedAt, 0)
			require.GreaterOrEqual(t, outage.OutageSeconds, time.Hour.Seconds())
			require.LessOrEqual(t, outage.DurationSeconds, time.Since(stoppedAt).Seconds())
			require.Equal(t, []string{"node-0", "node-1", "node-2"}, outage.Nodes)
		})
	}
}
