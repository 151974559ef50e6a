package resp

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// IsAtConnectionLimit reports whether the server refuses new clients.
func (s *Server) IsAtConnectionLimit() bool {
	return s.openConnections.Load() >= int64(s.getMaxConnections())
}

func (s *Server) listLimits() (limits []monitor.Limit) {
	addLimit := func(name string, used int64, limit int, effect, repair string) {
		limits = append(limits, monitor.Limit{Name: name, Usage: clientapi.NewUsage(used, int64(limit)), Effect: effect, Repair: repair})
	}
	addLimit("client_connections", s.openConnections.Load(), s.getMaxConnections(), "", "")
	addLimit("client_memory_bytes", s.budget.usedBytes.Load(), s.config.MaxMemoryBytes,
		"stops reading from Redis clients", "look for clients that do not read their replies, or raise max_client_memory_bytes")
	addLimit("client_leases", int64(s.leases.leaseCount.Load()), maxLeases,
		"refuses ROAM.LEASE", "look for a client that keeps taking new leases, which end only after their duration")
	addLimit("lease_notices", s.leases.unreadLossCount.Load(), maxQueuedNotices,
		"ends the leases that are behind", "look for a client that does not read its notices")
	return limits
}
