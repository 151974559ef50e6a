package faulttest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/mutation"
)

// buildProxyingBinaries returns a directory of executables that proxy their writes
// (R13) in a cluster of any size, under any load.
func buildProxyingBinaries(t *testing.T) (outputDirectory string) {
	rootDirectory, err := filepath.Abs("../../internal")
	require.NoError(t, err)
	overlayPath, err := mutation.WriteOverlay(rootDirectory, t.TempDir(), []mutation.Patch{
		{Path: "replication/proxy.go", Old: "c.config.MinProxyMemberCount", New: "0"},
		{Path: "replication/proxy.go", Old: "c.config.MinProxyRequestCount", New: "0"},
	})
	require.NoError(t, err)
	outputDirectory = t.TempDir()
	require.NoError(t, buildBinaries(outputDirectory, "-overlay", overlayPath))
	return outputDirectory
}

// Each fault strikes while a partner's acknowledgement is on its way to a proxy.
func TestProxiedWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("the fault suite does not run with -short")
	}
	directory := buildProxyingBinaries(t)
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) {
			options := clusterOptions{nodeCount: 7, zoneCount: 3, durability: durability, binaryDirectory: directory}
			runScenario(t, options, func(c *cluster) {
				for _, inject := range []func(message){
					func(reply message) { reply.to.kill() },
					func(reply message) { reply.from.kill() },
					func(reply message) { reply.to.pause() },
					func(reply message) { c.network.setLinks([]*node{reply.from}, []*node{reply.to}, linkDelaying) },
				} {
					hasFired := c.network.armTrigger(func(m message) bool { return m.hasType("replication.ProxiedReply") }, inject)
					c.waitUntil("a partner acknowledges a write", hasFired)
					time.Sleep(faultDuration)
					c.repairAll()
					c.waitForProgress()
				}
			})
		})
	}
}
