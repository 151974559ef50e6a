package replication

import (
	"math"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// CompareRequest asks a source for the versions that differ from the
// requester's, among the keys whose hash is at least FirstHash (R6).
type CompareRequest struct {
	Exchange
	FirstHash uint32
	// OmittedHashCount excludes that many of the highest hashes.
	OmittedHashCount uint32
	// Digests has one element for each bucket of the requester's keys.
	Digests []uint64
	// IsSummary says that the only digest is that of versioned.Summary, and asks for no versions.
	IsSummary bool
}

// Kind implements wire.Message.
func (*CompareRequest) Kind() wire.Kind { return KindCompareRequest }

// Code implements wire.Codable.
func (m *CompareRequest) Code(c *wire.Codec) {
	m.Exchange.Code(c)
	wire.Uint(c, &m.FirstHash)
	wire.Uint(c, &m.OmittedHashCount)
	if m.OmittedHashCount > math.MaxUint32-m.FirstHash {
		c.Fail("compare request omits %d hashes, which leaves none from %d", m.OmittedHashCount, m.FirstHash)
	}
	if wire.Slice(c, &m.Digests, wire.Uint); c.Version() >= 6 {
		wire.Bool(c, &m.IsSummary)
	}
	if len(m.Digests) == 0 || len(m.Digests) > maxBucketCount {
		c.Fail("compare request has %d digests, expected 1 to %d", len(m.Digests), maxBucketCount)
	}
}

// CompareReply answers a CompareRequest for the hashes up to LastHash.
type CompareReply struct {
	Exchange
	clustermap.DiskMarks
	LastHash uint32
	// Differs has one element for each digest of the request.
	Differs []bool
	// Versions lists all of the source's copies in the buckets that differ.
	Versions []KeyVersion
}

// Kind implements wire.Message.
func (*CompareReply) Kind() wire.Kind { return KindCompareReply }

// Code implements wire.Codable.
func (m *CompareReply) Code(c *wire.Codec) {
	m.Exchange.Code(c)
	if m.DiskMarks.Code(c); c.Version() < 6 {
		wire.Uint(c, &m.SyncMark)
	}
	wire.Uint(c, &m.LastHash)
	wire.Slice(c, &m.Differs, wire.Bool)
	wire.Slice(c, &m.Versions, wire.Struct)
}

// FetchRequest asks a source for its copies of Keys.
type FetchRequest struct {
	Exchange
	Keys []string
}

// Kind implements wire.Message.
func (*FetchRequest) Kind() wire.Kind { return KindFetchRequest }

// Code implements wire.Codable.
func (m *FetchRequest) Code(c *wire.Codec) {
	m.Exchange.Code(c)
	wire.Slice(c, &m.Keys, wire.String)
}

// FetchReply holds the copies of a prefix of the requested keys.
type FetchReply struct {
	Exchange
	Entries []Entry
	// IsSourceBusy asks the copy to yield to takeovers (B12).
	IsSourceBusy bool
}

// Kind implements wire.Message.
func (*FetchReply) Kind() wire.Kind { return KindFetchReply }

// Code implements wire.Codable.
func (m *FetchReply) Code(c *wire.Codec) {
	m.Exchange.Code(c)
	if wire.Slice(c, &m.Entries, wire.Struct); c.Version() >= 6 {
		wire.Bool(c, &m.IsSourceBusy)
	}
}

// TombstoneList names tombstones that the sender held when it wrote the sync
// mark CopiedConfigNumber (R9).
type TombstoneList struct {
	Partition          clustermap.PartitionID
	CopiedConfigNumber uint64
	// Tombstones is one page of the list, in order of key.
	Tombstones []KeyVersion
	HasMore    bool
}

// Kind implements wire.Message.
func (*TombstoneList) Kind() wire.Kind { return KindTombstoneList }

// Code implements wire.Codable.
func (m *TombstoneList) Code(c *wire.Codec) {
	wire.Uint(c, &m.Partition)
	wire.Uint(c, &m.CopiedConfigNumber)
	wire.Slice(c, &m.Tombstones, wire.Struct)
	wire.Bool(c, &m.HasMore)
}
