package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

// DrainResult describes a node that has left.
type DrainResult struct {
	Node string `json:"node"`
	// Copies is the fewest that any partition had then.
	Copies int `json:"copies"`
	// IsEphemeral is set if the node stored none of them.
	IsEphemeral bool `json:"ephemeral,omitempty"`
}

// DrainNode drains the node that answers, unless expectedName is set and is not its
// name. Without isForced, it succeeds only if every partition then has three copies.
func (c *Client) DrainNode(ctx context.Context, expectedName string, isForced bool) (DrainResult, error) {
	query := url.Values{"node": {expectedName}, "force": {strconv.FormatBool(isForced)}}
	return callEndpoint[DrainResult](ctx, c, http.MethodPost, "/v1/drain", query, "")
}

func (s *Server) drainNode(request *http.Request) (any, error) {
	query := request.URL.Query()
	isForced, err := parseParameter(query, "force", false, strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	// Of two concurrent requests at different nodes, at least one thus sees the other.
	defer s.monitor.AnnounceDrainRequest()()
	if err := s.checkDrain(query.Get("node"), isForced); err != nil {
		return nil, err
	}
	s.config.Logger.Info("an operator requested a drain", "force", isForced, "remote_address", request.RemoteAddr)
	wasDraining, awaitsCopies := s.monitor.IsDraining(), !isForced && !s.node.IsEphemeral()
	s.controller.Decommission()
	s.controller.SetAwaitsThirdCopies(awaitsCopies)
	if err := s.config.Drain(request.Context()); err != nil {
		return nil, newError(CodeOutcomeUnknown, "%v", err)
	}
	result := DrainResult{Node: s.node.Name(), IsEphemeral: s.node.IsEphemeral()}
	if wasDraining && !result.IsEphemeral && s.isExpectedToReturn() {
		return nil, newError(CodeOutcomeUnknown, "node %q has left by an earlier drain, as for a restart, so the cluster may expect it back; run 'roamkv status' at another node, and remove it if the status says so",
			result.Node)
	}
	if last := s.node.Map(); last != nil {
		result.Copies = node.CountCopiesWithout(last, result.Node)
	}
	if result.Copies < faultTolerantNodeCount && awaitsCopies {
		return nil, newError(CodeOutcomeUnknown, "node %q has left, but some partitions have %d copies until the cluster has restored the others; stop no node until 'roamkv status --check' succeeds",
			result.Node, result.Copies)
	}
	return result, nil
}

// isExpectedToReturn reports whether the latest membership that this node knows of itself is not decommissioning.
func (s *Server) isExpectedToReturn() bool {
	name := s.node.Name()
	if current := s.node.Map(); current != nil {
		if member := current.FindMemberByName(name); member != nil {
			return !member.Decommissioning
		}
	}
	for _, expulsion := range slices.Backward(s.node.Status().Expulsions) {
		if expulsion.Name == name {
			return !expulsion.Decommissioning
		}
	}
	return false
}

func (s *Server) checkDrain(expectedName string, isForced bool) error {
	name := s.node.Name()
	switch {
	case s.config.Drain == nil:
		return newError(CodeRefused, "the application that embeds node %q does not accept drains; stop the application instead", name)
	case expectedName != "" && expectedName != name:
		return newError(CodeRefused, "this address belongs to node %q, not %q; a drain goes to the node's own HTTP address", name, expectedName)
	case s.node.IsEphemeral():
		return nil
	}
	survey, err := s.surveyMembers([]string{name})
	if err != nil && isForced {
		survey = s.surveyDrains()
	}
	switch current := cmp.Or(survey.corrected, s.node.Map()); {
	case current != nil && !node.CanDecommission(current, name):
		return survey.explainRefusal(newError(CodeRefused, "too few other nodes remain to take over from %q; add a node, or send SIGTERM to stop it anyway", name))
	case isForced:
		return nil
	case err != nil && s.monitor.IsDraining():
		return newError(CodeUnavailable, "node %q is already draining and may have just left: %v; run 'roamkv status' at another node", name, err)
	case err != nil:
		return newError(CodeUnavailable, "node %q reaches no leader that could move its replicas: %v; retry, or pass --force", name, err)
	default:
		return survey.explainRefusal(checkStateAfterDrain(survey, name))
	}
}

// checkStateAfterDrain returns an error unless, without the named node, every partition can have
// three copies and the other members reach each other.
func checkStateAfterDrain(survey memberSurvey, name string) error {
	current := survey.corrected
	switch {
	case node.CountSuccessors(current, name) < faultTolerantNodeCount:
		return newError(CodeRefused, "without %q only two nodes can store copies, so one more failure would stop writes; add a node first, or pass --force", name)
	case !node.CanHandOver(current, name):
		return newError(CodeRefused, "without %q all copies are in one zone, whose loss would destroy them; add a node in another zone first, or pass --force", name)
	}
	if err := cmp.Or(node.CheckRecordsAvailable(current), node.CheckHealthyQuorums(current, name), survey.checkRelays([]string{name})); err != nil {
		return newError(CodeRefused, "%v; --force drains anyway", err)
	}
	return nil
}
