package placement

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

var declarationPattern = regexp.MustCompile(`'roamkv remove (\w+) --disk-lost'`)

// loseZones expels the members of zones, one at a time, and returns their names.
func (c *testCluster) loseZones(zones string, settlesBetween bool) (names []string) {
	var absentNodes []clustermap.Member
	for _, member := range slices.Clone(c.current.Members) {
		if strings.Contains(zones, member.Zone) {
			c.apply(Input{Removed: []clustermap.Incarnation{member.Incarnation}, AbsentNodes: absentNodes})
			absentNodes, names = slices.Insert(absentNodes, 0, member), append(names, member.Name)
			if settlesBetween {
				c.runUntilStable()
			}
		}
	}
	c.runUntilStable()
	return names
}

// removeNode is the leader's part of a removal that declares no disk lost.
func (c *testCluster) removeNode(name string) {
	delta := &clustermap.Delta{BaseEpoch: c.current.Epoch, Settings: new(c.current.Settings)}
	delta.Settings.AbsentZones = PlanAbsentZones(c.current, delta, []string{name}, nil)
	c.current = mustApply(c.current, delta)
	c.runUntilStable()
}

// followAdvice runs each declaration that advice names.
func (c *testCluster) followAdvice(advice any) {
	for _, match := range declarationPattern.FindAllStringSubmatch(fmt.Sprint(advice), -1) {
		c.apply(Input{LostDisks: match[1:]})
	}
	c.runUntilStable()
}

// Each repair uses only the advice of one status.
var zoneRepairs = map[string]func(c *testCluster, lostNames []string){
	"warnings": func(c *testCluster, _ []string) { c.followAdvice(Diagnose(c.current).Warnings) },
	"waits": func(c *testCluster, _ []string) {
		if health := Diagnose(c.current); health.UnavailablePartitions > 0 {
			c.followAdvice(health.Waiting)
			require.Zero(c.t, CountPartitions(c.current).UnavailablePartitions, "%+v", health.Waiting)
		}
		c.followAdvice(Diagnose(c.current).Warnings)
	},
	"warnings after plain removals": func(c *testCluster, lostNames []string) {
		for _, name := range lostNames {
			c.removeNode(name)
		}
		c.followAdvice(Diagnose(c.current).Warnings)
	},
	"start of one node": func(c *testCluster, lostNames []string) {
		c.joinZones(lostNames[0])
		c.runUntilStable()
		c.followAdvice(Diagnose(c.current))
	},
}

func TestAdviceForLostZonesRestoresWrites(t *testing.T) {
	// The zones after the slash are lost.
	for _, layout := range []string{"aa/b", "aaa/b", "aa/bb", "aaa/bb", "aaaa/bb", "aaaaa/bb", "aaa/bbb", "aaa/bc", "aaaa/bbcc", "aabb/c", "aabb/cc", "aaab/ccc", "aabbcc/dd"} {
		for _, settlesBetween := range []bool{false, true} {
			for name, repair := range zoneRepairs {
				t.Run(fmt.Sprint(layout, " ", settlesBetween, " ", name), func(t *testing.T) {
					t.Parallel()
					remaining, lost, _ := strings.Cut(layout, "/")
					c := newZonedCluster(t, remaining+lost)
					repair(c, c.loseZones(lost, settlesBetween))

					health := Diagnose(c.current)
					require.NotContains(t, fmt.Sprint(health.Warnings), "no running node")
					health.Warnings, health.IndispensableNodes = nil, nil
					require.Equal(t, Health{IsPlaced: true, IsSettled: true, ToleratedFailures: min(replicaCount, len(c.current.Members)) - 1}, health)
				})
			}
		}
	}
}

func TestZoneCountsUntilEachOfItsNodesIsRemoved(t *testing.T) {
	for _, order := range [][]string{{"c0", "c1"}, {"c1", "c0"}} {
		c := newZonedCluster(t, "aabbcc")
		c.loseZones("c", true)
		c.removeNode(order[0])
		require.EqualValues(t, 3, c.current.GetZoneRule())
		require.Contains(t, Diagnose(c.current).Warnings, "zone c has no running node; start one, or if the zone is permanently gone, run 'roamkv remove "+order[1]+" --disk-lost', which loses no acknowledged write")
		c.removeNode(order[1])
		require.EqualValues(t, 2, c.current.GetZoneRule())
	}
}
