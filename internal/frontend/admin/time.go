package admin

import (
	"context"
	"errors"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// timeStepTimeout, together with a lease, covers the expulsion of a member that does not answer (T8).
const timeStepTimeout = 10 * time.Second

// maxHealthyClockOffset limits the offsets of most coordinators of a healthy cluster. No
// request depends on a clock, but a full restart would wait for them (T6).
const maxHealthyClockOffset = 10 * time.Second

// Clocks compares wall clocks with cluster time. An offset is positive if the wall
// clock is ahead.
type Clocks struct {
	ClusterTime time.Time `json:"cluster_time"`
	// OffsetSeconds is the offset of the node that answers.
	OffsetSeconds       float64 `json:"offset_s"`
	MedianOffsetSeconds float64 `json:"median_offset_s"`
	// WrongCount is the number of members whose offset exceeds 1 s.
	WrongCount int `json:"wrong"`
	// WaitReason is set while cluster time does not start until the clocks change or an operator accepts them.
	WaitReason string `json:"wait_reason,omitempty"`
}

// TimeStep is a step of cluster time. It is 0 if none is needed.
type TimeStep struct {
	Seconds   float64 `json:"step_s"`
	IsApplied bool    `json:"applied"`
	// StartTime is set if cluster time waits to start after a full restart. Seconds is then relative to its last value.
	StartTime time.Time `json:"start_time,omitzero"`
}

func (s *Status) describeClocks(source observedNode) {
	status := source.GetTimeStatus()
	if status.Wait.IsAcceptable() {
		s.Clocks.WaitReason = status.Wait.Reason.String()
	}
	if status.ClusterTime.IsZero() {
		return
	}
	s.Clocks = Clocks{
		ClusterTime: status.ClusterTime.UTC(), OffsetSeconds: status.Offset.Seconds(),
		MedianOffsetSeconds: status.MedianOffset.Seconds(), WrongCount: status.WrongClockCount,
	}
	for index := range s.Nodes {
		member := &s.Nodes[index]
		member.ClockOffsetSeconds = status.MemberOffsets[clustermap.Incarnation(member.Incarnation)].Seconds()
	}
}

func (s *Status) hasCorrectClockMajority() bool {
	var coordinatorCount, correctCount int
	for _, member := range s.Nodes {
		if member.IsCoordinator {
			if coordinatorCount++; math.Abs(member.ClockOffsetSeconds) <= maxHealthyClockOffset.Seconds() {
				correctCount++
			}
		}
	}
	return 2*correctCount > coordinatorCount
}

func (m metricSink) addClocks(clocks Clocks) {
	m.addFlag("clock_synchronized", !clocks.ClusterTime.IsZero(), "Whether the node has cluster time.")
	m.addMetric("clock_offset_seconds", "The node's wall clock minus cluster time.", prometheus.GaugeValue, clocks.OffsetSeconds, nil)
	m.addMetric("clock_median_offset_seconds", "The median of the members' wall clocks minus cluster time.", prometheus.GaugeValue, clocks.MedianOffsetSeconds, nil)
}

func (s *Server) stepTime(request *http.Request) (any, error) {
	shouldApply, err := parseParameter(request.URL.Query(), "apply", false, strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	step, err := s.controller.PlanTimeStep()
	if errors.Is(err, monitor.ErrClocksDisagree) {
		return nil, newError(CodeRefused, "%v; correct the clocks first", err)
	}
	result := TimeStep{Seconds: step.Seconds()}
	if wait := s.node.GetTimeStatus().Wait; wait.IsAcceptable() {
		result.StartTime = time.Unix(0, int64(wait.StartTime)).UTC()
	}
	if err != nil || step == 0 || !shouldApply {
		return result, err
	}
	s.config.Logger.Warn("an operator requested a step of cluster time", "step", step, "remote_address", request.RemoteAddr)
	ctx, cancel := context.WithTimeout(request.Context(), timeStepTimeout+s.node.Map().Settings.GetParameters().LeaseDuration)
	defer cancel()
	if err := s.controller.StepClusterTime(ctx, step); err != nil {
		return nil, newError(CodeOutcomeUnknown, "step cluster time by %v: %v", step, err)
	}
	result.IsApplied = true
	return result, nil
}

// StepTime returns the step from cluster time to the median of the wall clocks, and
// applies it if shouldApply is set.
func (c *Client) StepTime(ctx context.Context, shouldApply bool) (TimeStep, error) {
	return callEndpoint[TimeStep](ctx, c, http.MethodPost, "/v1/step-time", url.Values{"apply": {strconv.FormatBool(shouldApply)}}, "")
}
