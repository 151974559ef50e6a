package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// The plaintext of a connection is one hello, then frames, each delimited as:
//
//	+----------------------------+--------------------------+
//	| length: 4 bytes big endian | 1 to MaxFrameBytes bytes |
//	+----------------------------+--------------------------+
const lengthBytes = wire.LengthBytes

func parseLength(prefix []byte, maxBytes uint32) (int, error) {
	length := binary.BigEndian.Uint32(prefix)
	if length == 0 || length > maxBytes {
		return 0, fmt.Errorf("%w: frame length %d is outside the range 1 to %d", wire.ErrMalformed, length, maxBytes)
	}
	return int(length), nil
}

// frameParser splits a byte stream into frames. It copies only the frames that
// span chunks, and allocates for bytes received, never for a declared length.
type frameParser struct {
	partial *buffer
}

// parseChunk visits every frame that chunk completes. After an error, the
// parser must not be used again.
func (p *frameParser) parseChunk(chunk []byte, visit func(frame []byte) error) error {
	if p.partial == nil {
		rest, err := visitFrames(chunk, visit)
		if err == nil && len(rest) > 0 {
			p.partial = acquireBuffer()
			p.partial.bytes = append(p.partial.bytes, rest...)
		}
		return err
	}
	chunk = p.fillPartial(chunk, lengthBytes)
	if len(p.partial.bytes) < lengthBytes {
		return nil
	}
	length, err := parseLength(p.partial.bytes, wire.MaxFrameBytes)
	if err != nil {
		return err
	}
	chunk = p.fillPartial(chunk, lengthBytes+length)
	if len(p.partial.bytes) < lengthBytes+length {
		return nil
	}
	if err := visit(p.partial.bytes[lengthBytes:]); err != nil {
		return err
	}
	p.partial.release()
	p.partial = nil
	return p.parseChunk(chunk, visit)
}

// fillPartial extends the partial frame towards size and returns the rest of chunk.
func (p *frameParser) fillPartial(chunk []byte, size int) []byte {
	count := min(len(chunk), max(0, size-len(p.partial.bytes)))
	p.partial.reserve(count)
	p.partial.bytes = append(p.partial.bytes, chunk[:count]...)
	return chunk[count:]
}

// visitFrames visits the complete frames of input and returns the rest.
func visitFrames(input []byte, visit func(frame []byte) error) ([]byte, error) {
	for len(input) >= lengthBytes {
		length, err := parseLength(input, wire.MaxFrameBytes)
		if err != nil {
			return nil, err
		}
		end := lengthBytes + length
		if len(input) < end {
			break
		}
		if err := visit(input[lengthBytes:end:end]); err != nil {
			return nil, err
		}
		input = input[end:]
	}
	return input, nil
}
