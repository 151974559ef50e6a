package admin

import (
	"fmt"
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// listAbsences adds to the recorded absences the nodes that the cluster still counts
// on, and the silent members. The result is sorted by name.
func listAbsences(recorded []Absence, view *monitor.ClusterView, coordinators []clustermap.Coordinator) []Absence {
	byName := map[string]Absence{}
	addNode := func(name, zone, address string) {
		byName[name] = Absence{Departure: Departure{Name: name, Reason: clustermap.ReasonSilent.String(), Zone: zone}, Address: address}
	}
	addReplica := func(replica clustermap.Replica) {
		if !replica.DiskLost && !view.Map.IsMember(replica.Incarnation) {
			addNode(replica.Name, replica.Zone, "")
		}
	}
	for _, partition := range view.Map.Partitions {
		for replica := range partition.ListReplicas() {
			addReplica(*replica)
		}
	}
	for _, log := range view.Map.ListSealedLogs() {
		for _, holder := range log.Holders {
			addReplica(holder)
		}
	}
	for _, coordinator := range coordinators {
		addNode(coordinator.Name, coordinator.Zone, coordinator.Address)
	}
	for _, absence := range recorded {
		byName[absence.Name] = absence
	}
	for _, member := range view.Map.Members {
		if delete(byName, member.Name); view.IsSilent(member.Incarnation) {
			departure := Departure{member.Name, clustermap.ReasonSilent.String(), member.Zone, view.SilentSince[member.Incarnation]}
			byName[member.Name] = Absence{Departure: departure, Address: member.Address}
		}
	}
	absences := slices.AppendSeq([]Absence{}, maps.Values(byName))
	slices.SortFunc(absences, func(a, b Absence) int { return monitor.CompareNames(a.Name, b.Name) })
	return absences
}

func (s *Status) isAbsent(name string) bool {
	return slices.ContainsFunc(s.Absent, func(absence Absence) bool { return absence.Name == name })
}

// IsRemoved reports whether s shows that the named node has been removed or drained permanently.
// A node that SIGTERM has stopped is neither a member nor absent, but is expected back.
func (s *Status) IsRemoved(name string) bool {
	return s.FindMember(name) == nil && !s.isAbsent(name) && slices.Contains(s.Removed, name)
}

func describeAbsences(absences []Absence, health node.Health) monitor.Problem {
	problem := monitor.Problem{Repair: "start each with 'roamkv serve', or run 'roamkv remove NODE' if it is permanently gone"}
	for _, absence := range absences {
		problem.Nodes = append(problem.Nodes, absence.Name)
	}
	var awaitedNames []string
	for _, waiting := range health.Waiting {
		if waiting.AdvisesDeclaration() && slices.Contains(problem.Nodes, waiting.Node) {
			awaitedNames = append(awaitedNames, waiting.Node)
		}
	}
	if len(awaitedNames) > 0 {
		problem.Repair += ", with --disk-lost for " + monitor.FormatNames(awaitedNames) + ", whose risk the problem above states"
	}
	problem.Cause = "not running: " + monitor.FormatNames(problem.Nodes)
	return problem
}

// listFormatDelays has a problem if only the stopped nodes may lack a newer format (M12).
func listFormatDelays(stopped []Departure, current *clustermap.Map) []monitor.Problem {
	if len(stopped) == 0 || slices.ContainsFunc(current.Members, func(member clustermap.Member) bool { return member.MaxFormatVersion <= current.GetFormatVersion() }) {
		return nil
	}
	problem := monitor.Problem{Repair: "start each with this release, or run 'roamkv remove NODE' if it is permanently gone"}
	for _, stop := range stopped {
		problem.Nodes = append(problem.Nodes, stop.Name)
	}
	problem.Cause = fmt.Sprintf("format %d may stay for a day, because these nodes are stopped: %s", current.GetFormatVersion(), monitor.FormatNames(problem.Nodes))
	return []monitor.Problem{problem}
}
