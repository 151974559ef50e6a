package resp

import "strings"

// go-redis sends a whole pipeline again if its first reply starts with "TRYAGAIN ", although the
// other commands were applied. It also repeats a refused transaction without its WATCH. The
// server cannot tell where a pipeline starts, so that library gets the prefix alone.

const retryPrefix = "TRYAGAIN"

// adaptToLibrary follows a change of libraryVersion or of libraryName, which go-redis sets to "go-redis(SUFFIX,GO_VERSION)".
func (c *connection) adaptToLibrary() {
	c.waitUntilIdle()
	c.output.reportRetryReason, c.pipeline.stalls = nil, stallBudget{}
	if strings.HasPrefix(c.libraryName, "go-redis") {
		c.pipeline.stalls.readTimeout = getGoRedisReadTimeout(c.libraryVersion)
		c.output.reportRetryReason = c.server.logRetryReason
	}
}

func (s *Server) logRetryReason(reason string) {
	s.retryWarnings.Do(func() { s.config.Logger.Info("answered TRYAGAIN to a go-redis client", "reason", reason) })
}
