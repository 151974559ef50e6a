package owner

import (
	"sync/atomic"
	"unsafe"

	"github.com/roamkv/roamkv/internal/model/record"
)

// readableRecord publishes a record from one writer to lock-free readers. It is
// a sequence lock over the two words of a string, because an atomic pointer to a
// string would add a cache miss to every read (journal/design/local-read.md).
type readableRecord struct {
	// state has the number of invalidations in its high half. Its low half is
	// the record's length, and readableVisibleBit.
	state atomic.Uint64
	data  atomic.Pointer[byte]
}

const (
	readableVisibleBit = 1 << 31
	readableLengthMask = readableVisibleBit - 1
)

func (r *readableRecord) store(value record.Record, isVisible bool) {
	state := r.invalidate() | uint64(len(value))
	if isVisible {
		state |= readableVisibleBit
	}
	r.data.Store(unsafe.StringData(string(value)))
	r.state.Store(state)
}

func (r *readableRecord) setVisible(isVisible bool) { r.store(r.get(), isVisible) }

func (r *readableRecord) clear() { r.store("", false) }

// get returns the record even if it is not visible. Only the writer may call it.
func (r *readableRecord) get() record.Record {
	return record.Record(unsafe.String(r.data.Load(), r.state.Load()&readableLengthMask))
}

// invalidate fails the loads in progress and later ones, and returns the new state.
func (r *readableRecord) invalidate() uint64 {
	state := (r.state.Load() | readableVisibleBit | readableLengthMask) + 1
	r.state.Store(state)
	return state
}

// load returns false if the record is not visible, or if a store overlaps the call.
func (r *readableRecord) load() (record.Record, bool) {
	state := r.state.Load()
	data := r.data.Load()
	if state&readableVisibleBit == 0 || r.state.Load() != state {
		return "", false
	}
	return record.Record(unsafe.String(data, state&readableLengthMask)), true
}
