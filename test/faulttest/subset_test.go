package faulttest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// minVoterCount is the fewest nodes that store copies, whatever --nodes-per-voter is.
const minVoterCount = 6

func (c *cluster) listVoters(status admin.Status) (voters []*node) {
	for _, member := range status.Nodes {
		if member.Replicas > 0 {
			voters = append(voters, c.findNode(member.Name))
		}
	}
	return voters
}

func (c *cluster) listZone(zone string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.zone != zone })
}

// Six of nine nodes store copies, two in each zone.
func TestVotersOnSubset(t *testing.T) {
	t.Parallel()
	scripts := map[string]func(c *cluster, voter *node){
		"lost voter": func(c *cluster, voter *node) {
			voter.isRetired = true
			voter.kill()
			// While the replacement is demoted, the other voter of its zone has all of that zone's copies.
			status, copyCounts := c.waitUntilHealthy(), map[string]int{}
			for _, member := range status.Nodes {
				copyCounts[member.Zone] += member.Replicas
			}
			require.Equal(c.t, map[string]int{"zone-0": status.Partitions, "zone-1": status.Partitions, "zone-2": status.Partitions}, copyCounts)
			c.pinLayout()
			c.waitUntil("the voter is replaced", func() bool { return len(c.listVoters(c.waitUntilHealthy())) == minVoterCount })
			// Every write now needs the replacement or the third zone.
			c.killTogether(c.listZone(pickOne(excludeNodes(c.nodes, c.listZone(voter.zone)...)).zone)...)
			c.waitForProgress()
		},
		"lost zone and full restart": func(c *cluster, voter *node) {
			zone := c.listZone(voter.zone)
			c.killTogether(zone...)
			c.waitForProgress()
			c.repairAll()

			c.killTogether(zone...)
			c.killAll()
			voter.wipeDisk()
		},
	}
	for _, durability := range durabilities {
		for name, script := range scripts {
			t.Run(string(durability)+"/"+name, func(t *testing.T) {
				options := clusterOptions{nodeCount: 9, zoneCount: 3, nodesPerVoter: 4, durability: durability, crashInterval: getCrashInterval(durability), pinsLayout: true}
				runScenario(t, options, func(c *cluster) {
					voters := c.listVoters(c.waitUntilHealthy())
					require.Len(t, voters, minVoterCount)
					script(c, pickOne(voters))
				})
			})
		}
	}
}
