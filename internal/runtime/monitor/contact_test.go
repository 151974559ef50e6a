package monitor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

func TestContactSampleTellsSidesOfSplitApart(t *testing.T) {
	const memberCount, homeCount, zoneCount = 1000, 500, 5
	view := &ClusterView{Map: new(clustermap.Map), SilentSince: map[clustermap.Incarnation]time.Time{}}
	for index := range memberCount {
		view.Map.Members = append(view.Map.Members, clustermap.Member{Incarnation: clustermap.Incarnation(index + 1), Zone: fmt.Sprint(index % zoneCount)})
		if index < homeCount {
			view.Map.Partitions = append(view.Map.Partitions, &clustermap.Partition{Home: clustermap.Incarnation(index + 1)})
		}
	}
	requireContact := func(expected bool, lastReachableZone string) {
		for _, self := range view.Map.Members {
			sample, answerCount := selectContactSample(view, self.Incarnation), 0
			require.Len(t, sample, contactSampleSize)
			for _, member := range sample {
				require.LessOrEqual(t, int(member.Incarnation), homeCount)
				if member.Zone <= lastReachableZone {
					answerCount++
				}
			}
			require.Equal(t, expected, impliesMajority(answerCount, len(sample)), "member %d reaches the zones up to %q", self.Incarnation, lastReachableZone)
		}
	}

	requireContact(false, "")
	requireContact(false, "1")
	requireContact(true, "2")

	for _, member := range view.Map.Members {
		if member.Zone > "0" {
			view.SilentSince[member.Incarnation] = time.Now()
		}
	}
	requireContact(true, "0")
}
