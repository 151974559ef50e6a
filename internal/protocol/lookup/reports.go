package lookup

import (
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file has the messages that keep a directory in step with the owners (O8, O11).

// PageID names one page of a member's report for one home term.
type PageID struct {
	Partition clustermap.PartitionID
	Term      uint64
	Index     uint32
}

// Code implements wire.Codable.
func (m *PageID) Code(c *wire.Codec) {
	wire.Uint(c, &m.Partition)
	wire.Uint(c, &m.Term)
	wire.Uint(c, &m.Index)
}

// ReportPage lists records that a member owned when it installed a home term.
type ReportPage struct {
	ID     PageID
	Claims []Claim
	IsLast bool
}

// Code implements wire.Codable.
func (m *ReportPage) Code(c *wire.Codec) {
	m.ID.Code(c)
	wire.Slice(c, &m.Claims, wire.Struct)
	wire.Bool(c, &m.IsLast)
}

// Report goes from a member to a new home (O8).
type Report struct {
	// IsCompressed is set by a slow member, because every key without an owner waits for its link.
	IsCompressed bool
	// IsHedge is not encoded. It selects the other lane, for pages whose first copy is late.
	IsHedge bool
	Pages   []ReportPage
}

// Kind implements wire.Message.
func (*Report) Kind() wire.Kind { return KindReport }

// Code implements wire.Codable.
func (m *Report) Code(c *wire.Codec) {
	visitPages := func(c *wire.Codec) { wire.Slice(c, &m.Pages, wire.Struct) }
	if wire.Bool(c, &m.IsCompressed); m.IsCompressed {
		wire.Compressed(c, visitPages)
	} else {
		visitPages(c)
	}
}

// ReportAck goes from the home to the member.
type ReportAck struct{ Pages []PageID }

// Kind implements wire.Message.
func (*ReportAck) Kind() wire.Kind { return KindReportAck }

// Code implements wire.Codable.
func (m *ReportAck) Code(c *wire.Codec) { wire.Slice(c, &m.Pages, wire.Struct) }

// Audit goes from the home to a node that its directory names (O11).
type Audit struct{ Claims []Claim }

// Kind implements wire.Message.
func (*Audit) Kind() wire.Kind { return KindAudit }

// Code implements wire.Codable.
func (m *Audit) Code(c *wire.Codec) { wire.Slice(c, &m.Claims, wire.Struct) }

// Disown tells the home that the sender does not hold these records, and never
// will under these sequences (O11).
type Disown struct{ Claims []Claim }

// Kind implements wire.Message.
func (*Disown) Kind() wire.Kind { return KindDisown }

// Code implements wire.Codable.
func (m *Disown) Code(c *wire.Codec) { wire.Slice(c, &m.Claims, wire.Struct) }
