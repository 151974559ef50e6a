package resp

// IsAtConnectionLimit reports whether the server refuses new clients.
func (s *Server) IsAtConnectionLimit() bool {
	return s.openConnections.Load() >= int64(s.getMaxConnections())
}
