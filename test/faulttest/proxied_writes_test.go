package faulttest

import (
	"testing"
	"time"

	"github.com/roamkv/roamkv/internal/testing/mutation"
	"github.com/roamkv/roamkv/internal/testing/release"
)

// proxyingPatches make the second release proxy its writes (R13) in a cluster of any size, under any load.
var proxyingPatches = []mutation.Patch{
	{Scope: "protocol/replication", Old: "c.config.MinProxyMemberCount", New: "0"},
	{Scope: "protocol/replication", Old: "c.config.MinProxyRequestCount", New: "0"},
}

// Three nodes run the second release. Each fault strikes while a partner's acknowledgement
// is on its way to a proxy of this release.
func TestProxiedWrites(t *testing.T) {
	previousDirectory := buildPreviousRelease(t, release.SecondCommit, proxyingPatches...)
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) {
			c := createCluster(t, clusterOptions{nodeCount: 7, zoneCount: 3, durability: durability, binaryDirectory: previousDirectory})
			c.history.hasPreviousRelease = true
			for _, n := range c.nodes[3:] {
				n.binaryDirectory = binaryDirectory
			}
			c.repairAll()
			c.runRound(func(c *cluster) {
				for _, inject := range []func(message){
					func(reply message) { reply.to.kill() },
					func(reply message) { reply.from.kill() },
					func(reply message) { reply.to.pause() },
					func(reply message) { c.network.setLinks([]*node{reply.from}, []*node{reply.to}, linkDelaying) },
				} {
					hasFired := c.network.armTrigger(func(m message) bool {
						return m.to.binaryDirectory == binaryDirectory && m.hasType("replication.ProxiedReply")
					}, inject)
					c.waitUntil("a partner acknowledges a write", hasFired)
					time.Sleep(faultDuration)
					c.repairAll()
					c.waitForProgress()
				}
			})
		})
	}
}
