package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestTimelineTellsExitFromSilence(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	observer, exited, silent := c.listFollowers()[0], c.listPlainMembers()[0], c.listPlainMembers()[1]
	exitedProcess, silentProcess := exited.layer.maps.self, silent.layer.maps.self
	c.measureExits(exited)
	silent.crash()
	c.waitUntilExpelled(silentProcess)

	require.True(t, observer.layer.GetTimeline().HasExited(exitedProcess))
	require.False(t, observer.layer.GetTimeline().HasExited(silentProcess))
}

func TestTimelineCountsOrderlyDepartureAsExit(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	observer, leaving := c.listFollowers()[0], c.listPlainMembers()[0]
	process := leaving.layer.maps.self

	leaving.layer.Leave()
	c.waitUntil("the observer sees the departure", func() bool { return !observer.layer.maps.current.IsMember(process) })

	require.True(t, observer.layer.GetTimeline().HasExited(process))
}

func TestRestartedNodeKnowsOfEarlierDeparture(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	leaving, restarted := c.listPlainMembers()[0], c.listPlainMembers()[1]
	process := leaving.layer.maps.self
	leaving.layer.Leave()
	c.waitUntil("the node has left", leaving.layer.HasLeft)
	leaving.crash()

	restarted.restartWithDisk(restarted.disk)
	c.waitUntilStable()

	knownissue.ExpectFailure(t, "K680", func(t knownissue.T) { require.True(t, restarted.layer.GetTimeline().HasExited(process)) })
}
