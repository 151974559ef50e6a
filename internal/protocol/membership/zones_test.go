package membership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership/member"
)

func useDefaultZone(config *Config) { config.HasDefaultZone = true }

func (c *cluster) requireZoneRefusal(node *testNode) {
	c.waitUntil("the join fails", func() bool { return errors.Is(node.layer.Status().JoinError, member.ErrZoneRequired) })
	require.Nil(c.t, c.latestMap.FindMemberByName(node.name))
}

func TestFourthZoneMustBeConfigured(t *testing.T) {
	c := newCluster(t, 1, 3, useDefaultZone)
	c.startAll()
	c.waitUntilStable()
	c.addNode(c.nodes[1].zone).start()
	c.waitUntilStable()

	added := c.addNode("fourth")
	for range 2 {
		added.start()
		c.requireZoneRefusal(added)
		added.crash()
	}
	c.configure = nil
	added.start()
	c.waitUntilStable()
	require.Len(t, c.latestMap.Members, 5)
}

func TestNewClusterWithoutZonesAdmitsOnlyItsCoordinators(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, 6, useDefaultZone)
		c.startAll()
		c.run(5 * time.Second)
		for _, node := range c.nodes[3:] {
			c.requireZoneRefusal(node)
		}
		require.Len(t, c.latestMap.Members, 3)
	}
}

func TestFormerMembersRestartWithoutZones(t *testing.T) {
	c := startCluster(t, 5)
	c.configure = useDefaultZone
	added := c.addNode(c.nodes[0].zone)
	added.start()
	c.waitUntilStable()
	c.run(time.Second)

	c.crashAll()
	added.zone = "renamed host"
	c.startAll()
	c.waitUntilStable()
	require.Len(t, c.latestMap.Members, 6)
}
