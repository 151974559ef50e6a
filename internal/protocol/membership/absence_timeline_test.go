package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/knownissue"
)

func TestRestartedNodeCountsEarlierAbsence(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	observer, restarted := c.listPlainMembers()[0], c.listPlainMembers()[1]
	process := restarted.self
	c.measureExits(restarted)
	c.run(16 * time.Second)

	restarted.start()
	c.waitUntilStable()
	c.run(time.Second)

	expected, actual := observer.layer.GetTimeline().GetAbsentSince(process, 0), restarted.layer.GetTimeline().GetAbsentSince(process, 0)
	require.Less(t, expected, observer.layer.GetTimeline().GetConfirmedTime()-15_000)
	require.GreaterOrEqual(t, actual, expected-1000)
	knownissue.ExpectFailure(t, "K704", func(t knownissue.T) { require.LessOrEqual(t, actual, expected+1000) })
}
