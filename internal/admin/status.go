package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/membership"
	"github.com/roamkv/roamkv/internal/node"
	"github.com/roamkv/roamkv/internal/placement"
)

// State summarizes a cluster.
type State string

// The states.
const (
	// StateHealthy means that nothing is missing or moving.
	StateHealthy State = "healthy"
	// StateDegraded means that every record is available, but copies or
	// coordinators are missing or moving.
	StateDegraded State = "degraded"
	// StateUnavailable means that some partitions have no write quorum.
	StateUnavailable State = "unavailable"
	// StateUnknown means that the answering node has no lease, so its view may be outdated.
	StateUnknown State = "unknown"
)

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
	NodesPerVoter int    `json:"nodes_per_voter"`
	Leader        string `json:"leader"`
	Self          Self   `json:"self"`
	// Nodes lists the members, by zone and name.
	Nodes []Member `json:"nodes"`
	// Health has the counts of partitions, the nodes they wait for, and all warnings.
	Health placement.Health `json:"health"`
	// Clocks is absent while the node has no cluster time.
	Clocks Clocks `json:"clocks,omitzero"`
	// Departures lists the recent ones that this node saw, oldest first.
	Departures []Departure `json:"departures"`
}

// Self describes the node that answers.
type Self struct {
	Name              string `json:"name"`
	Version           string `json:"version"`
	IsReady           bool   `json:"ready"`
	IsReadyForRestore bool   `json:"ready_for_restore,omitempty"`
	OwnedRecords      int    `json:"owned_records"`
	OwnedBytes        int64  `json:"owned_bytes"`
	Handles           int    `json:"handles"`
	ReplicaRecords    int    `json:"replica_records"`
	DiskBytes         int64  `json:"disk_bytes"`
}

// Member describes one member of the cluster.
type Member struct {
	Name          string `json:"name"`
	Zone          string `json:"zone"`
	Address       string `json:"address"`
	Incarnation   uint64 `json:"incarnation"`
	IsCoordinator bool   `json:"coordinator"`
	IsDraining    bool   `json:"draining"`
	// Demotion lists, with commas, the reasons for which other members have its duties.
	Demotion string `json:"demotion,omitempty"`
	// Homes and Replicas count the partitions of which it is the home and a voter.
	Homes    int `json:"homes"`
	Replicas int `json:"replicas"`
	// ClockOffsetSeconds is its wall clock minus cluster time. Only the 32 largest
	// offsets of at least 0.1 s are present.
	ClockOffsetSeconds float64 `json:"clock_offset_s,omitempty"`
}

// Departure is the expulsion or the orderly exit of a member.
type Departure struct {
	Name   string    `json:"name"`
	Reason string    `json:"reason"`
	Time   time.Time `json:"time"`
}

func (s *Server) getStatus(*http.Request) (any, error) { return s.buildStatus(s.node.Stats()), nil }

func (s *Server) buildStatus(stats node.Stats) Status {
	local, current := s.node.Status(), s.node.Map()
	status := Status{
		State:  StateUnknown,
		Leader: local.Leader,
		Self: Self{
			Name:              s.node.Name(),
			Version:           s.config.Version,
			IsReady:           s.node.IsReadyForClients(),
			IsReadyForRestore: s.node.IsReadyForRestore(),
			OwnedRecords:      stats.Ownership.OwnedRecords,
			OwnedBytes:        stats.Ownership.OwnedBytes,
			Handles:           stats.Ownership.Handles,
			ReplicaRecords:    stats.Storage.Keys,
			DiskBytes:         stats.Storage.DiskBytes,
		},
		Nodes:      []Member{},
		Departures: []Departure{},
	}
	for _, expulsion := range local.Expulsions {
		status.Departures = append(status.Departures, Departure{expulsion.Name, expulsion.Reason.String(), expulsion.Time})
	}
	if current != nil {
		status.describeCluster(current, local.Coordinators)
	}
	status.describeClocks(s.node)
	if !stats.HasLease {
		status.State = StateUnknown
	}
	if !status.Self.IsReady && !status.Self.IsReadyForRestore {
		status.addWarning("this node is not ready: %s", s.node.DescribeUnreadiness())
	}
	if len(local.AwaitedCoordinators) > 0 {
		status.addWarning("this restarted coordinator waits for the logs of %q; start those nodes, or an empty node under the name of one whose disk is lost", local.AwaitedCoordinators)
	}
	status.Health.Warnings = append(status.Health.Warnings, s.node.ListWarnings()...)
	return status
}

func (s *Status) addWarning(format string, arguments ...any) {
	s.Health.Warnings = append(s.Health.Warnings, fmt.Sprintf(format, arguments...))
}

func (s *Status) describeCluster(current *clustermap.Map, coordinators []membership.Coordinator) {
	s.ClusterID, s.Epoch, s.Partitions = current.Settings.ClusterID, current.Epoch, len(current.Partitions)
	s.Settings, s.FormatVersion = describeSettings(current), current.GetFormatVersion()
	s.Durability, s.NodesPerVoter = roamkv.DiskDurability, max(1, int(current.Settings.NodesPerVoter))
	if current.Settings.MemoryDurability {
		s.Durability = roamkv.MemoryDurability
	}
	s.Health = placement.Diagnose(current)
	if current.Settings.AwaitedBackup != "" {
		s.addWarning("the cluster serves no client until 'roamkv restore' has written all of backup %s", current.Settings.AwaitedBackup)
	}

	live, absent := splitCoordinators(current, coordinators)
	s.Nodes = listMembers(current, live)
	if len(absent) > 0 {
		s.addWarning("the coordinators %q are not running; start them, or remove them with 'roamkv remove'", absent)
	}
	lacksCoordinators := len(absent) > 0 || len(live) < faultTolerantNodeCount && len(current.Members) >= faultTolerantNodeCount
	// The map of a cluster that has lost one of three nodes settles on two copies.
	lacksNodes := len(current.Members) < faultTolerantNodeCount && len(current.Members) != int(current.Settings.InitialNodeCount)
	switch {
	case s.Health.UnavailablePartitions > 0:
		s.State = StateUnavailable
	case !s.Health.IsSettled || lacksCoordinators || lacksNodes:
		s.State = StateDegraded
	default:
		s.State = StateHealthy
	}
}

// splitCoordinators names the voting coordinators that are members, and those that are not.
func splitCoordinators(current *clustermap.Map, coordinators []membership.Coordinator) (live, absent []string) {
	for _, coordinator := range coordinators {
		switch {
		case !coordinator.IsVoter:
		case current.FindMemberByName(coordinator.Name) != nil:
			live = append(live, coordinator.Name)
		default:
			absent = append(absent, coordinator.Name)
		}
	}
	return live, absent
}

func listMembers(current *clustermap.Map, coordinatorNames []string) []Member {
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
			IsCoordinator: slices.Contains(coordinatorNames, member.Name),
			IsDraining:    member.Draining,
			Demotion:      member.Demotion.String(),
			Homes:         homes[member.Incarnation],
			Replicas:      replicas[member.Incarnation],
		}
	}
	slices.SortFunc(members, func(a, b Member) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Name, b.Name)) })
	return members
}
