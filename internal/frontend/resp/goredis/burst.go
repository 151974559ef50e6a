package goredis

import "time"

// A timeout of go-redis while it writes is harmless if the node has started no write of that pipeline. So a write
// waits until the input around it, its burst, has ended. The protocol does not mark that end, so this file judges it.

const (
	// PieceTimeout is the longest pause within a pipeline. It exceeds one retransmission.
	PieceTimeout = 300 * time.Millisecond
	// A burst that has arrived in pieces has ended after a pause of transferTimeFactor times its duration.
	transferTimeFactor = 4
	// minWindowBytes is about what TCP sends before it waits for an acknowledgement.
	minWindowBytes = 3 * minSplitBytes
	// A long burst is more likely to go on, and takes long to run anyway. So each command beyond maxPromptCommands adds pausePerCommand.
	maxPromptCommands, pausePerCommand = 2048, 2 * time.Microsecond
	// A burst may have one command for each timePerCommand of ReadTimeout, so that all of them can still be refused in time.
	// Half of that is reserved for each command that has not run.
	timePerCommand = 10 * time.Microsecond
)

// Burst is the input of a connection since its last pause.
type Burst struct {
	Size int
	// TransferTime is the time for which the node has waited for its later pieces.
	TransferTime time.Duration
	// CommandCount counts the complete commands from the first write on, and may include some before it.
	CommandCount      int
	IsBetweenCommands bool
}

// Link describes how a connection's transport splits and delays a write of the client.
type Link struct {
	// SegmentBytes and RecordBytes are the units of TCP and TLS, or 0.
	SegmentBytes, RecordBytes int
	RoundTrip                 time.Duration
}

// HoldsWrites reports whether a write must wait for the end of its burst.
func (c *Client) HoldsWrites() bool { return c.hasBudget() }

// GetMaxBurstCommands returns the most commands that a burst with a write may have.
func (c *Client) GetMaxBurstCommands() int { return int(c.readTimeout / timePerCommand) }

// IsWhole reports whether the burst is too small to be a piece of a pipeline.
func (b Burst) IsWhole() bool { return b.IsBetweenCommands && b.Size < maxSmallReadBytes }

// GetFinalPause returns how long to wait for further input, and whether the burst has ended if there is none.
func (c *Client) GetFinalPause(burst Burst, link Link) (pause time.Duration, endsBurst bool) {
	maxPause := c.LimitDelay(PieceTimeout)
	switch {
	case !burst.IsBetweenCommands:
		// Another client may await the replies to a few commands before it completes the next.
		return maxPause, burst.Size < maxSmallReadBytes
	case link.isPieceSize(burst.Size):
		return maxPause, true
	case burst.CommandCount == 1:
		return 0, true
	case burst.Size >= minWindowBytes:
		pause = 2 * link.RoundTrip
	}
	pause += pausePerCommand * time.Duration(max(burst.CommandCount-maxPromptCommands, 0))
	return min(pause+transferTimeFactor*burst.TransferTime, maxPause), true
}

// isPieceSize reports whether go-redis or the transport splits a longer pipeline after size bytes.
func (l Link) isPieceSize(size int) bool {
	return size%minSplitBytes == 0 || l.SegmentBytes > 0 && size%l.SegmentBytes == 0 || l.RecordBytes > 0 && size%l.RecordBytes == 0
}

// RecordEndOfBurst follows the final pause.
func (c *Client) RecordEndOfBurst(burst Burst) { c.budget.burst = burst }

// getRefusalTime returns the time to reserve for the commands in the last unreadBytes of the burst.
func (b *Burst) getRefusalTime(unreadBytes int) time.Duration {
	return timePerCommand / 2 * time.Duration(b.CommandCount*min(unreadBytes, b.Size)/max(b.Size, 1))
}

// GetWaitTimeout returns the limit for a wait that a command asks for. There is one only if a resend could repeat a write.
func (c *Client) GetWaitTimeout() (timeout time.Duration, isLimited bool) {
	b := &c.budget
	return c.getShare(b.startedAt), c.hasBudget() && b.hasRepeatableWrite
}
