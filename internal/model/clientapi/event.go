package clientapi

import "github.com/roamkv/roamkv/internal/model/wire"

// EventKind says what an event reports. Its values are stored.
type EventKind uint8

// The kinds of events.
const (
	// HolderLost says that a token has ended without a release or a successor.
	HolderLost EventKind = iota + 1
	// RecordExpired says that a record's expiry or idle timeout has deleted its contents.
	RecordExpired
)

// String returns one word, which the Redis protocol uses too.
func (k EventKind) String() string {
	switch k {
	case HolderLost:
		return "lost"
	case RecordExpired:
		return "expired"
	}
	return "unknown"
}

// EventID names an event of one record. Token is that of the acquire that asked for it.
type EventID struct {
	Kind  EventKind
	Token uint64
}

// Code implements wire.Codable.
func (id *EventID) Code(c *wire.Codec) {
	if wire.Uint(c, &id.Token); id.Token != 0 {
		wire.Uint(c, &id.Kind)
	}
}

// Event is what a subscriber receives.
type Event struct {
	Key  string
	ID   EventID
	Data string
}

// Code implements wire.Codable.
func (e *Event) Code(c *wire.Codec) {
	wire.String(c, &e.Key)
	e.ID.Code(c)
	wire.String(c, &e.Data)
}
