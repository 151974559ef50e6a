// Package resp serves the Redis protocol, RESP2 and RESP3, in front of a node.
// docs/redis.md lists the commands and the limits. This package only joins its parts:
//
//   - command has the commands;
//   - conn has the sockets, the order of replies and the memory of clients;
//   - goredis has all that concerns the resends of that library;
//   - codec parses commands and encodes replies.
package resp

import (
	"github.com/roamkv/roamkv/internal/frontend/resp/command"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
)

// The defaults of Config.
const (
	DefaultMaxConnections   = conn.DefaultMaxConnections
	DefaultMaxRequestBytes  = conn.DefaultMaxRequestBytes
	DefaultMaxOutputBytes   = conn.DefaultMaxOutputBytes
	DefaultSlowLogThreshold = conn.DefaultSlowLogThreshold
	DefaultMaxMemoryBytes   = conn.DefaultMaxMemoryBytes
)

type (
	// Config configures a Server.
	Config = conn.Config
	// Stats is a snapshot of a server's counters.
	Stats = conn.Stats
	// Store is the part of a node that the Redis protocol needs.
	Store = command.Store
)

// Server serves the Redis protocol.
type Server struct {
	*conn.Server
	commands *command.Service
}

// Listen starts a server for the node. Close the server before the node.
func Listen(config Config, served Store) (*Server, error) {
	connections, err := conn.NewServer(config, served)
	if err != nil {
		return nil, err
	}
	s := &Server{connections, command.NewService(connections, served)}
	if err := connections.Listen(s.commands.NewHandler); err != nil {
		return nil, err
	}
	return s, nil
}

// Stats returns the server's counters.
func (s *Server) Stats() Stats {
	stats := s.Server.Stats()
	stats.Limits = append(stats.Limits, s.commands.ListLimits()...)
	return stats
}
