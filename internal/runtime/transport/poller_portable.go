//go:build !linux || roamkv_portable

package transport

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// pollerGroup leaves polling to the runtime, with one goroutine for each connection.
type pollerGroup struct{ transport *Transport }

// pollState is empty, because the socket stays with the runtime's poller.
type pollState struct{}

var readBuffersPool = sync.Pool{New: func() any { return new(readBuffers) }}

func startPollers(t *Transport, _ wire.Lane) (*pollerGroup, error) { return &pollerGroup{t}, nil }

func (p *pollerGroup) add(c *connection) error {
	if !p.transport.startGoroutine(func() { p.readUntilFailed(c) }) {
		return context.Canceled
	}
	return nil
}

// tryRead does nothing, because each connection has its own reader.
func (p *pollerGroup) tryRead() {}

func (p *pollerGroup) readUntilFailed(c *connection) {
	t := p.transport
	defer context.AfterFunc(t.ctx, func() { c.fail(t.ctx.Err()) })()
	err := c.socket.raw.Read(func(descriptor uintptr) bool {
		buffers := readBuffersPool.Get().(*readBuffers)
		defer readBuffersPool.Put(buffers)
		for hasMore := true; hasMore; t.endBatch(c.socket.lane, c.takeFrameCount()) {
			hasMore = c.readOnce(descriptor, buffers)
		}
		return c.failure.Load() != nil
	})
	c.fail(err)
	c.close()
}

func (s *socket) detach() error { return nil }

// interrupt wakes the socket's reader and writer.
func (s *socket) interrupt() { _ = s.SetDeadline(time.Unix(1, 0)) }

func (s *socket) waitUntilWritable() error {
	return s.raw.Write(func(descriptor uintptr) bool {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
		return count > 0
	})
}
