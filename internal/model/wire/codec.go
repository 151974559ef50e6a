package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"unsafe"
)

// ErrMalformed reports input that is not a valid encoding.
var ErrMalformed = errors.New("malformed encoding")

// Codable is a value with a binary encoding. Its Code method visits each field
// in order, and so defines the encoder and the decoder at once.
type Codable interface {
	Code(*Codec)
}

// Codec either encodes or decodes the fields that it visits. An encoder only
// reads them. A decoder copies what it decodes, so its input may be reused,
// and after the first error it decodes zero values.
type Codec struct {
	buffer   []byte
	version  uint32
	decoding bool
	// isAliasing lets Payload refer to the input.
	isAliasing bool
	err        error
}

// codecPool saves an allocation for each message: a Codec escapes to the heap
// through the Codable interface.
var codecPool = sync.Pool{New: func() any { return new(Codec) }}

func borrowCodec(buffer []byte, version uint32, decoding bool) *Codec {
	codec := codecPool.Get().(*Codec)
	codec.buffer, codec.version, codec.decoding = buffer, version, decoding
	return codec
}

func (c *Codec) release() {
	*c = Codec{}
	codecPool.Put(c)
}

// Append appends the encoding of value, in the newest format, to buffer.
func Append(buffer []byte, value Codable) []byte {
	codec := borrowCodec(buffer, Version, false)
	defer codec.release()
	value.Code(codec)
	return codec.buffer
}

// Decode fills value from input, which must hold exactly one encoding.
func Decode(input []byte, value Codable) error { return decode(input, Version, value, false) }

// DecodeString is Decode without the copy that converting input would make.
func DecodeString(input string, value Codable) error {
	return Decode(unsafe.Slice(unsafe.StringData(input), len(input)), value)
}

// DecodeShared is DecodeString, except that the fields visited with Payload are substrings of input.
func DecodeShared(input string, value Codable) error {
	return decode(unsafe.Slice(unsafe.StringData(input), len(input)), Version, value, true)
}

func decode(input []byte, version uint32, value Codable, isAliasing bool) error {
	codec := borrowCodec(input, version, true)
	defer codec.release()
	codec.isAliasing = isAliasing
	value.Code(codec)
	if len(codec.buffer) > 0 {
		codec.Fail("%d trailing bytes", len(codec.buffer))
	}
	return codec.err
}

// Decoding reports whether the codec writes to the fields that it visits.
func (c *Codec) Decoding() bool { return c.decoding }

// HasInput reports whether a decoder has input left.
func (c *Codec) HasInput() bool { return c.decoding && len(c.buffer) > 0 }

// GetInputLength returns the number of bytes that a decoder has left.
func (c *Codec) GetInputLength() int { return len(c.buffer) }

// SharePayloads makes the remaining payloads of a decoder refer to one copy of its input, in place of one allocation each.
// Any of them keeps that copy in memory.
func (c *Codec) SharePayloads() {
	if c.decoding && !c.isAliasing {
		c.buffer, c.isAliasing = slices.Clone(c.buffer), true
	}
}

// Fail rejects the input of a decoder. It does nothing in an encoder.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.buffer = nil
	}
}

// Uint visits an unsigned integer, encoded as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 || uint64(T(value)) != value {
		c.Fail("unsigned integer is truncated or out of range")
		*field = 0
		return
	}
	*field, c.buffer = T(value), c.buffer[size:]
}

// Int visits a signed integer, encoded as a zigzag varint.
func Int[T ~int | ~int32 | ~int64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendVarint(c.buffer, int64(*field))
		return
	}
	value, size := binary.Varint(c.buffer)
	if size <= 0 || int64(T(value)) != value {
		c.Fail("signed integer is truncated or out of range")
		*field = 0
		return
	}
	*field, c.buffer = T(value), c.buffer[size:]
}

// Bool visits a boolean, encoded as one byte.
func Bool(c *Codec, field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	Uint(c, &value)
	if value > 1 {
		c.Fail("boolean has value %d", value)
	}
	if c.decoding {
		*field = value == 1
	}
}

// String visits a string, encoded as its length and its bytes.
func String[T ~string](c *Codec, field *T) {
	length := c.visitLength(len(*field))
	if !c.decoding {
		c.buffer = append(c.buffer, *field...)
		return
	}
	*field, c.buffer = T(c.buffer[:length]), c.buffer[length:]
}

// Payload is String for a large field, which Header.DecodeAliased does not copy.
func Payload(c *Codec, field *string) {
	if !c.isAliasing {
		String(c, field)
		return
	}
	length := c.visitLength(0)
	*field, c.buffer = unsafe.String(unsafe.SliceData(c.buffer), length), c.buffer[length:]
}

// Bytes visits a byte slice, encoded like a string.
func Bytes(c *Codec, field *[]byte) {
	length := c.visitLength(len(*field))
	if !c.decoding {
		c.buffer = append(c.buffer, *field...)
		return
	}
	*field, c.buffer = append([]byte(nil), c.buffer[:length]...), c.buffer[length:]
}

// Remainder visits a last field, which extends to the end of the message. Like Payload, it
// refers to the input of DecodeAliased.
func Remainder(c *Codec, field *[]byte) {
	switch {
	case !c.decoding:
		c.buffer = append(c.buffer, *field...)
	case c.isAliasing:
		*field, c.buffer = c.buffer, nil
	default:
		*field, c.buffer = slices.Clone(c.buffer), nil
	}
}

// Struct visits a nested value. It exists to be passed to Slice.
func Struct[T any, P interface {
	*T
	Codable
}](c *Codec, field *T) {
	P(field).Code(c)
}

// Optional visits a pointer that may be nil.
func Optional[T any, P interface {
	*T
	Codable
}](c *Codec, field **T) {
	isPresent := *field != nil
	Bool(c, &isPresent)
	if c.decoding {
		*field = nil
		if isPresent {
			*field = new(T)
		}
	}
	if isPresent {
		P(*field).Code(c)
	}
}

// Slice visits a slice, encoded as its length and its elements. Each element
// must encode to at least one byte.
func Slice[T any](c *Codec, field *[]T, visitElement func(*Codec, *T)) {
	length := c.visitLength(len(*field))
	if !c.decoding {
		for index := range *field {
			visitElement(c, &(*field)[index])
		}
		return
	}
	// The slice grows as elements decode, so a forged length allocates little.
	const maxInitialCapacity, growthFactor = 256, 8
	*field = nil
	if length > 0 {
		*field = make([]T, 0, min(length, maxInitialCapacity))
	}
	for index := 0; index < length && c.err == nil; index++ {
		if index == cap(*field) {
			*field = append(make([]T, 0, min(length, growthFactor*index)), *field...)
		}
		*field = (*field)[:index+1]
		visitElement(c, &(*field)[index])
	}
}

// visitLength visits a length that cannot exceed the remaining input.
func (c *Codec) visitLength(length int) int {
	value := uint64(length)
	Uint(c, &value)
	if c.decoding && value > uint64(len(c.buffer)) {
		c.Fail("length %d exceeds the remaining %d bytes", value, len(c.buffer))
		return 0
	}
	return int(value)
}
