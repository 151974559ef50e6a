// Package goredis keeps go-redis from applying a write twice. That library sends a whole pipeline again
// if its first reply starts with "TRYAGAIN ", if writing it takes longer than WriteTimeout, or if reading
// its replies takes longer than ReadTimeout.
//
// A Client recognizes the library, says when a pipeline has arrived so that its writes may start, and ends its waits
// in time. A Guard refuses the writes of a pipeline that is resent regardless, also by redis-py. Neither does any I/O.
package goredis

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// defaultReadTimeout is the default from go-redis 9.22, and earlyReadTimeout that of earlier versions.
	defaultReadTimeout = 5 * time.Second
	earlyReadTimeout   = 3 * time.Second
	// A client may declare a ReadTimeout within these bounds.
	minDeclaredReadTimeout, maxDeclaredReadTimeout = 200 * time.Millisecond, 24 * time.Hour
	maxLibraryNameBytes                            = 256
)

// certainty is what a connection has shown of its library.
type certainty uint8

const (
	// possible is go-redis 8 without a password, as long as it sends only commands that its caller has spelled.
	possible certainty = iota
	// probable has sent a lower-case command and no name, as go-redis does before 9.2 and with DisableIdentity.
	probable
	// named has named go-redis in CLIENT SETINFO.
	named
	// multiplexed is version 9 without a name that writes while it awaits replies, as a full-duplex AutoPipeline does.
	multiplexed
	// redisPy has named redis-py, which resends likewise if it has a socket_timeout. That has no default, so it gets no budget.
	redisPy
	// excluded is another client.
	excluded
)

// Client is the state of one connection. It is not safe for concurrent use.
type Client struct {
	certainty certainty
	// isVersion9 is set by the lower-case HELLO with which that version starts.
	isVersion9 bool
	// smallReadCount counts the latest reads that were small, and each but the first of which overlapped calls.
	smallReadCount int
	hasCommands    bool
	name, version  string
	// nodeTimeout is the default timeout of a request.
	nodeTimeout, readTimeout time.Duration

	budget budget
	writes writeLog
}

// NewClient returns the state of a new connection from host. Call Close at its end.
func (g *Guard) NewClient(host string, peer Peer, nodeTimeout time.Duration) *Client {
	c := &Client{nodeTimeout: nodeTimeout, readTimeout: earlyReadTimeout}
	c.writes.guard, c.writes.host, c.writes.peer = g, host, peer
	return c
}

// isOtherHandshake reports whether line sets up a connection as go-redis never does, because it spells those commands in lower case.
// INFO, with which older versions of ioredis start, is no evidence: it can be the first command on any connection of a pool.
func isOtherHandshake(line []string) bool {
	switch line[0] {
	case "AUTH", "HELLO", "SELECT":
		return true
	case "CLIENT", "COMMAND":
		return len(line) > 1 && slices.Contains([]string{"SETINFO", "SETNAME", "DOCS"}, line[1])
	}
	return false
}

// RecordCommand precedes each command, whose name is line[0].
func (c *Client) RecordCommand(line []string) {
	if c.certainty >= named {
		return
	}
	switch name := line[0]; {
	case !c.hasCommands && isOtherHandshake(line):
		c.certainty = excluded
	case name != "" && 'a' <= name[0] && name[0] <= 'z':
		c.certainty, c.isVersion9 = probable, c.isVersion9 || name == "hello" && len(line) > 1
	}
	c.hasCommands = true
}

// RecordInlineCommand precedes a command that is no array, which go-redis never sends.
func (c *Client) RecordInlineCommand() {
	if c.certainty != named {
		c.certainty = excluded
	}
}

// SetLibraryName takes "go-redis(SUFFIX,GO_VERSION)" even if the server refuses it, because go-redis ignores that error.
// A later name does not change how the client resends. The error reports an invalid read_timeout in SUFFIX.
func (c *Client) SetLibraryName(name string) error {
	if len(name) > maxLibraryNameBytes { // A truncated suffix could declare another timeout.
		name, _, _ = strings.Cut(name[:maxLibraryNameBytes], "(")
	}
	switch c.name = strings.Clone(name); {
	case c.certainty == named:
	case strings.HasPrefix(name, "redis-py"):
		c.certainty = redisPy
	case !strings.HasPrefix(name, "go-redis"):
		c.certainty = excluded
	default:
		now := time.Now()
		c.certainty, c.budget = named, budget{startedAt: now, readAt: now}
	}
	return c.updateReadTimeout()
}

// SetLibraryVersion selects the default ReadTimeout. Its error is that of SetLibraryName.
func (c *Client) SetLibraryVersion(version string) error {
	c.version = version
	return c.updateReadTimeout()
}

var declaredReadTimeoutPattern = regexp.MustCompile(`read_timeout=([^,;)]*)`)

// updateReadTimeout applies the ReadTimeout that the name declares. Otherwise, and with an error, it applies the version's default.
func (c *Client) updateReadTimeout() error {
	if c.certainty != named {
		return nil
	}
	c.readTimeout = earlyReadTimeout
	var major, minor int
	if _, err := fmt.Sscanf(c.version, "%d.%d", &major, &minor); err == nil && (major > 9 || major == 9 && minor >= 22) {
		c.readTimeout = defaultReadTimeout
	}
	match := declaredReadTimeoutPattern.FindStringSubmatch(c.name)
	if match == nil {
		return nil
	}
	declared, err := time.ParseDuration(match[1])
	if err != nil || declared < minDeclaredReadTimeout || declared > maxDeclaredReadTimeout {
		return fmt.Errorf("read_timeout '%s' in lib-name is not a duration from %v to %v", match[1], minDeclaredReadTimeout, maxDeclaredReadTimeout)
	}
	c.readTimeout = declared
	return nil
}

// hasBudget reports whether the client may be a go-redis that resends a pipeline after a timeout.
// The resend may reach another node, whose Guard does not know it, so this includes every client that has not shown otherwise.
func (c *Client) hasBudget() bool { return c.certainty <= named }

// OmitsRetryReason reports whether TRYAGAIN must have no text after it. Version 9 would otherwise resend
// the applied commands of its pipeline, or repeat a refused transaction without its WATCH.
func (c *Client) OmitsRetryReason() bool {
	return c.certainty == named || c.certainty == multiplexed || c.certainty == probable && c.isVersion9
}

// IsTxPipeline reports whether line, an EXEC, ends a TxPipeline of version 9. The error of such a transaction must be
// given for each of its commands, because 9.24 discards the connection after any error of EXEC but EXECABORT.
func (c *Client) IsTxPipeline(line []string) bool {
	return c.OmitsRetryReason() && len(line) == 1 && line[0] == "exec"
}

// LimitDelay returns delay, for which the server would hold up a pipeline on purpose, or less if the client would resend.
func (c *Client) LimitDelay(delay time.Duration) time.Duration {
	const maxDelayDivisor = 12 // less than a budget leaves
	if c.hasBudget() {
		return min(delay, c.readTimeout/maxDelayDivisor)
	}
	return delay
}
