package conn

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/goredis"
)

// readCommands runs commands until the input ends or the connection must close.
func (c *Conn) readCommands() {
	input := make([]byte, 0, initialBufferBytes)
	for isUnfinished := false; ; {
		var err error
		input, err = c.appendInput(input, isUnfinished)
		if c.hasPendingInput = true; err == nil && c.burst.held.size == 0 {
			c.readBurst()
		}
		if errors.Is(err, errSlowClient) {
			c.handleSocketError(err)
		}
		if c.Library.IsSlow() {
			c.socket.readAhead()
		}
		c.detectBulkLoad(input)
		consumed := c.runBatch(input)
		if err != nil || c.isClosing {
			c.Library.RecordEndOfInput(errors.Is(err, syscall.ECONNRESET))
			c.mutex.Unlock()
			return
		}
		input = c.retainInput(input, consumed)
		c.inputBytes = cap(input) - initialBufferBytes + max(c.parser.MeasureBuffers()-initialBufferBytes, 0)
		queued := c.handler.GetTransaction()
		isUnfinished = (len(input) > 0 || queued.IsOpen) && c.inputBytes+queued.Size > smallBytes/2 && c.role != access.RoleNone
		c.updateUsage()
		c.mutex.Unlock()
	}
}

// appendInput appends the next piece of input, and takes the mutex.
func (c *Conn) appendInput(input []byte, isUnfinished bool) ([]byte, error) {
	buffer, isBetweenCommands := input[len(input):cap(input)], len(input) == 0 && c.skipped == nil
	if size, err := c.takeHeldInput(buffer); size > 0 || err != nil {
		c.mutex.Lock()
		return input[:len(input)+size], err
	}
	emptyReadCount := c.socket.emptyReadCount
	size, err := c.readInput(buffer, isUnfinished)
	if c.isStopping() && size == 0 && errors.Is(err, os.ErrDeadlineExceeded) {
		size, err = c.readUntilPipelineEnds(buffer, !isBetweenCommands)
	}

	c.mutex.Lock()
	followsEmptySocket := c.batchCount == 0 || c.socket.emptyReadCount != emptyReadCount
	c.Library.RecordInput(goredis.Input{
		Size: size, SentAfter: c.socket.arrival.sentAfter, FollowsIdleTime: followsEmptySocket && isBetweenCommands && c.pipeline.count == 0,
		OverlapsCalls: isBetweenCommands && c.pipeline.count > 0,
	})
	c.recordPiece(buffer[:size], followsEmptySocket, followsEmptySocket && isBetweenCommands)
	return input[:len(input)+size], err
}

// readInput reads once. isUnfinished means that part of a large command or
// transaction holds memory, so that the client must not stall. A stop interrupts it with os.ErrDeadlineExceeded.
func (c *Conn) readInput(buffer []byte, isUnfinished bool) (int, error) {
	if c.isStopping() {
		return 0, os.ErrDeadlineExceeded
	}
	// Little input then follows the end of a large command, and its buffer can be freed.
	if c.usage.isContended() {
		buffer = buffer[:min(len(buffer), smallBytes/2)]
	}
	if !isUnfinished {
		return c.stream.Read(buffer)
	}
	// SetReadDeadline fails only if the socket is closed, which Read reports.
	defer c.socket.SetReadDeadline(time.Time{}) //nolint:errcheck // see above
	for startedAt := time.Now(); !c.usage.hasStalled(startedAt); {
		_ = c.socket.SetReadDeadline(c.usage.getNextStallCheck())
		if size, err := c.stream.Read(buffer); !errors.Is(err, os.ErrDeadlineExceeded) {
			return size, err
		} else if size > 0 {
			return size, nil
		} else if c.isStopping() {
			return 0, err
		}
	}
	return 0, errSlowClient
}

// retainInput returns a buffer with free space that starts with input[consumed:].
// The parser bounds that remainder, and so the buffer.
func (c *Conn) retainInput(input []byte, consumed int) []byte {
	remainder, capacity, maxIdleBufferBytes := input[consumed:], cap(input), c.getMaxIdleBufferBytes()
	switch {
	case len(remainder) == capacity, len(input) == capacity && capacity < maxIdleBufferBytes:
		capacity *= 2
		c.waitForCapacity(c.ctx, capacity)
	case consumed == 0:
		return input
	case capacity > max(maxIdleBufferBytes, 2*len(remainder)) && (len(remainder) == 0 || maxIdleBufferBytes < maxRetainedBytes):
		capacity = max(maxIdleBufferBytes, 2*len(remainder))
		// These refer to the old buffer.
		c.parser = codec.Parser{}
		c.handler.ReleaseInput()
	default:
		return append(input[:0], remainder...)
	}
	return append(make([]byte, 0, capacity), remainder...)
}

// getMaxIdleBufferBytes returns the capacity that an empty buffer may keep.
func (c *Conn) getMaxIdleBufferBytes() int {
	if c.usage.allowsIdleBuffers() && c.role != access.RoleNone {
		return maxRetainedBytes
	}
	return initialBufferBytes
}

// refuseOversizedCommand reports whether err is that of such a command, and the connection can go on after it.
// A close would make the client resend the earlier commands of its pipeline.
func (c *Conn) refuseOversizedCommand(err error) bool {
	oversized, isOversized := errors.AsType[*codec.OversizedError](err)
	if !isOversized || c.role == access.RoleNone || c.ctx.Err() != nil {
		return false
	}
	c.runNumbered(func() {
		c.handler.RefuseCommand(oversized.Name, codec.NewError("ERR %s", string(oversized.ProtocolError)))
	})
	c.parser, c.skipped = codec.Parser{}, new(codec.Scanner)
	c.applyBackpressure()
	return true
}

// skipOversizedCommand returns how much of input belongs to a command that has been refused.
func (c *Conn) skipOversizedCommand(input []byte) (size int) {
	if c.skipped == nil {
		return 0
	}
	if size = c.skipped.ScanCommand(input); c.skipped.IsStopped {
		c.isClosing = true
	} else if c.skipped.CommandCount > 0 {
		c.skipped = nil
	}
	return size
}
