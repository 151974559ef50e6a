package goredis

import (
	"bytes"
	"time"
)

// This file recognizes clients without a handshake that are not go-redis, so that their long pipelines get no budget.
// That a client reads replies while it writes is no evidence, because a proxy does that for go-redis too.

const (
	// go-redis writes a pipeline in pieces of at least minSplitBytes, and then awaits all replies. TCP and TLS split a piece
	// into parts of which only the last is below maxSmallReadBytes. So it never causes minSmallReadCount small reads in one pipeline in a row.
	maxSmallReadBytes, minSmallReadCount = 1024, 4

	// redis-cli --pipe ends its input with an empty line and an ECHO of 20 random bytes.
	pipeTrailerPrefix = "\n\r\n*2\r\n$4\r\nECHO\r\n$20\r\n"
	// PipeTrailerBytes is the length of the input that RecordInputSuffix needs.
	PipeTrailerBytes = len(pipeTrailerPrefix) + 20 + len("\r\n")
	// The search for that trailer starts after a trailerSearchDivisor-th of ReadTimeout, well before the first refusal.
	trailerSearchDivisor = 4
)

// detectMultiplexing recognizes a client that sends separate commands without awaiting replies, and so looks like one endless pipeline.
func (c *Client) detectMultiplexing(input Input) {
	if c.certainty >= named {
		return
	}
	if !input.OverlapsCalls {
		c.smallReadCount = 0
	}
	if c.smallReadCount++; input.Size >= maxSmallReadBytes {
		c.smallReadCount = 0
	}
	switch {
	case c.smallReadCount < minSmallReadCount:
	case c.isVersion9:
		c.certainty = multiplexed
	default:
		c.certainty = excluded
	}
}

// MayBeBulkLoad reports whether the pipeline is long, and RecordInputSuffix could lift its budget.
func (c *Client) MayBeBulkLoad() bool {
	return c.certainty < named && !c.isVersion9 && !c.budget.hasTimedOut && time.Since(c.budget.startedAt) >= c.readTimeout/trailerSearchDivisor
}

// RecordInputSuffix takes the end of the input that has arrived so far.
func (c *Client) RecordInputSuffix(suffix []byte) {
	start := len(suffix) - PipeTrailerBytes
	if c.certainty < named && !c.isVersion9 && start >= 0 && bytes.HasPrefix(suffix[start:], []byte(pipeTrailerPrefix)) {
		c.certainty = excluded
	}
}
