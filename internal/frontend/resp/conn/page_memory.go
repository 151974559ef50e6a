package conn

import (
	"context"
	"errors"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file applies the budget to the pages of the change feed, from before their read until their reply is written.

var errNoPageMemory = node.WrapUnavailable(errors.New("max_client_memory_bytes has no space for a page of changes"))

// PageMemory is the charge of one page. Its calls must not overlap. The zero value has none.
type PageMemory struct {
	conn         *Conn
	chargedBytes int
}

// ReservePage waits, for at most the node's timeout, until the connection has no other page and
// the budget has space for a full one. Only the command's background function may call it.
func (c *Conn) ReservePage(ctx context.Context) (PageMemory, error) {
	ctx, cancel := context.WithTimeout(ctx, c.server.node.GetTimeout())
	defer cancel()
	size := node.FullChangePageBytes + clustermap.DefaultParameters.MaxRecordBytes
	if !acquireSlot(ctx, c.pageSlot) {
		return PageMemory{}, errNoPageMemory
	}
	if !c.usage.chargeInTurn(ctx, size) {
		<-c.pageSlot
		return PageMemory{}, errNoPageMemory
	}
	return PageMemory{c, size}, nil
}

// Resize changes the charge, if there is one, to the actual size of the page.
func (m *PageMemory) Resize(size int) {
	if m.conn != nil {
		m.conn.usage.addBytes(size - m.chargedBytes)
		m.chargedBytes = size
	}
}

// Release ends the charge, if there is one.
func (m *PageMemory) Release() {
	if m.Resize(0); m.conn != nil {
		<-m.conn.pageSlot
		m.conn = nil
	}
}
