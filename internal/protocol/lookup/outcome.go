package lookup

import (
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Status says whether the operations of a call ran.
type Status uint8

// The statuses.
const (
	StatusApplied Status = iota
	StatusFenced
	StatusRequestIDReused
	StatusRequestLogFull
	StatusAnswerFull
	StatusMemoryFull
	StatusTimeAhead
	StatusRequestIDExpired
	StatusRequestIDAhead
	// StatusDiscardTooEarly asks for a repeat of the call's Detachment (H25).
	StatusDiscardTooEarly
	// StatusResultTooLarge has one result, whose Number is the size that exceeds Call.MaxResultBytes.
	StatusResultTooLarge
	// StatusDiskFull is taken for StatusMemoryFull by earlier releases, which is of the same class.
	StatusDiskFull
)

// Outcome is the result of a call, in the form that is sent and remembered.
type Outcome struct {
	Status  Status
	Results []record.Result
}

// Code implements wire.Codable.
func (o *Outcome) Code(c *wire.Codec) {
	wire.Uint(c, &o.Status)
	wire.Slice(c, &o.Results, wire.Struct)
}
