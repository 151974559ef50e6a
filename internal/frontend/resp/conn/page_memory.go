package conn

import (
	"context"
	"errors"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file applies the budget to the pages of the change feed, from before their read until their reply is written.

// pageReadFactor covers the voters' replies from which a page is built, and what they have beyond it.
const pageReadFactor = 4

// maxPageReadCount keeps the reservations of many readers, whose pages are usually small, from exhausting the budget.
const maxPageReadCount = 4

var errNoPageMemory = node.WrapUnavailable(errors.New("max_client_memory_bytes has no space for a page of changes"))

// PageMemory is the charge of one page. Its calls must not overlap. The zero value has none.
type PageMemory struct {
	conn         *Conn
	chargedBytes int
	isReading    bool
}

// ReservePage waits, for at most the node's timeout, until the connection has no other page and
// the budget has space for a full one. Only the command's background function may call it.
func (c *Conn) ReservePage(ctx context.Context) (PageMemory, error) {
	ctx, cancel := context.WithTimeout(ctx, c.server.node.GetTimeout())
	defer cancel()
	size := pageReadFactor * (node.FullChangePageBytes + clustermap.DefaultParameters.MaxRecordBytes)
	if !acquireSlot(ctx, c.pageSlot) {
		return PageMemory{}, errNoPageMemory
	}
	memory := PageMemory{conn: c, isReading: acquireSlot(ctx, c.usage.pageReads)}
	if !memory.isReading || !c.usage.chargeInTurn(ctx, size) {
		memory.Release()
		return PageMemory{}, errNoPageMemory
	}
	memory.chargedBytes = size
	return memory, nil
}

// FinishRead changes the charge, if there is one, to the actual size of the page.
func (m *PageMemory) FinishRead(size int) {
	if m.conn == nil {
		return
	}
	m.conn.usage.addBytes(size - m.chargedBytes)
	if m.chargedBytes = size; m.isReading {
		<-m.conn.usage.pageReads
		m.isReading = false
	}
}

// Release ends the charge, if there is one.
func (m *PageMemory) Release() {
	if m.FinishRead(0); m.conn != nil {
		<-m.conn.pageSlot
		m.conn = nil
	}
}
