package conn

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
)

// IsAtConnectionLimit reports whether the server refuses new clients.
func (s *Server) IsAtConnectionLimit() bool {
	return s.openConnections.Load() >= int64(s.getMaxConnections())
}

func (s *Server) listLimits() []monitor.Limit {
	return []monitor.Limit{
		{Name: "client_connections", Usage: clientapi.NewUsage(s.openConnections.Load(), int64(s.getMaxConnections()))},
		{
			Name: "client_memory_bytes", Usage: clientapi.NewUsage(s.budget.usedBytes.Load(), int64(s.config.MaxMemoryBytes)),
			Effect: "stops reading from Redis clients", Repair: "look for clients that do not read their replies, or raise max_client_memory_bytes",
		},
	}
}
