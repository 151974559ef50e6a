package ownership

import (
	"fmt"

	"github.com/roamkv/roamkv/internal/record"
	"github.com/roamkv/roamkv/internal/versioned"
	"github.com/roamkv/roamkv/internal/wire"
)

// state is a version of a record, in the form that jobs change.
type state struct {
	version versioned.Version
	record  record.Record
	// holder is versioned.Header.Holder.
	holder uint64
	// ledger is decoded from metadata on first use, and then supersedes it.
	metadata string
	ledger   *ledger
}

func newState(copied *versioned.Copy) state {
	return state{version: copied.Version, record: record.Record(copied.Value), holder: copied.Holder, metadata: copied.Metadata}
}

func (s *state) getLedger() *ledger {
	if s.ledger == nil {
		s.ledger = decodeLedger(s.metadata)
	}
	return s.ledger
}

func (s *state) getToken() *tokenState { return &s.getLedger().Token }

func (s *state) getEvents() *pendingEvents { return &s.getLedger().Events }

func decodeLedger(metadata string) *ledger {
	decoded := new(ledger)
	if metadata == "" {
		return decoded
	}
	// Only an owner writes metadata, and checksums cover it ever after.
	if err := wire.Decode([]byte(metadata), decoded); err != nil {
		panic(fmt.Sprintf("ownership: a record has invalid metadata: %v", err))
	}
	return decoded
}

// getNextVersion returns the version that the next change of w.latest will have.
func (w *work) getNextVersion() versioned.Version {
	if w.latest.version.Sequence != w.entry.sequence {
		return versioned.Version{Sequence: w.entry.sequence, Counter: 1}
	}
	return versioned.Version{Sequence: w.entry.sequence, Counter: w.latest.version.Counter + 1}
}

// markChanged gives w.latest a new version, which must commit.
func (w *work) markChanged() {
	w.latest.version, w.isDirty = w.getNextVersion(), true
}

// encodeState returns the copy of s that voters store.
func (l *Layer) encodeState(s *state) versioned.Copy {
	// Metadata this short is not worth decoding to look for expired receipts.
	const maxUntrimmedBytes = 36
	isTombstone := !s.record.Exists()
	if s.ledger != nil || isTombstone || len(s.metadata) > maxUntrimmedBytes {
		s.getLedger().dropExpired(l.now.UnixMilli())
		s.metadata = l.encodeString(s.ledger)
	}
	copied := versioned.Copy{
		Header:   versioned.Header{Version: s.version, Deadline: s.record.ExpiresAt(), Holder: s.holder, Tombstone: isTombstone},
		Value:    string(s.record),
		Metadata: s.metadata,
	}
	if isTombstone {
		copied.Deadline = max(s.ledger.getLastExpiry(), s.record.RetainUntil(), s.record.IdleExpiresAt())
		if s.ledger.Generation != 0 {
			copied.Deadline = max(copied.Deadline, l.addMilliseconds(l.config.GenerationRetention))
		}
	}
	return copied
}

func (l *Layer) encodeString(value wire.Codable) string {
	l.scratch = wire.Append(l.scratch[:0], value)
	return string(l.scratch)
}
