package faulttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// M26, M28, L16. Most members leave at once, while the latest writes of their records are only in their logs.
func TestMostEphemeralNodesLeaveAtOnce(t *testing.T) {
	options := newLoggingOptions(3, roamkv.DiskDurability)
	options.ephemeralCount, options.bypassesProxies = 6, true
	runScenario(t, options, func(c *cluster) {
		stable, leaving := c.nodes[:options.nodeCount], c.nodes[options.nodeCount+1:]
		for _, stopNodes := range []func(...*node){c.beginDrains, c.killTogether} {
			before := c.waitUntilLogging()
			written, stop := c.startCounters()
			stopNodes(leaving...)
			written.selectByOwner(stable...).waitForWrites(c)
			for _, n := range leaving {
				n.waitForExit()
			}
			stop()
			written.takeOver(c)

			after := c.waitUntilLogging()
			require.Empty(t, after.Absent)
			for _, member := range slices.Concat(before.Nodes, after.Nodes) {
				c.requireRolesOfKind(member)
			}
			c.repairAll()
		}
	})
}

func (c *cluster) requireRolesOfKind(member admin.Member) {
	require.Equal(c.t, c.findNode(member.Name).isEphemeral, member.IsEphemeral, member.Name)
	if member.IsEphemeral {
		require.False(c.t, member.IsCoordinator || member.Homes > 0 || member.Replicas > 0, "the ephemeral member %+v has a role", member)
	}
	for _, name := range member.LogHolders {
		require.False(c.t, c.findNode(name).isEphemeral, "%s holds the log of %s", name, member.Name)
	}
}

// M28. The map forgets a paused node, which then finds that another has its records.
func TestForgottenEphemeralNodeReturns(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 3, ephemeralCount: 2, bypassesProxies: true}, func(c *cluster) {
		paused := c.nodes[3:]
		written, stop := c.startCounters()
		for _, n := range paused {
			n.pause()
		}
		c.waitUntil("the map has forgotten the paused nodes", func() bool {
			status := c.nodes[0].getStatus()
			return status.State == admin.StateHealthy && len(status.Nodes) == 3 && status.Health.Logs == 0
		})
		for _, k := range written.selectByOwner(paused...) {
			c.nodes[0].openSession(k.key)
		}
		c.repairAll()
		stop()
	})
}
