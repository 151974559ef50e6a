package node

import (
	"cmp"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

const (
	// ReportTopic is answered with a Report.
	ReportTopic Topic = "report"
	// ReportedHotKeyCount limits the hot keys of a Report.
	ReportedHotKeyCount = 10
)

// monitoring is the state that only the status and the probes need.
type monitoring struct {
	credentials    *credentials.Credentials
	queries        queryTable
	liveness       livenessMonitor
	readings       singleflight.Group
	describeServer atomic.Pointer[func() ServerReport]
	downtime       atomic.Pointer[Downtime]
}

func (n *Node) startMonitoring(loaded *credentials.Credentials) {
	n.monitoring.credentials = loaded
	n.monitoring.liveness.signal = wakeup.NewSignal()
	n.HandleQueries(livenessTopic, n.answerLiveness)
	n.HandleQueries(ReportTopic, func(string) any { return n.BuildReport() })
	n.loops.Go(n.runLivenessLoop)
	n.loops.Go(n.runLeaseFileLoop)
}

// Report is what a node says about itself in the status of the cluster.
type Report struct {
	Name string `json:"name"`
	// Incarnation is 0 while the node is not a member.
	Incarnation clustermap.Incarnation `json:"incarnation"`
	Epoch       uint64                 `json:"epoch"`
	IsReady     bool                   `json:"ready"`
	IsZoneUnset bool                   `json:"zone_unset,omitempty"`
	// Downtime is nil until the node has a lease, and in the first run on a data directory.
	Downtime *Downtime `json:"downtime,omitempty"`
	ServerReport
	Usage
	Load
	// CopyingPartitions and UnsyncedBytes show how far its disk lags.
	CopyingPartitions int   `json:"copying_partitions"`
	UnsyncedBytes     int64 `json:"unsynced_bytes"`
	// ClockOffsetSeconds is its wall clock minus cluster time, or nil while it has no cluster time.
	ClockOffsetSeconds *float64            `json:"clock_offset_s,omitempty"`
	Certificate        credentials.Summary `json:"certificate"`
	Problems           []Problem           `json:"problems,omitempty"`
}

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
func (n *Node) SetServerReporter(describe func() ServerReport) {
	n.monitoring.describeServer.Store(&describe)
}

// BuildReport takes LoadInterval.
func (n *Node) BuildReport() *Report {
	load, loadErr := n.MeasureLoad(ReportedHotKeyCount)
	report := &Report{
		Name: n.config.Name, Incarnation: n.core.Self(), IsReady: n.IsReadyForClients(), IsZoneUnset: n.config.Zone == "",
		Downtime: n.monitoring.downtime.Load(), Load: load, Certificate: n.monitoring.credentials.GetSummary(), Problems: n.ListOwnProblems(),
	}
	if loadErr == nil {
		stats := n.ReadStats()
		report.Usage, report.CopyingPartitions, report.UnsyncedBytes = stats.GetUsage(), stats.Voter.CopyingPartitions, stats.Storage.UnsyncedBytes
		report.Problems = append(report.Problems, stats.ListProblems()...)
	} else if n.getDataPathError() == nil {
		report.Problems = append(report.Problems, Problem{IsCritical: true, Cause: loadErr.Error(), Repair: stuckDataPathRepair})
	}
	if current := n.core.Map(); current != nil {
		report.Epoch = current.Epoch
	}
	if clocks := n.core.GetTimeStatus(); !clocks.ClusterTime.IsZero() {
		report.ClockOffsetSeconds = new(clocks.Offset.Round(time.Millisecond).Seconds())
	}
	if describe := n.monitoring.describeServer.Load(); describe != nil {
		report.ServerReport = (*describe)()
	}
	report.Version = cmp.Or(report.Version, getLibraryVersion())
	return report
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
