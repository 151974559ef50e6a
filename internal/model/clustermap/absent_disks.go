package clustermap

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ListAssumedDisks names the other absent nodes on whose return the assessment of a declaration of names depends (M22).
func (m *Map) ListAssumedDisks(names []string) []string {
	isAssumed := map[string]bool{}
	var previous []Replica // The partitions of a group have equal sets.
	inspectSet := func(set ReplicaSet) {
		if slices.Equal(set.Members, previous) || !slices.ContainsFunc(set.Members, func(replica Replica) bool { return slices.Contains(names, replica.Name) }) {
			return
		}
		previous = set.Members
		var absentNames []string
		for _, replica := range set.Members {
			if !replica.DiskLost && !slices.Contains(names, replica.Name) && m.predictState(&replica, nil) == SourceAbsent {
				absentNames = append(absentNames, replica.Name)
			}
		}
		if len(absentNames) > 0 && m.AssessSetLoss(set, slices.Concat(names, absentNames)) > m.AssessSetLoss(set, names) {
			for _, name := range absentNames {
				isAssumed[name] = true
			}
		}
	}
	for _, partition := range m.Partitions {
		for _, set := range partition.ListSets() {
			inspectSet(set)
		}
	}
	for index := range m.Logs {
		inspectSet(m.Logs[index].GetSet())
	}
	return slices.Sorted(maps.Keys(isAssumed))
}

// DescribeAssumedDisks returns the condition that ListAssumedDisks adds to an assessment, as the end of a sentence, or "".
func (m *Map) DescribeAssumedDisks(names []string) string {
	assumedNames := m.ListAssumedDisks(names)
	if len(assumedNames) == 0 {
		return ""
	}
	condition := fmt.Sprintf(", provided that the absent nodes %s return with their disks", strings.Join(assumedNames, ", "))
	if loss := m.AssessDeclaration(slices.Concat(names, assumedNames), LossPossible); !loss.IsZero() {
		return fmt.Sprintf("%s; declaring those lost too can lose %v", condition, loss)
	}
	return condition
}
