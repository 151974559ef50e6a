package versioned

import "github.com/roamkv/roamkv/internal/wire"

// Log is the retained suffix of an append-only byte stream. A later copy of a key
// may drop bytes from its start and append to its end, and changes nothing else.
type Log struct {
	Data string
	// End is the stream's offset after Data, or 0 if Data is empty.
	End uint64
}

// Code implements wire.Codable.
func (l *Log) Code(c *wire.Codec) {
	if wire.String(c, &l.Data); l.Data != "" {
		wire.Uint(c, &l.End)
	} else if c.Decoding() {
		l.End = 0
	}
}
