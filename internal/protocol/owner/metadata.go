package owner

import (
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

// recordMetadata is the state of a record besides its value and its request log. It is
// stored, replicated and moved with the record, as versioned.Copy.Metadata (O13).
type recordMetadata struct {
	// Floor is the newest creation time of a batch whose stored result was dropped.
	Floor int64
	// RequestFloor is the latest expiry, in Unix milliseconds, of a request id that was
	// dropped (O22). Format 3 instead stores the newest configuration number under which a
	// tombstone of the key may have been purged, which as a time precedes every request.
	RequestFloor uint64
	// Requests is empty unless the copy comes from a data directory of format 2.
	Requests []format2Request
	// Batches has the newest batch of each origin.
	Batches []completedBatch
	session.State
	Stamp storedStamp
}

func (m *recordMetadata) Code(c *wire.Codec) {
	wire.Uint(c, &m.Generation)
	wire.Int(c, &m.Floor)
	wire.Uint(c, &m.RequestFloor)
	wire.Slice(c, &m.Requests, wire.Struct)
	wire.Slice(c, &m.Batches, wire.Struct)
	// Format 2 ends here.
	hasStamp := m.Stamp != storedStamp{}
	if m.CodeTail(c, hasStamp); hasStamp || c.HasInput() {
		m.Stamp.Code(c)
	}
}

// dropExpired removes the requests and batches whose window ended by now, in Unix milliseconds.
func (m *recordMetadata) dropExpired(now int64) {
	m.Requests = slices.DeleteFunc(m.Requests, func(r format2Request) bool { return r.ExpiresAt <= now })
	m.Batches = slices.DeleteFunc(m.Batches, func(r completedBatch) bool {
		if r.ExpiresAt <= now {
			m.Floor = max(m.Floor, r.CreatedAt)
		}
		return r.ExpiresAt <= now
	})
}

// getLastExpiry returns when the last request or batch expires, or 0 if there is none.
func (m *recordMetadata) getLastExpiry() int64 {
	var last int64
	for _, r := range m.Requests {
		last = max(last, r.ExpiresAt)
	}
	for _, r := range m.Batches {
		last = max(last, r.ExpiresAt)
	}
	return last
}

// parse overwrites m.
func (m *recordMetadata) parse(metadata string) error {
	if *m = (recordMetadata{}); metadata == "" {
		return nil
	}
	if err := wire.DecodeString(metadata, m); err != nil {
		return fmt.Errorf("decode the metadata: %w", err)
	}
	return nil
}

// mustParse is for an owned record, whose load has passed state.validate.
func (m *recordMetadata) mustParse(metadata string) *recordMetadata {
	if err := m.parse(metadata); err != nil {
		panic(fmt.Sprintf("owner: an owned record is invalid: %v", err))
	}
	return m
}

func decodeMetadata(metadata string) *recordMetadata { return new(recordMetadata).mustParse(metadata) }
