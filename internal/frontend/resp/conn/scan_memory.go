package conn

import (
	"context"
	"errors"
	"sync"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file applies the budget to the keys that SCAN and KEYS collect. Their size is unknown until
// the end, and a scan that waited midway would keep what it has. So only a few may grow at a time.

const (
	maxScanCount      = 32
	maxLargeScanCount = 2
	smallScanBytes    = 256 << 10
)

var errScanAbandoned = node.WrapUnavailable(errors.New("the client closed its connection, or its pipeline timed out, before the scan started"))

// ScanMemory is what one scan has charged. ChargeKeys is safe for concurrent use.
type ScanMemory struct {
	usage    *usage
	maxBytes int

	mutex        sync.Mutex
	chargedBytes int
	isLarge      bool
}

// RunClusterWide runs a command that reads every key after the connection's earlier commands. If the replies
// are in order, it precedes the later ones. Otherwise it holds up none of those, and follows no waiting command.
func (c *Conn) RunClusterWide(run func(context.Context) (func(*codec.Writer), error)) {
	c.runClusterWide(new(backgroundCall), run)
}

func (c *Conn) runClusterWide(pending *backgroundCall, run func(context.Context) (func(*codec.Writer), error)) {
	passed := c.followCalls(func(earlier *Call) bool { return !earlier.isWaiting })
	if c.isOutputBlocked {
		c.GetWriter().WriteError(errOutputBlocked)
		return
	}
	ctx, cancel := c.newScanContext()
	c.runInBackground(pending, func() (func(*codec.Writer), error) {
		defer cancel()
		<-passed
		return run(ctx)
	})
	if !c.IsUnordered() {
		c.WaitUntilIdle()
	}
}

// RunKeyScan is RunClusterWide for a command that collects up to maxBytes of keys. They stay charged until its reply is written.
func (c *Conn) RunKeyScan(maxBytes int, scan func(context.Context, *ScanMemory) (func(*codec.Writer), error)) {
	memory := &ScanMemory{usage: c.usage, maxBytes: maxBytes}
	pending := &backgroundCall{releaseMemory: func() { c.usage.addBytes(-memory.chargedBytes) }}
	c.runClusterWide(pending, func(ctx context.Context) (func(*codec.Writer), error) {
		slotCtx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		if !acquireSlot(slotCtx, c.usage.scans) {
			return nil, errScanAbandoned
		}
		defer memory.releaseSlots()
		return scan(ctx, memory)
	})
}

// acquireSlot adds an element to slots. It fails only if they are full and ctx has ended.
func acquireSlot(ctx context.Context, slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (m *ScanMemory) releaseSlots() {
	if m.isLarge {
		<-m.usage.largeScans
	}
	<-m.usage.scans
}

// ChargeKeys records that the scan keeps size bytes more of keys, and waits until it may read more.
func (m *ScanMemory) ChargeKeys(ctx context.Context, size int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usage.addBytes(size)
	if m.chargedBytes += size; m.chargedBytes > m.maxBytes {
		return codec.NewError("ERR the matching keys exceed %d bytes: use SCAN", m.maxBytes)
	}
	if m.isLarge || m.chargedBytes <= smallScanBytes {
		return nil
	}
	if m.isLarge = acquireSlot(ctx, m.usage.largeScans); !m.isLarge {
		return node.WrapUnavailable(ctx.Err())
	}
	// The timeout prevents a deadlock with an exempt connection that waits for a slot.
	ctx, cancel := context.WithTimeout(ctx, m.usage.stallTimeout)
	defer cancel()
	m.usage.waitForCapacity(ctx)
	return nil
}
