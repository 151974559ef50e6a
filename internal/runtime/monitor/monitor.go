// Package monitor observes a running node for its operators and its load balancer. It
// changes nothing, and no promise depends on it.
//
// [Liveness] finds out which members answer, [Readiness] derives the probes from that,
// and [Reporter] lists problems and measures the load.
package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/query"
	"github.com/roamkv/roamkv/internal/runtime/storage"
	"github.com/roamkv/roamkv/internal/runtime/transport"
	"github.com/roamkv/roamkv/internal/support/wakeup"
)

// Source is the node that a Monitor observes.
type Source struct {
	// These are from the node's configuration.
	Name, Zone, DataDir string
	Join                []string
	IsEphemeral         bool

	Core        *core.Core
	Queries     *query.Exchange
	Credentials *credentials.Credentials

	// GetStats blocks while the data path is stuck. The other getters never block.
	GetStats                                                        func() Stats
	CountStoredKeys                                                 func(partition uint32) int
	GetElapsed                                                      func() time.Duration
	GetDialError                                                    func(address string) error
	GetDiskError, GetDataPathError, GetAddressError, CheckIsolation func() error

	// GetCreationError is not nil while the node has no leader, and meets another creation (M32).
	GetCreationError func() error

	// WaitUntil polls isMet until ctx ends or Closed is closed.
	WaitUntil func(ctx context.Context, isMet func() bool) error
	Closed    <-chan struct{}
}

// Monitor is safe for concurrent use.
type Monitor struct {
	*Liveness
	*Readiness
	*Reporter
}

// Start adds the monitor's loops to goroutines. They end once source is closed.
func Start(source *Source, goroutines *sync.WaitGroup) *Monitor {
	liveness := &Liveness{source: source, signal: wakeup.NewSignal(), sampler: contactSampler{signal: wakeup.NewSignal()}}
	readiness := &Readiness{source: source, liveness: liveness, capacity: capacityDetector{source: source}}
	reporter := &Reporter{source: source, readiness: readiness, startedAt: time.Now()}
	source.Queries.HandleTopic(livenessTopic, liveness.answerLiveness)
	source.Queries.ObserveReplies(livenessTopic, liveness.recordReply)
	source.Queries.HandleTopic(capacityTopic, readiness.answerCapacity)
	source.Queries.HandleTopic(blockedHomesTopic, func(string) any { return readiness.blockedHomes.ownCount.Load() })
	source.Queries.HandleTopic(raftIDTopic, func(string) any { return reporter.getRaftID() })
	source.Queries.HandleTopic(ReportTopic, func(string) any { return reporter.BuildReport() })
	goroutines.Go(liveness.runLivenessLoop)
	goroutines.Go(liveness.runContactLoop)
	goroutines.Go(readiness.capacity.runLoop)
	goroutines.Go(func() { readiness.runBlockedHomesLoop(reporter) })
	if !source.IsEphemeral {
		goroutines.Go(reporter.runLeaseFileLoop)
	}
	return &Monitor{liveness, readiness, reporter}
}

// Status is what a node knows about its membership and its disk.
type Status struct {
	membership.Status
	// DiskError is set while the disk hangs or fails (M8).
	DiskError error
	// DataPathError is set while a frame or a tick of the data layers does not return (M8).
	DataPathError error
}

// Stats holds the counters and gauges of every layer.
type Stats struct {
	core.Stats
	Transport transport.Stats
	Storage   storage.Stats
	// QueuedEvents wait for a subscriber of this node, and EventAcknowledgements for their commits.
	QueuedEvents, EventAcknowledgements clientapi.Usage
	// WaitingUpdates is for the key with the most. Only ReadStats sets it.
	WaitingUpdates KeyUsage
	// IsMissing is set if the data path is stuck, so that only HasLease is known.
	IsMissing bool
}
