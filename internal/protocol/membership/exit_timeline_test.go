package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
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
