package ownership

import (
	"sync/atomic"
	"unsafe"

	"github.com/roamkv/roamkv/internal/record"
)

// readableRecord publishes a record from one writer to lock-free readers. It is
// a sequence lock over the two words of a string, because an atomic pointer to a
// string would add a cache miss to every read (journal/local-read.md).
type readableRecord struct {
	// state has the number of invalidations in its high half. Its low half is
	// the record's length plus one, or 0 if there is no record.
	state atomic.Uint64
	data  atomic.Pointer[byte]
}

const readableLengthMask = 1<<32 - 1

func (r *readableRecord) store(value record.Record) {
	state := r.invalidate()
	r.data.Store(unsafe.StringData(string(value)))
	r.state.Store(state | uint64(len(value)+1))
}

func (r *readableRecord) clear() {
	r.invalidate()
	r.data.Store(nil)
}

// invalidate fails the loads in progress and later ones, and returns the new state.
func (r *readableRecord) invalidate() uint64 {
	state := (r.state.Load() | readableLengthMask) + 1
	r.state.Store(state)
	return state
}

// load returns false if there is no record, or if a store overlaps the call.
func (r *readableRecord) load() (record.Record, bool) {
	state := r.state.Load()
	data := r.data.Load()
	if state&readableLengthMask == 0 || r.state.Load() != state {
		return "", false
	}
	return record.Record(unsafe.String(data, state&readableLengthMask-1)), true
}
