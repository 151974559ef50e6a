package placement

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// visitAwaitedHolders calls visit for each holder that a sealed log waits for.
func visitAwaitedHolders(m *clustermap.Map, visit func(clustermap.Replica)) {
	for _, log := range m.ListSealedLogs() {
		for _, holder := range m.ListAwaitedHolders(log, nil) {
			visit(holder)
		}
	}
}

// blocksLogRecovery reports whether a sealed log waits because the named member's disk is empty or old.
func blocksLogRecovery(m *clustermap.Map, name string) (isBlocking bool) {
	visitAwaitedHolders(m, func(holder clustermap.Replica) {
		isBlocking = isBlocking || holder.Name == name && m.IsMember(holder.EmptyIncarnation)
	})
	return isBlocking
}

// addAwaitedHolders adds the nodes that sealed logs wait for to byNode.
func addAwaitedHolders(m *clustermap.Map, byNode map[string]Waiting) {
	visitAwaitedHolders(m, func(holder clustermap.Replica) {
		waiting := byNode[holder.Name]
		waiting.Node, waiting.Logs, waiting.Advice = holder.Name, waiting.Logs+1, chooseAdvice(holder.Name, true, false)
		if m.IsMember(holder.EmptyIncarnation) {
			waiting.Advice = DescribeEmptyDisk(holder.Name)
		}
		if waiting.Partitions == nil {
			waiting.Partitions = []clustermap.PartitionID{}
		}
		byNode[holder.Name] = waiting
	})
}

// checkLogsSurvive returns an error if a log would have no tail without the nodes in isStopping.
func checkLogsSurvive(m *clustermap.Map, isStopping map[string]bool) error {
	for index := range m.Logs {
		log := &m.Logs[index]
		if owner := m.FindMember(log.ID.Owner); owner != nil && !isStopping[owner.Name] {
			continue
		}
		var needed []string
		for _, holder := range m.ListAwaitedHolders(log, isStopping) {
			if isStopping[holder.Name] {
				needed = append(needed, holder.Name)
			}
		}
		if len(needed) > 0 {
			return fmt.Errorf("stopping %q would leave too few copies of an owner log, and its records would wait for their return", needed)
		}
	}
	return nil
}

func holdsLog(m *clustermap.Map, name string) bool {
	return slices.ContainsFunc(m.Logs, func(log clustermap.Log) bool { return log.FindHolder(name) != nil })
}
