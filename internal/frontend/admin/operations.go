package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// RemovalTimeout exceeds that of the membership layer, whose error is more specific. That is
// three leases, each of up to 90 s in a large cluster.
const RemovalTimeout = 5 * time.Minute

// Safety says whether nodes can stop together without stalling the cluster.
type Safety struct {
	Nodes  []string `json:"nodes"`
	IsSafe bool     `json:"safe"`
	Reason string   `json:"reason,omitempty"`
}

// Action is the result of a removal.
type Action struct {
	Node string `json:"node"`
}

func (s *Server) checkSafeToStop(request *http.Request) (any, error) {
	names := request.URL.Query()["node"]
	if len(names) == 0 {
		names = []string{s.node.Name()}
	}
	isDraining, err := parseParameter(request.URL.Query(), "drain", false, strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	checkCopies := node.CheckSafeToStop
	if isDraining {
		checkCopies = node.CheckSafeToRestart
	}
	survey, err := s.surveyMembers(names)
	if err == nil {
		remaining := survey.corrected.ExcludeMembers(survey.leavingNames)
		err = survey.explainRefusal(errors.Join(checkCopies(remaining, names), s.checkCoordinatorQuorum(remaining, survey.reports, names), survey.checkRelays(names)))
	}
	if err != nil {
		return Safety{Nodes: names, Reason: err.Error()}, nil
	}
	return Safety{Nodes: names, IsSafe: true}, nil
}

// checkCoordinatorQuorum needs reports, because a member with a coordinator's name may lack its log (M6).
func (s *Server) checkCoordinatorQuorum(current *clustermap.Map, reports map[string]*monitor.Report, stopping []string) error {
	coordinators := slices.DeleteFunc(s.node.Status().Coordinators, func(coordinator clustermap.Coordinator) bool { return !coordinator.IsRaftVoter })
	totalCount := len(coordinators)
	remaining := slices.DeleteFunc(coordinators, func(coordinator clustermap.Coordinator) bool {
		return current.FindMemberByName(coordinator.Name) == nil || slices.Contains(stopping, coordinator.Name) || !reports[coordinator.Name].CanVote(coordinator)
	})
	if len(remaining) < clustermap.WriteQuorumSize(totalCount) {
		return fmt.Errorf("stopping %q would leave %d of %d coordinators, which is not a majority", stopping, len(remaining), totalCount)
	}
	return nil
}

func (s *Server) removeNode(request *http.Request) (any, error) {
	query := request.URL.Query()
	kind, err := parseRemovalKind(query)
	if err != nil {
		return nil, err
	}
	name, err := s.parseRemovedNode(query)
	if err != nil {
		return nil, err
	}
	s.config.Logger.Warn("an operator requested a removal", "removed_node", name, "disk_lost", kind != clientapi.RemoveOnly,
		"accept_data_loss", kind == clientapi.AcceptDataLoss, "remote_address", request.RemoteAddr)
	ctx, cancel := context.WithTimeout(request.Context(), RemovalTimeout)
	defer cancel()
	if err := s.controller.RemoveNode(ctx, name, kind); err != nil {
		return nil, err
	}
	s.forgetNode(name)
	if current := s.node.Map(); current != nil {
		queryMembers[Action](s.node, node.RemovalTopic, name, listMembers(current, nil)...)
	}
	return Action{name}, nil
}

// forgetNode ends the absence of a removed node, which the map does not record.
// It replaces the node's own handler of node.RemovalTopic.
func (s *Server) forgetNode(name string) any {
	if s.controller.ReportRemoval(name) {
		s.history.observeNode(s.node)
		s.history.recordRemoval(name)
	}
	return Action{name}
}

func (s *Server) isKnownNode(name string) bool {
	current, status := s.node.Map(), s.node.Status()
	if current == nil {
		return true // RemoveNode reports the missing map
	}
	_, isExpectedBack := s.history.getAbsenceTimes()[name]
	return isExpectedBack || current.FindMemberByName(name) != nil ||
		slices.ContainsFunc(current.Settings.AbsentZones.List(), func(absent clustermap.AbsentZone) bool { return slices.Contains(absent.ListNodes(), name) }) ||
		slices.ContainsFunc(status.Coordinators, func(c clustermap.Coordinator) bool { return c.Name == name }) ||
		slices.ContainsFunc(status.Expulsions, func(e clustermap.Expulsion) bool { return e.Name == name }) ||
		slices.ContainsFunc(current.Partitions, func(partition *clustermap.Partition) bool { return partition.NamesNode(name) }) ||
		new(s.buildOverview().Status).isAbsent(name)
}
