package roamkv

import (
	"time"

	"github.com/roamkv/roamkv/internal/record"
)

// Change is one modification of a record, for [Node.AcquireAndApply]. Each
// constructor is named after the method of [Handle] that has the same effect.
// The zero Change does nothing.
type Change struct {
	operation record.Operation
	err       error
}

// Set returns a change that replaces the record with a byte string, and removes
// its expiry.
func Set(value string) Change { return Change{operation: record.Set(value, 0)} }

// SetField returns a change that sets one field.
func SetField(field, value string) Change { return Change{operation: record.SetField(field, value)} }

// DeleteField returns a change that removes one field.
func DeleteField(field string) Change { return Change{operation: record.DeleteFields(field)} }

// Increment returns a change that adds delta to the decimal integer in a field.
func Increment(field string, delta int64) Change {
	return Change{operation: record.IncrementField(field, delta)}
}

// ExpireWhenIdle returns a change that makes the record expire once no handle
// has held it for timeout.
func ExpireWhenIdle(timeout time.Duration) Change {
	milliseconds, err := convertToMilliseconds(timeout)
	return Change{operation: record.SetIdleTimeout(milliseconds), err: err}
}
