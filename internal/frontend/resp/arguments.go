package resp

import (
	"slices"
	"unsafe"
)

// argumentBuffer holds the arguments of a command that outlives the input
// buffer. A pooled call reuses it, so that the only garbage of a write is the
// record that it replaces.
type argumentBuffer struct {
	bytes     []byte
	arguments []string
}

// copyArguments returns a copy of arguments, which is valid until the next call.
func (b *argumentBuffer) copyArguments(arguments []string) []string {
	b.bytes = slices.Grow(b.bytes[:0], sumLengths(arguments))
	b.arguments = slices.Grow(b.arguments[:0], len(arguments))
	for _, argument := range arguments {
		start := len(b.bytes)
		b.bytes = append(b.bytes, argument...)
		b.arguments = append(b.arguments, unsafe.String(unsafe.SliceData(b.bytes[start:]), len(argument)))
	}
	return b.arguments
}

// cloneArguments returns a copy of arguments that stays valid.
func cloneArguments(arguments []string) []string { return new(argumentBuffer).copyArguments(arguments) }

func sumLengths(arguments []string) (size int) {
	for _, argument := range arguments {
		size += len(argument)
	}
	return size
}

// measureArguments returns the memory that a copy of arguments occupies.
func measureArguments(arguments []string) int {
	const stringHeaderBytes = 16
	return sumLengths(arguments) + stringHeaderBytes*len(arguments)
}
