package membership

import (
	"fmt"
	"math/big"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// electionModel has what the layer does for one layout of zones.
type electionModel struct {
	nodeCount, coordinatorCount        int
	zoneSizes, zoneCoordinatorCounts   map[string]int
	toleratedCount, toleratedAtRestart int
}

// newElectionModel measures how many coordinators can be down while the others elect a leader.
func newElectionModel(t *testing.T, zones string) *electionModel {
	c := startZonedCluster(t, zones)
	coordinators := c.filterNodes(func(node *testNode) bool { return node.layer.coordinator != nil })
	m := &electionModel{nodeCount: len(zones), coordinatorCount: len(coordinators), zoneSizes: map[string]int{}, zoneCoordinatorCounts: map[string]int{}}
	for _, node := range c.nodes {
		m.zoneSizes[node.zone]++
	}
	for _, node := range coordinators {
		m.zoneCoordinatorCounts[node.zone]++
	}
	for isRestart, toleratedCount := range map[bool]*int{false: &m.toleratedCount, true: &m.toleratedAtRestart} {
		for failedCount := 1; failedCount < len(coordinators); failedCount++ {
			c := startZonedCluster(t, zones)
			failed := c.filterNodes(func(node *testNode) bool { return node.layer.coordinator != nil })[:failedCount]
			for _, node := range failed {
				node.crash()
			}
			if isRestart {
				c.restartAllExcept(failed...)
			}
			if c.run(3 * time.Second); c.findLeader() == nil {
				break
			}
			*toleratedCount = failedCount
		}
	}
	return m
}

// describeShare returns the share of the failures of up to one zone and of nodeCount other nodes that leave no leader.
func (m *electionModel) describeShare(hasZone bool, nodeCount int, isRestart bool) string {
	toleratedCount, zones := m.toleratedCount, map[string]int{"": 0}
	if isRestart {
		toleratedCount = m.toleratedAtRestart
	}
	if hasZone {
		zones = m.zoneSizes
	}
	var blockingCount, totalCount int64
	for zone, size := range zones {
		coordinatorCount := m.coordinatorCount - m.zoneCoordinatorCounts[zone]
		for failedCount := range nodeCount + 1 {
			count := new(big.Int).Binomial(int64(coordinatorCount), int64(failedCount)).Int64() *
				new(big.Int).Binomial(int64(m.nodeCount-size-coordinatorCount), int64(nodeCount-failedCount)).Int64()
			if totalCount += count; failedCount+m.zoneCoordinatorCounts[zone] > toleratedCount {
				blockingCount += count
			}
		}
	}
	if blockingCount == 0 {
		return "None"
	}
	percentage, _ := strconv.ParseFloat(fmt.Sprintf("%.2g", 100*float64(blockingCount)/float64(totalCount)), 64)
	return strconv.FormatFloat(percentage, 'f', -1, 64) + "%"
}

func TestManualHasSharesOfFailuresWithoutLeader(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 240 nodes several times")
	}
	manual, err := os.ReadFile("../../../docs/guarantees.md")
	require.NoError(t, err)
	var models []*electionModel
	for _, zones := range []string{"abc", "abca", "abcabc", strings.Repeat("abc", 3), strings.Repeat("abc", 8), strings.Repeat("abcdefghijkl", 20)} {
		models = append(models, newElectionModel(t, zones))
	}
	table := "| Coordinators |"
	for _, model := range models {
		table += fmt.Sprintf(" %d |", model.coordinatorCount)
	}
	for _, kind := range []struct {
		name               string
		nodeCount          int
		hasZone, isRestart bool
	}{
		{name: "One node", nodeCount: 1},
		{name: "One zone", hasZone: true},
		{name: "Two nodes", nodeCount: 2},
		{name: "Three nodes", nodeCount: 3},
		{name: "One zone and one node", nodeCount: 1, hasZone: true},
		{name: "All, and one node stays down", nodeCount: 1, isRestart: true},
		{name: "All, and two stay down", nodeCount: 2, isRestart: true},
		{name: "All, and one zone stays down", hasZone: true, isRestart: true},
	} {
		table += "\n| " + kind.name + " |"
		for _, model := range models {
			table += " " + model.describeShare(kind.hasZone, kind.nodeCount, kind.isRestart) + " |"
		}
	}
	require.True(t, strings.Contains(string(manual), table+"\n"), "docs/guarantees.md lacks these rows:\n%s", table)
}
