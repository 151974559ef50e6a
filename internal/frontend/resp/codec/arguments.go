package codec

import (
	"slices"
	"unsafe"
)

// ArgumentBuffer holds the arguments of a command that outlives the input
// buffer. A pooled call reuses it, so that the only garbage of a write is the
// record that it replaces.
type ArgumentBuffer struct {
	bytes     []byte
	Arguments []string
}

// CopyArguments returns a copy of arguments, which is valid until the next call.
func (b *ArgumentBuffer) CopyArguments(arguments []string) []string {
	b.bytes = slices.Grow(b.bytes[:0], sumLengths(arguments))
	b.Arguments = slices.Grow(b.Arguments[:0], len(arguments))
	for _, argument := range arguments {
		start := len(b.bytes)
		b.bytes = append(b.bytes, argument...)
		b.Arguments = append(b.Arguments, unsafe.String(unsafe.SliceData(b.bytes[start:]), len(argument)))
	}
	return b.Arguments
}

// CloneArguments returns a copy of arguments that stays valid.
func CloneArguments(arguments []string) []string { return new(ArgumentBuffer).CopyArguments(arguments) }

func sumLengths(arguments []string) (size int) {
	for _, argument := range arguments {
		size += len(argument)
	}
	return size
}

// MeasureArguments returns the memory that a copy of arguments occupies.
func MeasureArguments(arguments []string) int {
	const stringHeaderBytes = 16
	return sumLengths(arguments) + stringHeaderBytes*len(arguments)
}
