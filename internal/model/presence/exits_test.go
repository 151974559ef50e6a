package presence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestRepeatedReportsDisplaceNoExit(t *testing.T) {
	timeline := NewTimeline(time.Second)
	for process := range clustermap.Incarnation(maxExitCount + 1) {
		timeline = timeline.WithRemoval(process+1, clustermap.ReasonLeft).WithExits(Exits{process + 1})
	}

	require.Len(t, timeline.GetExits(), maxExitCount)
	require.False(t, timeline.HasExited(1))
	require.True(t, timeline.HasExited(2))
}

func TestExitsOutlastStepBackOfTime(t *testing.T) {
	timeline := NewTimeline(time.Second).WithRemoval(1, clustermap.ReasonLeft)

	require.True(t, timeline.WithGrant(Grant{Time: 100_000}).WithGrant(Grant{Time: 1000}).HasExited(1))
}
