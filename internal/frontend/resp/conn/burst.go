package conn

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file holds the writes of a client that may be go-redis until it has sent its whole pipeline. One that it
// cannot send in time then has no effect. Only the goroutine that reads may call these methods, under the mutex.

const (
	// The input behind the first write may have minBurstLimitBytes, or a burstMemoryDivisor-th of the budget if that is more.
	minBurstLimitBytes, burstMemoryDivisor = maxBulkLoadBytes, 6
	pieceBytes                             = 64 << 10
	// A pause of up to maxPolledTime is polled, because the timers of an idle Go runtime take a millisecond.
	maxPolledTime = 150 * time.Microsecond
	// goRecordBytes divides the sizes of the first TLS 1.3 records that a Go program sends.
	goRecordBytes = 1186
)

var (
	errBurstTruncated = node.WrapUnavailable(errors.New("the client stopped in the middle of its pipeline"))
	// errBurstTooLarge follows a refusal with the limits. It is short, because a client may read no reply until it has written everything.
	errBurstTooLarge = codec.Error("ERR pipeline too large")

	piecePool = sync.Pool{New: func() any { return new([pieceBytes]byte) }}
)

// burst is the input since the client's last pause.
type burst struct {
	goredis.Burst
	readAt time.Time
	// unparsed is the input that follows the current window, which has windowLength commands.
	unparsed     []byte
	windowLength int

	// isScanned is set from the first write on, and isOpen from then until the burst has ended.
	isScanned, isOpen bool
	scanner           codec.Scanner
	// held is what has been read since that write, and not yet parsed. readErr follows it.
	held    inputQueue
	readErr error
	// refusal is the error of all further requests of the burst.
	refusal error
}

// recordPiece follows each read from the client. startsBurst is ignored while a burst is open.
func (c *Conn) recordPiece(piece []byte, hasWaited, startsBurst bool) {
	b, now := &c.burst, time.Now()
	switch {
	case !b.isOpen && (startsBurst || b.isScanned):
		*b = burst{}
	case hasWaited && len(piece) > 0:
		b.TransferTime += now.Sub(b.readAt)
	}
	if b.Size, b.readAt = b.Size+len(piece), now; b.isOpen {
		c.scanPiece(piece)
	}
}

func (c *Conn) scanPiece(piece []byte) {
	b := &c.burst
	if b.scanner.ScanPiece(piece); b.scanner.HasInlineCommand {
		c.Library.RecordInlineCommand()
	}
	b.CommandCount, b.IsBetweenCommands = b.scanner.CommandCount, b.scanner.IsBetweenCommands()
}

// waitForEndOfBurst precedes a write that a resend would apply again. Afterwards checkBurst says whether it may start.
func (c *Conn) waitForEndOfBurst() {
	b := &c.burst
	if b.isScanned || !c.Library.HoldsWrites() {
		return
	}
	b.isScanned, b.scanner = true, codec.Scanner{MaxCommandBytes: c.server.config.MaxRequestBytes, CommandCount: b.windowLength}
	c.scanPiece(b.unparsed)
	b.isOpen = !b.IsWhole()
	c.readBurst()
	// The count comes last, because a bulk load shows only at its end that it is not go-redis.
	if b.refusal == nil && c.Library.HoldsWrites() && b.CommandCount > c.Library.GetMaxBurstCommands() {
		b.refusal = c.newBurstLimitError()
	}
}

// readBurst reads until the burst has ended. If that is refused, it reads only until it holds a further piece, so that the
// client lacks a reply, and starts no other pipeline, until the end is known.
func (c *Conn) readBurst() {
	b := &c.burst
	for b.isOpen {
		if b.refusal == nil && c.Library.HoldsWrites() {
			b.refusal = cmp.Or(b.scanner.Err, c.reserveBurstMemory(), c.checkBurstTime())
		}
		if b.isOpen = c.Library.HoldsWrites() && !b.scanner.IsStopped; !b.isOpen || b.refusal != nil && b.held.size > 0 {
			return
		}
		pause, endsBurst := c.Library.GetFinalPause(b.Burst, c.link)
		switch size, err := c.readPiece(pause); {
		case size > 0:
		case !errors.Is(err, os.ErrDeadlineExceeded):
			if b.isOpen, b.readErr = false, err; !endsBurst || !errors.Is(err, io.EOF) {
				b.refusal = cmp.Or(b.refusal, errBurstTruncated)
			}
		case endsBurst:
			b.isOpen = false
			c.Library.RecordEndOfBurst(b.Burst)
		case b.refusal != nil:
			return
		}
	}
}

// reserveBurstMemory waits until the burst may grow, at most until the deadline of the pipeline.
func (c *Conn) reserveBurstMemory() error {
	size := c.burst.held.size
	if size > c.getMaxBurstBytes() {
		return c.newBurstLimitError()
	}
	if !c.usage.hasCapacity(size) {
		deadline, _ := c.Library.GetDeadline()
		ctx, cancel := context.WithDeadline(c.ctx, deadline)
		defer cancel()
		c.waitForCapacity(ctx, size)
		c.burst.readAt = time.Now()
	}
	return nil
}

func (c *Conn) checkBurstTime() error {
	if c.burst.held.size > smallBytes && c.usage.hasStalled(c.burst.readAt) {
		return errBurstTruncated
	}
	_, err := c.Library.GetCallTimeout(0)
	return cmp.Or(c.checkStop(), err)
}

func (c *Conn) getMaxBurstBytes() int {
	return max(minBurstLimitBytes, c.server.config.MaxMemoryBytes/burstMemoryDivisor)
}

func (c *Conn) newBurstLimitError() error {
	return codec.NewError("%s: with a write, it may have %d commands and %d bytes; split it, or first send CLIENT SETINFO LIB-NAME with a name other than go-redis",
		errBurstTooLarge, c.Library.GetMaxBurstCommands(), c.getMaxBurstBytes())
}

// checkBurst returns the error of a request in a burst that is refused.
func (c *Conn) checkBurst() error {
	err := c.burst.refusal
	if _, isLimitError := errors.AsType[codec.Error](err); isLimitError {
		c.burst.refusal = errBurstTooLarge
	}
	return err
}

// readPiece holds what arrives within timeout. It fails with os.ErrDeadlineExceeded if nothing does.
func (c *Conn) readPiece(timeout time.Duration) (size int, err error) {
	b, buffer := &c.burst, piecePool.Get().(*[pieceBytes]byte)
	size, err = c.readUntil(buffer[:], time.Time{})
	mustWait := timeout > 0 && size == 0 && errors.Is(err, os.ErrDeadlineExceeded)
	if mustWait {
		deadline := time.Now().Add(timeout)
		c.flushOutput()
		c.mutex.Unlock()
		size, err = c.readUntil(buffer[:], deadline)
		c.mutex.Lock()
	}
	if size > 0 {
		c.Library.RecordInput(goredis.Input{Size: size, OverlapsCalls: b.IsBetweenCommands && c.pipeline.count > 0})
		c.recordPiece(buffer[:size], mustWait, false)
		c.usage.addBurstBytes(size)
	}
	if size == pieceBytes {
		b.held.pushChunk(inputChunk{data: buffer[:], arrival: c.socket.arrival, pooled: buffer})
		return size, err
	}
	if size > 0 {
		b.held.pushChunk(inputChunk{data: slices.Clone(buffer[:size]), arrival: c.socket.arrival})
	}
	piecePool.Put(buffer)
	return size, err
}

// readUntil reads once. Its last attempt follows the deadline, so that a pause of the node cannot hide a piece.
func (c *Conn) readUntil(buffer []byte, deadline time.Time) (int, error) {
	defer func(wasNonblocking bool) { c.socket.isNonblocking = wasNonblocking }(c.socket.isNonblocking)
	for { // repeats a poll, or a read that a stop has interrupted
		remainingTime := time.Until(deadline)
		c.socket.isNonblocking = remainingTime <= maxPolledTime
		size, err := c.readStream(buffer, deadline)
		if size > 0 || remainingTime <= 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return size, err
		}
		runtime.Gosched()
	}
}

func (c *Conn) readStream(buffer []byte, deadline time.Time) (int, error) {
	if !c.socket.isNonblocking {
		// SetReadDeadline fails only if the socket is closed, which Read reports.
		_ = c.socket.SetReadDeadline(deadline)
		defer c.socket.SetReadDeadline(time.Time{}) //nolint:errcheck // see above
	}
	return c.stream.Read(buffer)
}

// takeHeldInput is a read of what the burst holds.
func (c *Conn) takeHeldInput(buffer []byte) (size int, err error) {
	b := &c.burst
	if b.held.size == 0 {
		return 0, b.readErr
	}
	size, c.socket.arrival = b.held.takeInput(buffer)
	c.usage.addBurstBytes(-size)
	return size, nil
}

// countUnreadBytes returns the size of the known input behind the current read.
func (c *Conn) countUnreadBytes() int { return c.socket.unread.size + c.burst.held.size }
