package placement

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// failureModel applies R8 and L8 to sets of failed nodes.
type failureModel struct {
	// current is the map before the failure. In restarted, every node has a new process.
	current, restarted *clustermap.Map
	// partitionCounts has one partition for each set of voters, and the number that share it.
	partitionCounts map[*clustermap.Partition]int
	// partitionsByVoter has those partitions for each node, and logsByHolder its logs.
	partitionsByVoter map[string][]*clustermap.Partition
	logsByHolder      map[string][]*clustermap.Log
}

func newFailureModel(t *testing.T, joiners []Joiner) *failureModel {
	c := newLoggingCluster(t, joiners, 4096)
	f := &failureModel{
		current: c.current, partitionCounts: map[*clustermap.Partition]int{},
		partitionsByVoter: map[string][]*clustermap.Partition{}, logsByHolder: map[string][]*clustermap.Log{},
	}
	f.restarted = mustApply(c.current, planMembers(c.current, Input{Removed: c.findIncarnations(listNames(joiners)...), Joiners: joiners}))
	representatives := map[string]*clustermap.Partition{}
	for _, partition := range c.current.Partitions {
		voters := fmt.Sprint(listReplicaNames(partition.Voters))
		if representatives[voters] == nil {
			representatives[voters] = partition
			for _, voter := range partition.Voters {
				f.partitionsByVoter[voter.Name] = append(f.partitionsByVoter[voter.Name], partition)
			}
		}
		f.partitionCounts[representatives[voters]]++
	}
	for index, log := range c.current.Logs {
		for _, holder := range log.Holders {
			f.logsByHolder[holder.Name] = append(f.logsByHolder[holder.Name], &c.current.Logs[index])
		}
	}
	return f
}

// assess returns the number of partitions that wait for the failed nodes, and whether a log does.
func (f *failureModel) assess(isFailed map[string]bool, followsFullOutage bool) (partitionCount int, blocksLog bool) {
	running := f.current
	if followsFullOutage {
		running = f.restarted
	}
	for name := range isFailed {
		for _, partition := range f.partitionsByVoter[name] {
			// A partition counts once, for its first failed voter.
			firstFailed := partition.Voters[slices.IndexFunc(partition.Voters, func(voter clustermap.Replica) bool { return isFailed[voter.Name] })]
			if firstFailed.Name == name && len(running.ListAwaitedReplicas(partition, isFailed)) > 0 {
				partitionCount += f.partitionCounts[partition]
			}
		}
		for _, log := range f.logsByHolder[name] {
			blocksLog = blocksLog || len(running.ListAwaitedHolders(log, isFailed)) > 0
		}
	}
	return partitionCount, blocksLog
}

// failureKind is the loss of up to one zone and of nodeCount other nodes.
type failureKind struct {
	name              string
	hasZone           bool
	nodeCount         int
	followsFullOutage bool
}

// describe returns two cells: the share of such failures that block partitions, with their
// mean share of all partitions, and the share of failures that block a log.
func (f *failureModel) describe(kind failureKind) string {
	var failureCount, partitionFailureCount, partitionCount, logFailureCount int
	isFailed := map[string]bool{}
	var enumerate func(candidates []clustermap.Member, nodeCount int)
	enumerate = func(candidates []clustermap.Member, nodeCount int) {
		if nodeCount == 0 {
			count, blocksLog := f.assess(isFailed, kind.followsFullOutage)
			failureCount, partitionFailureCount, partitionCount = failureCount+1, partitionFailureCount+min(count, 1), partitionCount+count
			if blocksLog {
				logFailureCount++
			}
			return
		}
		for index, member := range candidates {
			if !isFailed[member.Name] {
				isFailed[member.Name] = true
				enumerate(candidates[index+1:], nodeCount-1)
				delete(isFailed, member.Name)
			}
		}
	}
	zones := map[string][]string{"": nil}
	if kind.hasZone {
		clear(zones)
		for _, member := range f.current.Members {
			zones[member.Zone] = append(zones[member.Zone], member.Name)
		}
	}
	for _, names := range zones {
		clear(isFailed)
		for _, name := range names {
			isFailed[name] = true
		}
		enumerate(f.current.Members, kind.nodeCount)
	}
	partitions := formatShare(partitionFailureCount, failureCount)
	if partitionFailureCount > 0 {
		partitions += " (" + formatShare(partitionCount, partitionFailureCount*len(f.current.Partitions)) + ")"
	}
	return partitions + " | " + formatShare(logFailureCount, failureCount)
}

// formatShare rounds to two significant digits.
func formatShare(count, total int) string {
	if count == 0 {
		return "None"
	}
	rounded, _ := strconv.ParseFloat(fmt.Sprintf("%.2g", 100*float64(count)/float64(total)), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64) + "%"
}

func TestManualHasSharesOfBlockingFailures(t *testing.T) {
	if testing.Short() {
		t.Skip("enumerates millions of failures")
	}
	manual, err := os.ReadFile("../../../docs/guarantees.md")
	require.NoError(t, err)
	small, large := newFailureModel(t, makeZonedJoiners(8, 8, 8)), newFailureModel(t, makeZonedJoiners(slices.Repeat([]int{20}, 12)...))
	var table string
	for _, kind := range []failureKind{
		{"One node", false, 1, false},
		{"One zone", true, 0, false},
		{"Two nodes", false, 2, false},
		{"Three nodes", false, 3, false},
		{"One zone and one node", true, 1, false},
		{"All, and one node stays down", false, 1, true},
		{"All, and two stay down", false, 2, true},
		{"All, and one zone stays down", true, 0, true},
	} {
		table += fmt.Sprintf("| %s | %s | %s |\n", kind.name, small.describe(kind), large.describe(kind))
	}
	require.True(t, strings.Contains(string(manual), table), "docs/guarantees.md lacks these rows:\n%s", table)
}
