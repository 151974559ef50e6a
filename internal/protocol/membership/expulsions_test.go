package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

func TestFullMapRecordsSkippedRemovals(t *testing.T) {
	c := startCluster(t, 7)
	c.waitUntilPlacedAndStable()
	observer, failedNode := c.listPlainMembers()[0], c.listPlainMembers()[1]
	epoch, incarnation := observer.current.Epoch, failedNode.self
	c.isolate(observer)
	failedNode.crashWithWatcher()()
	c.waitUntil("the member is expelled", func() bool { return !c.latestMap.IsMember(incarnation) })

	observer.layer.InstallFullMap(c.latestMap, messages.Position{})
	require.False(t, observer.layer.ListExpulsions(epoch).HasGap)
	removals := observer.layer.ListExpulsions(epoch).Expulsions
	require.Len(t, removals, 1)
	require.Equal(t, failedNode.name, removals[0].Name)
	require.Equal(t, "unknown", removals[0].Reason.String())
	require.Empty(t, observer.layer.ListExpulsions(removals[0].Epoch).Expulsions)
}
