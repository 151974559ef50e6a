package resp

import (
	"strings"
	"time"
)

// go-redis sends a whole pipeline again if its first reply starts with "TRYAGAIN ", although the
// other commands were applied. It also repeats a refused transaction without its WATCH. The
// server cannot tell where a pipeline starts, so that library gets the prefix alone.

const retryPrefix = "TRYAGAIN"

// adaptToHello recognizes go-redis 9.0, 9.1 and any version with DisableIdentity, which send no CLIENT SETINFO,
// by the lower-case name of their HELLO. They get no stall budget, because they cannot declare a ReadTimeout.
func (c *connection) adaptToHello(line []string) {
	if line[0] == "hello" && len(line) > 1 && c.sentLibraryName == "" {
		c.waitUntilIdle()
		c.output.reportRetryReason = c.server.logRetryReason
	}
}

// recordLibraryName also takes a name that is refused, because go-redis ignores that error and still resends.
// It omits the suffix of an oversized name, whose truncation could change a declared timeout.
func (c *connection) recordLibraryName(name string) {
	if len(name) > maxClientNameBytes {
		name, _, _ = strings.Cut(name[:maxClientNameBytes], "(")
	}
	c.sentLibraryName = strings.Clone(name)
}

// adaptToLibrary follows a change of libraryVersion or of sentLibraryName, which go-redis sets to "go-redis(SUFFIX,GO_VERSION)".
// A later name does not change how the client resends, and neither change restarts the budget of the current pipeline.
func (c *connection) adaptToLibrary() (err error) {
	c.waitUntilIdle()
	stalls := &c.pipeline.stalls
	if stalls.readTimeout == 0 {
		if !strings.HasPrefix(c.sentLibraryName, "go-redis") {
			if c.sentLibraryName != "" {
				c.output.reportRetryReason = nil // undoes adaptToHello
			}
			return nil
		}
		now := time.Now()
		*stalls, c.output.reportRetryReason = stallBudget{startedAt: now, readAt: now}, c.server.logRetryReason
	}
	stalls.readTimeout, err = getGoRedisReadTimeout(c.sentLibraryName, c.libraryVersion)
	return err
}

func (s *Server) logRetryReason(reason string) {
	s.retryWarnings.Do(func() { s.config.Logger.Info("answered TRYAGAIN to a go-redis client", "reason", reason) })
}
