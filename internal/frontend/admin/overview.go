package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	// queryTimeout limits the wait for a member's reply, beyond its measurement.
	queryTimeout = 2 * time.Second
	// absentQueryTimeout is the same for a node that is presumed to be down.
	absentQueryTimeout = 250 * time.Millisecond
	// minPauseDuration is the delay of a timeout that shows a pause of the process.
	minPauseDuration = 100 * time.Millisecond
)

// Overview is the Status, completed by asking every node. The status page and
// 'roamkv status' show it. It takes a little over monitor.TrafficInterval.
type Overview struct {
	Status Status `json:"status"`
	Activity
}

// UnreportedFailures is the Health.ToleratedFailures in the decoded Overview of a release before v0.5.0, which lacks that field.
const UnreportedFailures = -1

// UnmarshalJSON implements json.Unmarshaler.
func (o *Overview) UnmarshalJSON(encoded []byte) error {
	type fields Overview
	o.Status.Health.ToleratedFailures = UnreportedFailures
	return json.Unmarshal(encoded, (*fields)(o))
}

// Activity is the part of an Overview that a Status lacks.
type Activity struct {
	Time    time.Time `json:"time"`
	Totals  Totals    `json:"totals"`
	HotKeys []HotKey  `json:"hot_keys"`
	// FlappingKeys are acquired again and again, and the requests of FailingKeys fail.
	FlappingKeys []FrequentKey `json:"flapping_keys,omitempty"`
	FailingKeys  []FrequentKey `json:"failing_keys,omitempty"`
	// Recoveries lists the recent ones, oldest first.
	Recoveries []Recovery `json:"recoveries"`
}

// Totals sums the reports of the members that answered.
type Totals struct {
	ReportingNodes int `json:"reporting_nodes"`
	// Records is estimated from the copies on disk, so it includes recent deletions.
	Records int `json:"records"`
	monitor.Usage
	monitor.Rates
	Latency        Latency `json:"latency,omitzero"`
	AcquireLatency Latency `json:"acquire_latency,omitzero"`
}

// Latency is zero if there were no requests. Reads from local memory are not timed.
type Latency struct {
	P50Seconds float64 `json:"p50_s"`
	P99Seconds float64 `json:"p99_s"`
}

func computeLatency(counts monitor.LatencyCounts) Latency {
	return Latency{counts.ComputeQuantile(0.5), counts.ComputeQuantile(0.99)}
}

// MemberReport is a monitor.Report, without the parts that an Overview merges.
type MemberReport struct {
	monitor.Report
	Latency Latency `json:"latency,omitzero"`
	// SyncTime is that of its disk, and RoundTripTime that of its pings to a few peers.
	SyncTime      Latency `json:"sync_latency,omitzero"`
	RoundTripTime Latency `json:"round_trip,omitzero"`
	// EpochLag counts the changes of the map that the member has missed for a whole measurement.
	EpochLag uint64 `json:"epoch_lag"`
}

// getOverview lets concurrent requests share one round of queries.
func (s *Server) getOverview(request *http.Request) (any, error) {
	overview, err, _ := s.overviews.Do("", func() (any, error) { return s.buildOverview(), nil })
	return overview.(Overview).limitToScope(getUser(request).GetScope()), err
}

func (s *Server) buildOverview() Overview {
	firstView, before, reports := s.surveyNodes()
	past := s.fetchLongestHistory(before.Nodes, reports)
	past.addFullOutage(reports, before.Partitions)
	s.monitor.WaitForLateRenewal(context.Background())
	view := s.monitor.GetClusterView()
	if s.node.Self() == 0 && view.Map != nil && view.Map == firstView.Map {
		view = excludeUnreportedMembers(view, reports)
	}
	view = view.WithAnswers(slices.Collect(maps.Keys(reports)))
	overview := Overview{s.describeCluster(past, view), Activity{Time: time.Now(), Recoveries: past.Recoveries}}
	status := &overview.Status
	status.Self.Usage = reports[s.node.Name()].Usage
	for index := range status.Absent {
		status.Absent[index].Contact = s.describeContact(status.Absent[index], reports)
	}
	status.addProblems(slices.Concat(listNodeProblems(before, status, reports), listRotationProblems(reports))...)
	overview.addReports(reports, before.Epoch)
	if view.Map != nil {
		overview.Totals.Records = estimateRecordCount(view.Map, reports)
	}
	return overview
}

// surveyNodes returns the reports, and the view and the nodes from before them. It asks again
// if this node was paused or expelled meanwhile, which would make all others seem silent.
func (s *Server) surveyNodes() (view *monitor.ClusterView, before Status, reports map[string]*monitor.Report) {
	for isRepeat := false; ; isRepeat = true {
		self := s.node.Self()
		if view, before = s.monitor.GetClusterView(), (Status{}); view.Map != nil {
			before.describeNodes(s.history.getHistory(s.node), view, s.node.Status().Coordinators)
		}
		startedAt := time.Now()
		reports = s.collectReports(before)
		if isRepeat || s.node.Self() == self && time.Since(startedAt) < monitor.TrafficInterval+queryTimeout+minPauseDuration {
			return view, before, reports
		}
	}
}

// excludeUnreportedMembers corrects the view of a node that is not a member, and so
// does not track which members are silent.
func excludeUnreportedMembers(view *monitor.ClusterView, reports map[string]*monitor.Report) *monitor.ClusterView {
	silentSince := map[clustermap.Incarnation]time.Time{}
	for member := range view.Map.ListStableMembers() {
		if report := reports[member.Name]; report == nil || report.Incarnation != member.Incarnation {
			silentSince[member.Incarnation] = time.Time{}
		}
	}
	return view.WithFailures(silentSince, nil)
}

// collectReports returns the reports by node name. This node's is always present.
func (s *Server) collectReports(status Status) map[string]*monitor.Report {
	names := map[string]string{}
	for _, absence := range status.Absent {
		names[absence.Address] = absence.Name
	}
	for _, member := range status.Nodes {
		names[member.Address] = member.Name
	}
	delete(names, "")
	delete(names, s.node.Address())

	own, startedAt := make(chan *monitor.Report), time.Now()
	go func() { own <- s.monitor.BuildReport() }()
	ctx, cancel := context.WithTimeout(context.Background(), monitor.TrafficInterval+queryTimeout)
	defer cancel()
	request := query.Request{Topic: monitor.ReportTopic, Addresses: slices.Collect(maps.Keys(names)), IsAwaited: func(address string) bool {
		return time.Since(startedAt) < monitor.TrafficInterval+absentQueryTimeout || s.monitor.GetClusterView().IsRunning(names[address])
	}}
	request.UsesControlLane = func(address string) bool { return status.isAbsent(names[address]) }
	reports := map[string]*monitor.Report{}
	for address, report := range query.Send[monitor.Report](ctx, s.node.Queries(), request) {
		if report.Name == names[address] {
			reports[report.Name] = report
		}
	}
	reports[s.node.Name()] = <-own
	return reports
}

// fetchLongestHistory asks the oldest member, so that every node shows the same
// outages, even one that was down during them.
func (s *Server) fetchLongestHistory(members []Member, reports map[string]*monitor.Report) history {
	members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool {
		report := findMemberReport(member, reports)
		return report == nil || !report.HasHTTP
	})
	if len(members) > 0 {
		oldest := slices.MinFunc(members, func(a, b Member) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
		if past := queryMembers[history](s.node, historyTopic, "", oldest)[oldest.Address]; past != nil {
			return *past
		}
	}
	return s.history.getHistory(s.node)
}

// queryMembers returns the replies of members other than source, by address.
func queryMembers[T any](source observedNode, topic query.Topic, argument string, members ...Member) map[string]*T {
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	request := query.Request{Topic: topic, Argument: argument}
	for _, member := range members {
		if member.Name != source.Name() {
			request.Addresses = append(request.Addresses, member.Address)
		}
	}
	return query.Send[T](ctx, source.Queries(), request)
}

// findMemberReport returns nil unless this incarnation of the node has answered.
func findMemberReport(member Member, reports map[string]*monitor.Report) *monitor.Report {
	if report := reports[member.Name]; report != nil && uint64(report.Incarnation) == member.Incarnation {
		return report
	}
	return nil
}

func (s *Server) describeContact(absence Absence, reports map[string]*monitor.Report) string {
	if absence.Address == "" {
		return "address unknown"
	}
	switch err := s.node.GetDialError(absence.Address); {
	case reports[absence.Name] != nil:
		return "runs, but has not rejoined"
	case errors.Is(err, syscall.ECONNREFUSED):
		return "connection refused"
	case err != nil:
		return err.Error()
	default:
		return "no answer"
	}
}

func (o *Overview) addReports(reports map[string]*monitor.Report, firstEpoch uint64) {
	totals, traffic := &o.Totals, monitor.Traffic{}
	for index := range o.Status.Nodes {
		member := &o.Status.Nodes[index]
		report := findMemberReport(*member, reports)
		if report == nil {
			continue
		}
		member.IsDraining = member.IsDraining || report.IsDraining
		if !member.IsEphemeral && (o.Status.State == StateHealthy && !report.IsReady || o.Status.State.IsSettled() && report.IsDraining) {
			o.Status.State = StateDegraded
		}
		totals.ReportingNodes++
		totals.Add(report.Usage)
		traffic.Add(&report.Traffic)
		o.HotKeys = append(o.HotKeys, convertHotKeys(member.Name, report.HotKeys)...)
		o.FlappingKeys = mergeFrequentKeys(o.FlappingKeys, report.FlappingKeys)
		o.FailingKeys = mergeFrequentKeys(o.FailingKeys, report.FailingKeys)
		member.Report = &MemberReport{
			Report: *report, EpochLag: firstEpoch - min(firstEpoch, report.Epoch),
			Latency: computeLatency(report.ExecuteLatency), SyncTime: computeLatency(report.SyncLatency), RoundTripTime: computeLatency(report.RoundTrips),
		}
		member.Report.Traffic, member.Report.Problems = monitor.Traffic{Rates: report.Rates, PauseSeconds: report.PauseSeconds}, nil
	}
	totals.Rates, totals.Latency, totals.AcquireLatency = traffic.Rates, computeLatency(traffic.ExecuteLatency), computeLatency(traffic.AcquireLatency)
	o.HotKeys, o.FlappingKeys, o.FailingKeys = mergeHotKeys(o.HotKeys), selectMostFrequent(o.FlappingKeys), selectMostFrequent(o.FailingKeys)
}

// estimateRecordCount uses the sets that have copied their partitions. It matches their members by name,
// because the disk of a restarted node also has the partitions that still list its previous incarnation.
func estimateRecordCount(current *clustermap.Map, reports map[string]*monitor.Report) int {
	replicaCounts := map[string]int{}
	for _, partition := range current.Partitions {
		for _, voter := range partition.GetCopiedSet() {
			replicaCounts[voter.Name]++
		}
	}
	var copyCount, replicaCount int
	for name, report := range reports {
		if replicaCounts[name] > 0 && current.IsMember(report.Incarnation) {
			copyCount, replicaCount = copyCount+report.ReplicaRecords-report.FormerRecords, replicaCount+replicaCounts[name]
		}
	}
	return int(math.Round(float64(copyCount) * float64(len(current.Partitions)) / float64(max(1, replicaCount))))
}

// mergeHotKeys adds up the rates of a key that has moved, and omits idle keys.
func mergeHotKeys(hotKeys []HotKey) []HotKey {
	compareRates := func(a, b HotKey) int { return cmp.Compare(b.OperationsPerSecond, a.OperationsPerSecond) }
	slices.SortStableFunc(hotKeys, compareRates)
	merged, indexes := []HotKey{}, map[Text]int{}
	for _, hotKey := range hotKeys {
		if index, found := indexes[hotKey.Key]; found {
			merged[index].OperationsPerSecond += hotKey.OperationsPerSecond
		} else if hotKey.OperationsPerSecond > 0 {
			indexes[hotKey.Key], merged = len(merged), append(merged, hotKey)
		}
	}
	slices.SortStableFunc(merged, compareRates)
	return merged[:min(len(merged), DefaultHotKeyCount)]
}
