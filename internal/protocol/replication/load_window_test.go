package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const testLoadWindow = 4

// startLoadBacklog starts keyCount loads of "key0" and so on, and delivers nothing.
func startLoadBacklog(t *testing.T, keyCount int) (c *testCluster, owner *testNode) {
	config := DefaultConfig()
	config.InitialLoadWindow, config.MinLoadWindow = testLoadWindow, 1
	c = startSetCluster(t, config, clustermap.Settings{})
	owner = c.getNode("p")
	for index := range keyCount {
		require.False(t, owner.client.Load(fmt.Sprint("key", index), 5, nil), "no other set could use the owner's slot")
	}
	return c, owner
}

// takeLoadKeys removes all packets from the network, and returns the keys of the loads among them.
func (c *testCluster) takeLoadKeys() map[string]bool {
	keys := map[string]bool{}
	for _, taken := range c.takePackets() {
		if load, isLoad := taken.decode().(*LoadRequest); isLoad {
			keys[load.Key] = true
		}
	}
	return keys
}

func noPackets(packet) bool { return false }

// K1310
func TestWaitingLoadsAreNotSentOrRetransmitted(t *testing.T) {
	c, owner := startLoadBacklog(t, 100)
	c.runFor(loadSlotTimeout/2, noPackets)
	c.switchSet("abd")
	require.Len(t, c.takeLoadKeys(), testLoadWindow)

	c.runFor(5*time.Second, allPackets)
	require.Len(t, owner.loaded, 100)
	require.Empty(t, owner.client.loadWindows.all)
}

func TestLoadWindowFollowsLatency(t *testing.T) {
	c, owner := startLoadBacklog(t, 100)
	window := owner.client.loadWindows.all[0]
	c.now += time.Second
	for range 2 * testLoadWindow {
		c.takePacket(0).deliver()
	}
	require.Equal(t, 1, window.limit)
	c.deliver(allPackets)
	require.Greater(t, window.limit, 10*testLoadWindow)
}

func TestCancelledLoadsLeaveTheirWindow(t *testing.T) {
	c, owner := startLoadBacklog(t, testLoadWindow+2)
	c.takePackets()
	owner.client.Cancel("key0")
	owner.client.Cancel("key4")
	c.tick()
	keys := c.takeLoadKeys()
	require.True(t, keys["key5"])
	require.False(t, keys["key4"])
}

func TestOldestLoadsReplaceExpiredOnes(t *testing.T) {
	c, _ := startLoadBacklog(t, 100)
	c.runFor(loadSlotTimeout+DefaultConfig().MaxRetransmitTimeout, noPackets)
	keys := c.takeLoadKeys()
	require.True(t, keys[fmt.Sprint("key", testLoadWindow)])
	require.Len(t, keys, testLoadWindow+1)
}

func TestLoadReportsItsWaitBesidePromptSet(t *testing.T) {
	_, owner := startLoadBacklog(t, testLoadWindow)
	owner.client.loadWindows.getWindow(&clustermap.Partition{}, testLoadWindow)
	require.True(t, owner.client.Load("delayed", 5, nil))
}
