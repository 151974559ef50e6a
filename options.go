package roamkv

import "cmp"

// Option modifies one operation on a record.
type Option struct {
	requestID   string
	confirmRead bool
	lock        *Lock
}

// WithRequestID applies a write at most once. For at least 30 seconds, a
// repeat with the same id and key, on any node, returns the first result.
// The id has at most 128 bytes, and must be new for each intended write. Get
// ignores it. A record remembers about 4,000 ids, and then refuses new ones with
// ErrUnavailable until the oldest expire.
func WithRequestID(id string) Option { return Option{requestID: id} }

// WithConfirmedRead makes a read confirm its ownership with the record's
// replicas instead of trusting the node's lease. It costs a round trip, and
// removes the only assumption about clocks: that they run at similar rates.
func WithConfirmedRead() Option { return Option{confirmRead: true} }

// WithLock makes an operation fail with [ErrLockNotHeld] unless lock, which
// belongs to the same record, is still held.
func WithLock(lock Lock) Option { return Option{lock: &lock} }

func mergeOptions(options []Option) (merged Option) {
	for _, option := range options {
		merged.requestID = cmp.Or(option.requestID, merged.requestID)
		merged.lock = cmp.Or(option.lock, merged.lock)
		merged.confirmRead = merged.confirmRead || option.confirmRead
	}
	return merged
}

// AcquireOption modifies [Node.Acquire] and [Node.AcquireAndApply].
type AcquireOption struct {
	generation uint64
}

// WithGeneration makes Acquire fail with [ErrStaleGeneration] if the record
// was acquired with a higher generation. Pass a number that rises with each
// connection of the device, so that a delayed older reconnect cannot take the
// session from a newer one. Zero means no generation.
func WithGeneration(generation uint64) AcquireOption { return AcquireOption{generation: generation} }
