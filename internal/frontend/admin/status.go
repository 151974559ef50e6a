package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// State summarizes a cluster.
type State string

// The states.
const (
	// StateHealthy means that no copy or coordinator is missing or moving, that no zone's loss would stop
	// a cluster of three zones, nor any member's a cluster of three members (R19), that no stable member drains, that no problem is critical, and that most coordinators' clocks are within maxHealthyClockOffset.
	StateHealthy State = "healthy"
	// StateAwaitingRestore is StateHealthy, except that no client is served until a backup is restored.
	StateAwaitingRestore State = "awaiting_restore"
	// StateStandby is StateHealthy, except that no client is served until the promotion.
	StateStandby State = "standby"
	// StateDegraded means that every partition is available, but the cluster is not healthy.
	StateDegraded State = "degraded"
	// StateUnavailable means that some partitions have no write quorum, an owner log no tail, or the coordinators no majority.
	StateUnavailable State = "unavailable"
	// StateUnknown means that the answering node is not a member, or has just resumed from a long pause.
	StateUnknown State = "unknown"
)

// IsSettled reports whether the cluster waits for none of its nodes.
func (s State) IsSettled() bool {
	return s == StateHealthy || s == StateAwaitingRestore || s == StateStandby
}

// faultTolerantNodeCount is the fewest members, and the fewest coordinators,
// that survive a failure.
const faultTolerantNodeCount = 3

// Status is one node's view of itself and its cluster.
type Status struct {
	State      State             `json:"state"`
	ClusterID  string            `json:"cluster_id"`
	Epoch      uint64            `json:"epoch"`
	Partitions int               `json:"partitions"`
	Durability roamkv.Durability `json:"durability"`
	Settings   Settings          `json:"settings"`
	// FormatVersion rises once every member runs a release that supports a newer one.
	FormatVersion uint32 `json:"format_version"`
	// NodesPerVoter is the number of members for each one that stores copies.
	// From 16 members, MinVoters of them or all do so in any case.
	NodesPerVoter int    `json:"nodes_per_voter"`
	MinVoters     int    `json:"min_voters,omitempty"`
	Leader        string `json:"leader"`
	Self          Self   `json:"self"`
	// Nodes lists the members, by zone and name.
	Nodes []Member `json:"nodes"`
	// Health has the counts of partitions, the nodes they wait for, and Problems as text.
	Health node.Health `json:"health"`
	// FailingPartitions adds to Health.UnavailablePartitions those whose home does not answer or awaits a blocked log.
	FailingPartitions int `json:"failing_partitions"`
	// DataLoss is present from a declaration that may have lost writes until an operator acknowledges that.
	DataLoss DataLoss `json:"data_loss,omitzero"`
	// Standby is present until the promotion of a standby.
	Standby *Standby `json:"standby,omitempty"`
	// Clocks is absent while the node has no cluster time.
	Clocks Clocks `json:"clocks,omitzero"`
	// Problems lists the critical ones first.
	Problems []monitor.Problem `json:"problems"`
	Absent   []Absence         `json:"absent"`
	// Stopped lists the nodes outside Absent that have left in an orderly way within a day, and are expected back.
	Stopped []Departure `json:"stopped,omitempty"`
	// Removed names the nodes that an operator has recently removed or drained permanently, and that have not returned.
	Removed []string `json:"removed,omitempty"`
	// Departures lists the recent ones, oldest first.
	Departures []Departure `json:"departures"`
}

// Self describes the node that answers.
type Self struct {
	Name              string `json:"name"`
	Version           string `json:"version"`
	IsEphemeral       bool   `json:"ephemeral,omitempty"`
	IsReady           bool   `json:"ready"`
	IsReadyForRestore bool   `json:"ready_for_restore,omitempty"`
	monitor.Usage
}

// Member describes one member of the cluster.
type Member struct {
	Name          string `json:"name"`
	Zone          string `json:"zone"`
	Address       string `json:"address"`
	Incarnation   uint64 `json:"incarnation"`
	IsCoordinator bool   `json:"coordinator"`
	IsDraining    bool   `json:"draining"`
	// IsEphemeral is set if it only owns records. Its start, drain and exit do not affect State.
	IsEphemeral bool `json:"ephemeral,omitempty"`
	// Demotion lists, with commas, the reasons for which other members have its roles.
	Demotion string `json:"demotion,omitempty"`
	// Homes and Replicas count the partitions of which it is the home and a voter.
	Homes    int `json:"homes"`
	Replicas int `json:"replicas"`
	// LogHolders names the nodes on which its writes commit, if it has an owner log.
	LogHolders []string `json:"log_holders,omitempty"`
	// ClockOffsetSeconds is its wall clock minus cluster time. Only the 32 largest
	// offsets of at least 0.1 s are present.
	ClockOffsetSeconds float64 `json:"clock_offset_s,omitempty"`
	// Report is present only in an Overview, and only if the member has answered.
	Report *MemberReport `json:"report,omitempty"`
}

func (s *Server) getStatus(request *http.Request) (any, error) {
	return s.buildStatus(s.monitor.ReadStats()).limitToScope(getUser(request).GetScope()), nil
}

// buildStatus asks no other node, except a coordinator that has not yet confirmed its log.
func (s *Server) buildStatus(stats monitor.Stats) Status {
	status := s.describeCluster(s.history.getHistory(s.node), s.monitor.GetClusterView())
	status.Self.Usage = stats.GetUsage()
	var own monitor.ProblemSet
	own.Add(s.node.Name(), append(s.monitor.ListOwnProblems(), stats.ListProblems()...)...)
	if getStats := s.config.GetClientStats; getStats != nil {
		own.Add(s.node.Name(), monitor.ListLimitProblems(getStats().Limits)...)
	}
	status.addProblems(own.List()...)
	return status
}

// describeCluster leaves out what only each node knows about itself.
func (s *Server) describeCluster(past history, view *monitor.ClusterView) Status {
	local := s.node.Status()
	status := Status{
		State: StateUnknown, Leader: local.Leader, Health: view.Health,
		Self:  Self{Name: s.node.Name(), Version: s.config.Version, IsEphemeral: s.node.IsEphemeral(), IsReady: s.monitor.IsReadyForClients(), IsReadyForRestore: s.monitor.IsReadyForRestore()},
		Nodes: []Member{}, Problems: []monitor.Problem{}, Absent: []Absence{}, Departures: past.Departures, Removed: past.Removed,
	}
	if view.Map != nil {
		status.describeNodes(past, view, local.Coordinators)
		if !local.Format5Loss.IsZero() {
			status.DataLoss = describeDataLoss(local.Format5Loss)
		}
		status.describeStandby(&view.Map.Settings, s.node)
		status.FailingPartitions = max(view.CountFailingPartitions(), s.monitor.CountBlockedPartitions(view))
	}
	status.describeClocks(s.node)
	switch {
	case view.Map != nil && s.monitor.HasJustLostLease(view):
		if status.State = chooseState(view, local.Coordinators); status.State.IsSettled() {
			status.State = StateDegraded
		}
		status.addProblems(monitor.Problem{Cause: s.node.Name() + " has just lost its lease, as in an election or an overload, so its view may be outdated"})
	case view.Map != nil && s.node.HasLease():
		status.State = chooseState(view, local.Coordinators)
	case !view.LeaseLostAt.IsZero() || len(local.AwaitedCoordinators)+len(local.EmptyCoordinators)+local.MissingWitnessCount > 0:
		status.State = StateUnavailable
	}
	if self := status.FindMember(s.node.Name()); self != nil && s.monitor.IsDraining() {
		self.IsDraining = true
	}
	if status.State.IsSettled() && (!status.hasCorrectClockMajority() || slices.ContainsFunc(status.Nodes, func(member Member) bool { return member.IsDraining && !member.IsEphemeral })) {
		status.State = StateDegraded
	}
	status.addProblems(s.monitor.ListClusterProblems(view)...)
	if status.State.IsSettled() {
		if names := s.monitor.ListUnconfirmedCoordinators(view.Map, local.Coordinators); len(names) > 0 {
			status.State = StateDegraded
			status.addProblems(monitor.Problem{
				Nodes: names, Cause: "the coordinators " + monitor.FormatNames(names) + " lack their Raft logs or do not answer",
				Repair: "stop no coordinator until they have recovered, or the cluster has replaced them",
			})
		}
	}
	if status.State == StateDegraded {
		status.addProblems(listDegradations(view, local.Coordinators)...)
	}
	otherAbsences := slices.DeleteFunc(slices.Clone(status.Absent), func(absence Absence) bool {
		return absence.Name == s.node.Name() || view.IsRejoining(absence.Name)
	})
	if len(otherAbsences) > 0 && view.LeaseLostAt.IsZero() {
		status.addProblems(describeAbsences(otherAbsences, view.Health))
	}
	status.addProblems(listFormatDelays(status.Stopped, view.Map)...)
	return status
}

// describeNodes adds the map of view, which must have one, and the absent nodes. It asks no other node.
func (s *Status) describeNodes(past history, view *monitor.ClusterView, coordinators []clustermap.Coordinator) {
	s.describeMap(view.Map, coordinators)
	s.Absent = listAbsences(past.Absences, view, coordinators)
	s.Stopped = slices.DeleteFunc(listOrderlyStops(past.Departures, past.Removed, view.Map), func(stop Departure) bool {
		return s.isAbsent(stop.Name) || time.Since(stop.Time) > maxStopAge
	})
}

func (s *Status) addProblems(problems ...monitor.Problem) {
	for _, problem := range problems {
		index := slices.IndexFunc(s.Problems, func(known monitor.Problem) bool { return problem.IsCritical && !known.IsCritical })
		if index < 0 {
			index = len(s.Problems)
		}
		s.Problems = slices.Insert(s.Problems, index, problem)
	}
	if s.Health.Warnings = monitor.FormatProblems(s.Problems); s.State.IsSettled() && monitor.HasCritical(problems) {
		s.State = StateDegraded
	}
}

// chooseState is for a node with a lease.
func chooseState(view *monitor.ClusterView, coordinators []clustermap.Coordinator) State {
	switch {
	case view.HasUnavailableRecords():
		return StateUnavailable
	case !view.Health.IsSettled || len(listDegradations(view, coordinators)) > 0 || len(view.SilentSince)+len(view.Health.IndispensableNodes) > 0:
		return StateDegraded
	case view.Map.Settings.IsStandby():
		return StateStandby
	case view.Map.Settings.AwaitedBackup != "":
		return StateAwaitingRestore
	default:
		return StateHealthy
	}
}

// listDegradations returns the causes of StateDegraded that no other problem shows.
func listDegradations(view *monitor.ClusterView, coordinators []clustermap.Coordinator) (problems []monitor.Problem) {
	addProblem := func(applies bool, repair, format string, arguments ...any) {
		if applies {
			problems = append(problems, monitor.Problem{Cause: fmt.Sprintf(format, arguments...), Repair: repair})
		}
	}
	health, memberCount := &view.Health, view.Map.CountStableMembers()
	running, absent := view.SplitCoordinators(coordinators)
	expectedCount := max(len(running)+len(absent), view.Map.CountExpectedCoordinators())
	addProblem(len(running) < expectedCount, "stop no coordinator until the cluster has replaced the others", "only %d of %d coordinators vote", len(running), expectedCount)
	// The map of a cluster that has lost one of three nodes settles on two copies.
	addProblem(memberCount < faultTolerantNodeCount && memberCount != int(view.Map.Settings.InitialNodeCount), "", "with fewer than %d members, the cluster tolerates no failure", faultTolerantNodeCount)
	addProblem(health.ReconfiguringPartitions > 0, "", "%d partitions are being copied to their voters", health.ReconfiguringPartitions)
	addProblem(!health.IsSettled && health.DegradedPartitions+health.ReconfiguringPartitions+health.SealedLogs+health.ZoneDependentPartitions+health.DegradedLogs+health.ZoneDependentLogs == 0,
		"", "a draining node still stores copies")
	addProblem(health.DegradedLogs > 0, "", "%d owner logs have lost a holder, and are being replaced", health.DegradedLogs)
	const zoneRepair = "stop no node until every zone has a healthy node, and the cluster has used it"
	addProblem(health.ZoneDependentPartitions > 0, zoneRepair, "%d partitions depend on one zone", health.ZoneDependentPartitions)
	addProblem(health.ZoneDependentLogs > 0, zoneRepair, "%d owner logs depend on one zone", health.ZoneDependentLogs)
	addProblem(len(running) >= expectedCount && dependsOnOneZone(view.Map, running), zoneRepair, "most coordinators are in one zone")
	addProblem(health.SealedLogs > health.BlockedLogs, "", "scans and backups wait for the recovery of %d owner logs of failed nodes", health.SealedLogs-health.BlockedLogs)
	return problems
}

// dependsOnOneZone reports whether the loss of a zone would leave no majority of the named members.
func dependsOnOneZone(current *clustermap.Map, names []string) bool {
	var replicas []clustermap.Replica
	for _, name := range names {
		replicas = append(replicas, current.FindMemberByName(name).MakeReplica())
	}
	return !current.GetZoneRule().KeepsMajorityAfterZoneLoss(replicas)
}

func (s *Status) describeMap(current *clustermap.Map, coordinators []clustermap.Coordinator) {
	s.ClusterID, s.Epoch, s.Partitions = current.Settings.ClusterID, current.Epoch, len(current.Partitions)
	s.Settings, s.FormatVersion = describeSettings(current), current.GetFormatVersion()
	s.Durability, s.NodesPerVoter, s.MinVoters = roamkv.DiskDurability, max(1, int(current.Settings.NodesPerVoter)), int(current.Settings.MinVoterCount)
	if current.Settings.MemoryDurability {
		s.Durability = roamkv.MemoryDurability
	}
	s.Nodes, s.DataLoss = listMembers(current, coordinators), describeDataLoss(current.Settings.DataLoss)
}

func listMembers(current *clustermap.Map, coordinators []clustermap.Coordinator) []Member {
	homes, replicas := map[clustermap.Incarnation]int{}, map[clustermap.Incarnation]int{}
	for _, partition := range current.Partitions {
		homes[partition.Home]++
		for _, voter := range partition.Voters {
			replicas[voter.Incarnation]++
		}
	}
	members := make([]Member, len(current.Members))
	for index, member := range current.Members {
		members[index] = Member{
			Name:          member.Name,
			Zone:          member.Zone,
			Address:       member.Address,
			Incarnation:   uint64(member.Incarnation),
			IsCoordinator: slices.ContainsFunc(coordinators, func(c clustermap.Coordinator) bool { return c.IsRaftVoter && c.Name == member.Name }),
			IsDraining:    member.Draining,
			IsEphemeral:   !member.IsStable(),
			Demotion:      member.Demotion.String(),
			Homes:         homes[member.Incarnation],
			Replicas:      replicas[member.Incarnation],
			LogHolders:    listLogHolders(current, member.Incarnation),
		}
	}
	slices.SortFunc(members, func(a, b Member) int {
		return cmp.Or(monitor.CompareNames(a.Zone, b.Zone), monitor.CompareNames(a.Name, b.Name))
	})
	return members
}

func listLogHolders(current *clustermap.Map, owner clustermap.Incarnation) (names []string) {
	for _, log := range current.ListLogs(owner) {
		for _, holder := range log.Holders {
			if !log.IsClosed {
				names = append(names, holder.Name)
			}
		}
	}
	return names
}
