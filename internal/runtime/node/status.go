package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/runtime/credentials"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/query"
)

// Map returns the newest cluster map that the node knows, or nil before the first.
func (n *Node) Map() *clustermap.Map { return n.core.Map() }

// Self returns the node's incarnation, or 0 while it is not a member.
func (n *Node) Self() clustermap.Incarnation { return n.core.Self() }

// HasLease reports whether the node may read locally.
func (n *Node) HasLease() bool { return n.core.HasLease() }

// Status returns the node's current status.
func (n *Node) Status() monitor.Status {
	return monitor.Status{Status: n.core.Status(), DiskError: n.watchdog.GetDiskError(), DataPathError: n.watchdog.GetDataPathError()}
}

// Stats takes time in proportion to the number of records that the node owns.
func (n *Node) Stats() monitor.Stats {
	stats := monitor.Stats{
		Stats: n.core.Stats(), Transport: n.transport.Stats(), Storage: n.logs.addSyncs(n.replicas.Stats()),
	}
	if n.config.Ephemeral {
		stats.Storage.DiskBytes = 0 // Its empty logs are in memory.
	}
	stats.QueuedEvents, stats.EventAcknowledgements = n.GetEventUsage()
	return stats
}

// IsReady reports whether the node is a member with a lease, is not draining,
// every partition has been placed, and the copies from before a restart are restored.
func (n *Node) IsReady() bool { return n.core.IsReady() }

// WaitUntilReady waits for IsReady. It fails early if the node cannot join.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	var joinErr error
	err := n.waitUntil(ctx, func() bool {
		status := n.core.Status()
		if errors.Is(status.JoinError, membership.ErrAwaitsName) {
			status.JoinError = nil
		}
		joinErr = cmp.Or(status.FatalError, status.JoinError)
		if status.Self == 0 {
			joinErr = cmp.Or(joinErr, n.transport.GetAddressConflict(), n.creation.CheckSeeds())
		}
		return joinErr != nil || n.core.IsReady()
	})
	if err != nil {
		return fmt.Errorf("node %q is not ready (%s): %w", n.config.Name, n.monitor.DescribeUnreadiness(), err)
	}
	return joinErr
}

// Monitor returns the node's status and readiness.
func (n *Node) Monitor() *monitor.Monitor { return n.monitor }

// Queries returns the exchange through which the node asks others.
func (n *Node) Queries() *query.Exchange { return n.queries }

// GetDialError returns why the last attempt to open the control lane to address failed, or nil.
func (n *Node) GetDialError(address string) error { return n.transport.GetDialError(address) }

func (n *Node) startMonitor(loaded *credentials.Credentials) {
	n.queries = &query.Exchange{Transport: queryTransport{n.transport, n.core.GetLinkMonitor()}, Logger: n.logger, WaitUntil: n.waitUntil, Goroutines: &n.loops}
	n.monitor = monitor.Start(&monitor.Source{
		Name: n.config.Name, Zone: n.config.Zone, DataDir: n.config.DataDir, Join: n.config.Join, IsEphemeral: n.config.Ephemeral,
		Core: n.core, Queries: n.queries, Credentials: loaded,
		GetStats: n.Stats, CountStoredKeys: n.replicas.CountKeys, GetElapsed: n.clock.getElapsed, GetDialError: n.GetDialError,
		GetDiskError: n.watchdog.GetDiskError, GetDataPathError: n.watchdog.GetDataPathError, GetAddressError: n.getAddressError,
		GetCreationError: n.creation.GetConflict, CheckIsolation: n.CheckIsolation, WaitUntil: n.waitUntil, Closed: n.closed,
	}, &n.loops)
}

func (n *Node) getAddressError() error {
	if err := n.addressError.Load(); err != nil {
		return *err
	}
	return n.transport.GetAddressConflict()
}
