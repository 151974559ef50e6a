package knownissues

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedReadsOfBlockedKeysLeaveNoRecords(t *testing.T) {
	const keyCount = 1000
	c := startCluster(t, clusterOptions{nodeCount: 9, serveFlags: []string{"--timeout", "2s", "--idle-release", "1s"}})
	_, voters := c.findKeyWithFewCoordinators()
	server := c.listRunning(voters...)[0]
	c.killVoters(server, voters)
	replies := server.connect().attemptPipeline(buildCommands("GET", listKeys("device", keyCount))...)
	require.True(t, slices.ContainsFunc(replies, isError))

	var ownedCount int
	pollUntil(15*time.Second, func() bool {
		ownedCount = int(server.readMetric("roamkv_owned_records"))
		return ownedCount == 0
	})
	require.Less(t, ownedCount, keyCount/20)
}
