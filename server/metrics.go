package server

import "github.com/prometheus/client_golang/prometheus"

// Collector returns the node's metrics, for the application's own registry. It needs
// no port, so the zero [Config] suffices. To register several nodes, label each with
// [prometheus.WrapRegistererWith].
func (s *Server) Collector() prometheus.Collector { return s.collector }
