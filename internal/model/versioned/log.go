package versioned

import (
	"strings"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// Log is the retained suffix of an append-only byte stream. A later copy of a key
// may drop bytes from its start and append to its end, and changes nothing else.
type Log struct {
	Data string
	// End is the stream's offset after Data, or 0 if the log is empty.
	End uint64
}

// Code implements wire.Codable.
func (l *Log) Code(c *wire.Codec) {
	if wire.Uint(c, &l.End); l.End != 0 {
		wire.String(c, &l.Data)
	} else if c.Decoding() {
		l.Data = ""
	}
}

// CountKeptBytes returns how many bytes at the start of l end base, an earlier log of its key.
func (l *Log) CountKeptBytes(base *Log) int {
	appendedBytes := l.End - base.End
	if base.Data == "" || appendedBytes >= uint64(len(l.Data)) {
		return 0
	}
	// If the log was empty in between, its offsets have started again. The comparison
	// is free in the usual case, in which both logs share their memory.
	kept := l.Data[:len(l.Data)-int(appendedBytes)]
	if !strings.HasSuffix(base.Data, kept) {
		return 0
	}
	return len(kept)
}

// LogEdit keeps the last KeptBytes of a log's data, and appends to them.
type LogEdit struct {
	KeptBytes int
	Appended  string
}

// ApplyLogEdits applies a chain to the data of a log, oldest first.
func ApplyLogEdits(base string, chain []LogEdit) (string, error) {
	data := []byte(base)
	for _, edit := range chain {
		if edit.KeptBytes < 0 || edit.KeptBytes > len(data) {
			return "", ErrPatchMismatch
		}
		data = append(data[len(data)-edit.KeptBytes:], edit.Appended...)
	}
	return string(data), nil
}
