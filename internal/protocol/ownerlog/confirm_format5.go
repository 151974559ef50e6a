package ownerlog

import (
	"time"
)

// This file confirms the reads of one record, where the read barrier cannot (O25).

// Confirmation is a request to prove ownership (O7).
type Confirmation struct {
	Key          string
	Sequence, ID uint64
}

// AppendConfirmation adds requested to the open batch, whose commit proves ownership (L3).
func (a *Appender) AppendConfirmation(requested Confirmation, now time.Duration) {
	open := a.joinBatch(now)
	open.confirmations = append(open.confirmations, requested)
}
