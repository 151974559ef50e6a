package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestDemotedNodeAcceptsUnlessMostMembersAreHealthy(t *testing.T) {
	members := []clustermap.Member{{Incarnation: 1, Demotion: clustermap.SlowDisk}, {Incarnation: 2}, {Incarnation: 3}}
	require.True(t, isAmongFewDemoted(1, members))
	require.False(t, isAmongFewDemoted(2, members))

	members[1].Demotion = clustermap.Late
	require.True(t, isAmongFewDemoted(1, members))
	require.False(t, isAmongFewDemoted(2, members))

	members[1].Draining = true
	require.False(t, isAmongFewDemoted(1, members))

	members[1].Draining, members[2].Demotion = false, clustermap.Slow
	require.False(t, isAmongFewDemoted(1, members))
}
