package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartedNodeCountsEarlierAbsence(t *testing.T) {
	for name, listRestarted := range map[string]func(*cluster) []*testNode{
		"member":      func(c *cluster) []*testNode { return c.listPlainMembers()[1:2] },
		"two members": func(c *cluster) []*testNode { return c.listPlainMembers()[1:3] },
		"leader":      func(c *cluster) []*testNode { return []*testNode{c.findLeader()} },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 8)
			c.waitUntilPlacedAndStable()
			observer, restarted := c.listPlainMembers()[0], listRestarted(c)
			process := restarted[0].self
			for _, n := range restarted {
				n.crash()
			}
			c.run(20 * time.Second)

			for _, n := range restarted {
				n.start()
			}
			c.waitUntilStable()
			c.run(time.Second)

			expected := observer.layer.GetTimeline().GetAbsentSince(process, 0)
			require.Less(t, expected, observer.layer.GetTimeline().GetConfirmedTime()-15_000)
			for _, n := range restarted {
				require.InDelta(t, expected, n.layer.GetTimeline().GetAbsentSince(process, 0), 1000)
			}
		})
	}
}

// N6
func TestRestartOfOneNodeIsNoOutage(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	observer, restarted := c.listPlainMembers()[0], c.listPlainMembers()[1]
	restarted.crash()
	c.run(20 * time.Second)

	restarted.start()
	c.waitUntilStable()

	require.InDelta(t, observer.layer.GetTimeline().GetAvailableSince(0), restarted.layer.GetTimeline().GetAvailableSince(0), 1000)
}
