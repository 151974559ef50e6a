package monitor

import (
	"cmp"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

const (
	// ReportTopic is answered with a Report.
	ReportTopic query.Topic = "report"
	// ReportedHotKeyCount limits the hot keys of a Report.
	ReportedHotKeyCount = 10
)

// Reporter describes the node and its cluster to operators.
type Reporter struct {
	source    *Source
	readiness *Readiness
	startedAt time.Time

	readings               singleflight.Group
	describeServer         atomic.Pointer[func() ServerReport]
	findLongestUpdateQueue atomic.Pointer[func() KeyUsage]
	downtime               atomic.Pointer[Downtime]
	confirmedCoordinators  atomic.Pointer[[]coordinatorProcess]
}

// Report is what a node says about itself in the status of the cluster.
type Report struct {
	Name string `json:"name"`
	// Incarnation is 0 while the node is not a member.
	Incarnation clustermap.Incarnation `json:"incarnation"`
	Epoch       uint64                 `json:"epoch"`
	IsReady     bool                   `json:"ready"`
	// IsReadyForRestore is set in place of IsReady while the cluster serves no client.
	IsReadyForRestore bool `json:"ready_for_restore,omitempty"`
	IsEphemeral       bool `json:"ephemeral,omitempty"`
	IsZoneUnset       bool `json:"zone_unset,omitempty"`
	// IsDraining is set from the start of the drain delay, and HasDrainRequest from before the checks of 'roamkv drain'.
	IsDraining      bool `json:"draining,omitempty"`
	HasDrainRequest bool `json:"drain_requested,omitempty"`
	// HasFailed is set if the node cannot stay a member without a restart.
	HasFailed     bool `json:"failed,omitempty"`
	HasFailedDisk bool `json:"failed_disk,omitempty"`
	// BrokenLinks names the members that the node reaches only through a relay, or not at all.
	BrokenLinks []string `json:"broken_links,omitempty"`
	// RaftID is the ID under which the node can vote, or 0.
	RaftID uint64 `json:"raft_id"`
	// StartedAt tells a restart from a rejoin.
	StartedAt time.Time `json:"started_at,omitzero"`
	// Downtime is nil until the node has a lease, and in the first run on a data directory.
	Downtime *Downtime `json:"downtime,omitempty"`
	ServerReport
	Usage
	Traffic
	// FormerRecords is the part of ReplicaRecords in partitions whose last copy the node did not take part in.
	FormerRecords int `json:"former_records"`
	// CopyingPartitions and UnsyncedBytes show how far its disk lags.
	CopyingPartitions int   `json:"copying_partitions"`
	UnsyncedBytes     int64 `json:"unsynced_bytes"`
	// ClockOffsetSeconds is its wall clock minus cluster time, or nil while it has no cluster time.
	ClockOffsetSeconds *float64            `json:"clock_offset_s,omitempty"`
	Certificate        credentials.Summary `json:"certificate"`
	Problems           []Problem           `json:"problems,omitempty"`
}

// CanVote reports whether the node takes part in Raft as coordinator. r may be nil.
func (r *Report) CanVote(coordinator clustermap.Coordinator) bool {
	return r != nil && r.RaftID == coordinator.ID
}

// MayBeLeaving reports whether the node drains or is about to.
func (r *Report) MayBeLeaving() bool { return r.IsDraining || r.HasDrainRequest }

// ServerReport describes the process and its listeners for clients.
type ServerReport struct {
	Version string `json:"version"`
	// HasHTTP is set if the node serves the HTTP interface, and URL if other hosts can reach it.
	HasHTTP                    bool      `json:"http,omitempty"`
	URL                        string    `json:"url,omitempty"`
	ClientCertificateExpiresAt time.Time `json:"client_certificate_expires_at,omitzero"`
	PasswordCount              int       `json:"passwords,omitempty"`
	IsAtConnectionLimit        bool      `json:"at_connection_limit,omitempty"`
	// ReloadError is why the previous passwords or certificate stay in use.
	ReloadError string `json:"reload_error,omitempty"`
	// Limits are those of the listeners. Only their problems are sent.
	Limits []Limit `json:"-"`
}

// Usage counts what is in a node's memory and on its disk.
type Usage struct {
	OwnedRecords int   `json:"owned_records"`
	OwnedBytes   int64 `json:"owned_bytes"`
	Handles      int   `json:"handles"`
	// ReplicaRecords includes tombstones.
	ReplicaRecords int   `json:"replica_records"`
	DiskBytes      int64 `json:"disk_bytes"`
}

// GetUsage selects the gauges of Usage.
func (s *Stats) GetUsage() Usage {
	return Usage{s.Ownership.OwnedRecords, s.Ownership.OwnedBytes, s.Ownership.Handles, s.Storage.Keys, s.Storage.DiskBytes}
}

// Add adds the counts of other.
func (u *Usage) Add(other Usage) {
	u.OwnedRecords += other.OwnedRecords
	u.OwnedBytes += other.OwnedBytes
	u.Handles += other.Handles
	u.ReplicaRecords += other.ReplicaRecords
	u.DiskBytes += other.DiskBytes
}

// SetServerReporter makes describe supply that part of every Report.
func (r *Reporter) SetServerReporter(describe func() ServerReport) {
	r.describeServer.Store(&describe)
}

// SetUpdateQueueReporter makes findLongest supply Stats.WaitingUpdates. Those calls wait in the public API.
func (r *Reporter) SetUpdateQueueReporter(findLongest func() KeyUsage) {
	r.findLongestUpdateQueue.Store(&findLongest)
}

// BuildReport takes TrafficInterval.
func (r *Reporter) BuildReport() *Report {
	traffic, trafficErr := r.MeasureTraffic(ReportedHotKeyCount)
	report := &Report{
		Name: r.source.Name, StartedAt: r.startedAt, IsEphemeral: r.source.IsEphemeral,
		Incarnation: r.source.Core.Self(), IsReady: r.readiness.IsReadyForClients(), IsReadyForRestore: r.readiness.IsReadyForRestore(), IsZoneUnset: r.source.Zone == "",
		Downtime: r.downtime.Load(), Traffic: traffic, Certificate: r.source.Credentials.GetSummary(), Problems: r.ListOwnProblems(),
	}
	// A request outlasts the start of its drain, so this order misses neither.
	report.HasDrainRequest = r.readiness.drainRequestCount.Load() > 0
	report.IsDraining = r.readiness.IsDraining()
	report.HasFailed, report.HasFailedDisk = !r.readiness.IsAlive(), r.source.GetDiskError() != nil
	report.RaftID = r.getRaftID()
	links := r.source.Core.GetLinkMonitor().GetStatus()
	report.BrokenLinks = slices.Concat(links.RelayedPeers, links.UnreachablePeers)
	if traffic.bypassesLog {
		report.Problems = append(report.Problems, Problem{
			Cause: "its owner log is full or stalled, so its writes go to the voters and cost more", Repair: "look for a node with slow syncs or round trips",
		})
	}
	if trafficErr == nil {
		stats := r.ReadStats()
		report.Usage, report.CopyingPartitions, report.UnsyncedBytes = stats.GetUsage(), stats.Voter.CopyingPartitions, stats.Storage.UnsyncedBytes
		report.FormerRecords = report.ReplicaRecords - r.countVoterRecords()
		report.Problems = append(report.Problems, stats.ListProblems()...)
	} else if r.source.GetDataPathError() == nil {
		report.Problems = append(report.Problems, Problem{IsCritical: true, Cause: trafficErr.Error(), Repair: stuckDataPathRepair})
	}
	if current := r.source.Core.Map(); current != nil {
		report.Epoch = current.Epoch
	}
	if clocks := r.source.Core.GetTimeStatus(); !clocks.ClusterTime.IsZero() {
		report.ClockOffsetSeconds = new(clocks.Offset.Round(time.Millisecond).Seconds())
	}
	if describe := r.describeServer.Load(); describe != nil {
		report.ServerReport = (*describe)()
		report.Problems = append(report.Problems, ListLimitProblems(report.Limits)...)
	}
	report.Version = cmp.Or(report.Version, getLibraryVersion())
	return report
}

func (r *Reporter) countVoterRecords() (count int) {
	current := r.source.Core.Map()
	if current == nil {
		return 0
	}
	for id, partition := range current.Partitions {
		if slices.ContainsFunc(partition.GetCopiedSet(), func(voter clustermap.Replica) bool { return voter.Name == r.source.Name }) {
			count += r.source.CountStoredKeys(uint32(id))
		}
	}
	return count
}

// getLibraryVersion returns the version of this module in an application that embeds it.
var getLibraryVersion = sync.OnceValue(func() string {
	if info, found := debug.ReadBuildInfo(); found {
		for _, module := range info.Deps {
			if module.Path == "github.com/roamkv/roamkv" {
				return module.Version
			}
		}
	}
	return ""
})
