package core

import (
	"sync/atomic"
	"time"

	"github.com/roamkv/roamkv/internal/model/clock"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

// holderPlane keeps the node's copies of owner logs. It has its own mutex, so that other
// members' commits wait neither for this node's callers nor for its replicas.
type holderPlane struct {
	endpoint
	core  *Core
	layer *ownerlog.Holder
	// These are the layer's answers as of the last unlock.
	status                   atomic.Pointer[ownerlog.HolderStatus]
	hasWrite, isWriteAwaited atomic.Bool
	writeAt                  atomic.Int64
	// writeStartedAt is above writeEndedAt while a write is in progress.
	writeStartedAt, writeEndedAt, lastWriteDelay time.Duration
}

func (p *holderPlane) unlock() {
	hasWrite, isAwaited := p.layer.HasWrite()
	p.writeAt.Store(int64(p.layer.GetWriteTime()))
	storeIfChanged(&p.hasWrite, hasWrite)
	storeIfChanged(&p.isWriteAwaited, isAwaited)
	p.status.Store(p.layer.GetStatus())
	p.mutex.Unlock()
}

func (c *Core) startHolder(storedWrites [][]byte) (err error) {
	holder := &c.holder
	holder.core = c
	holder.layer, err = ownerlog.NewHolder(c.config.OwnerLog, c.config.Membership.Name, &holderHost{c.host, &holder.endpoint}, storedWrites)
	holder.status.Store(holder.layer.GetStatus())
	return err
}

// HasHolderWrite reports whether TakeHolderWrite has data, and whether another node waits
// for it. It takes no lock.
func (c *Core) HasHolderWrite() (hasData, isAwaited bool) {
	return c.holder.hasWrite.Load(), c.holder.isWriteAwaited.Load()
}

// CanHolderWriteWait reports whether an awaited write will probably cover more batches if it
// is taken a little later. That holds only while this node's own batches are paced. It takes no lock.
func (c *Core) CanHolderWriteWait() bool {
	writeAt := time.Duration(c.holder.writeAt.Load())
	return writeAt != 0 && c.IsLogPacing() && c.host.Now().Monotonic < writeAt
}

// IsLogPacing reports whether the batches of this node's log wait for further writes (L3). It takes no lock.
func (c *Core) IsLogPacing() bool {
	sequencer := c.sequencer.Load()
	return sequencer != nil && sequencer.IsPacing()
}

// TakeHolderWrite returns the next write of the file of owner logs. The caller makes it
// durable without holding up the Core, and then calls FinishHolderWrite.
func (c *Core) TakeHolderWrite() ownerlog.FileWrite {
	c.holder.mutex.Lock()
	defer c.holder.unlock()
	c.holder.writeStartedAt = c.host.Now().Monotonic
	return c.holder.layer.TakeWrite()
}

// FinishHolderWrite takes the result of that write.
func (c *Core) FinishHolderWrite(err error) {
	holder := &c.holder
	holder.mutex.Lock()
	defer holder.unlock()
	holder.writeEndedAt = c.host.Now().Monotonic
	holder.lastWriteDelay = holder.writeEndedAt - holder.writeStartedAt
	holder.layer.FinishWrite(err)
}

// ListLogCopies is ownerlog.Holder.ListCopies.
func (c *Core) ListLogCopies() []ownerlog.Tail {
	c.holder.mutex.Lock()
	defer c.holder.unlock()
	return c.holder.layer.ListCopies()
}

func (p *holderPlane) handleMessage(from clustermap.Incarnation, message wire.Message) {
	p.layer.Receive(from, message)
	if sequencer := p.core.sequencer.Load(); sequencer != nil && message.Kind() == ownerlog.KindAppend && from != p.getSelf() {
		sequencer.RecordPartnerBatch(p.core.host.Now().Monotonic)
	}
}

// tickHolder returns what measureSyncDelays does, for the file of owner logs (D2).
func (c *Core) tickHolder(now time.Duration) syncDelays {
	holder := &c.holder
	holder.mutex.Lock()
	defer holder.unlock()
	holder.layer.Tick()
	switch {
	case holder.writeStartedAt > holder.writeEndedAt:
		return syncDelays{last: holder.lastWriteDelay, pending: now - holder.writeStartedAt}
	case now-holder.writeEndedAt > c.config.Membership.Health.PingInterval:
		holder.lastWriteDelay = 0
	}
	return syncDelays{last: holder.lastWriteDelay}
}

func (c *Core) installInHolder(next *view) {
	holder := &c.holder
	holder.mutex.Lock()
	defer holder.unlock()
	if holder.view = next; next.self == 0 {
		holder.view = nil
	}
	holder.layer.InstallMap(next.clusterMap, next.self)
}

// holderHost implements ownerlog.Host under the holder mutex.
type holderHost struct {
	clock.Clock
	endpoint *endpoint
}

func (h *holderHost) Send(to clustermap.Incarnation, lane wire.Lane, message wire.Message) {
	h.endpoint.send(to, lane, message, message.Kind() == ownerlog.KindCopyRequest)
}
