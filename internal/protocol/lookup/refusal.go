package lookup

import (
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Refusal says why an owner keeps its record. The zero refusal refuses nothing.
type Refusal struct {
	Cause RefusalCause
	// Reason belongs to RefusedForToken.
	Reason clientapi.LossReason
}

// RefusalCause is the rule under which an owner refuses.
type RefusalCause uint8

// The causes.
const (
	NotRefused RefusalCause = iota
	RefusedForContention
	RefusedForGeneration
	RefusedForToken
	// RefusedWithoutLease comes from an owner whose token may be out of date (H4), or whose record
	// cannot leave yet (L5). The origin retries.
	RefusedWithoutLease
	// RefusedForRepeat answers a copy of the attempt that created the record's token (H5).
	RefusedForRepeat
	// RefusedForLateness answers an acquire that may have been abandoned and retried (H24).
	RefusedForLateness
)

// Code implements wire.Codable.
func (r *Refusal) Code(c *wire.Codec) {
	wire.Uint(c, &r.Cause)
	wire.Uint(c, &r.Reason)
}
