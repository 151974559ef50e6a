package transport

import (
	"slices"
	"sync"
)

// buffer is a pooled byte slice. Connections hold one only while it has
// contents, so memory follows the traffic and not the number of peers.
type buffer struct{ bytes []byte }

// Large buffers have a pool of their own. In one pool they would replace the
// small ones, and every link with a small frame would hold a large buffer.
const (
	maxSmallBufferBytes = 2 * maxWriteBytes
	maxLargeBufferBytes = 4 << 20
)

var bufferPool, largeBufferPool = sync.Pool{New: newBuffer}, sync.Pool{New: newBuffer}

func newBuffer() any { return new(buffer) }

func acquireBuffer() *buffer { return bufferPool.Get().(*buffer) }

func (b *buffer) release() {
	if b == nil || cap(b.bytes) > maxLargeBufferBytes {
		return
	}
	if b.bytes = b.bytes[:0]; cap(b.bytes) > maxSmallBufferBytes {
		largeBufferPool.Put(b)
	} else {
		bufferPool.Put(b)
	}
}

// reserve makes space for byteCount more bytes. It takes a large buffer from the
// pool if it can, and otherwise doubles, where append would add a quarter.
func (b *buffer) reserve(byteCount int) {
	size := len(b.bytes) + byteCount
	if size <= cap(b.bytes) {
		return
	}
	if size <= maxSmallBufferBytes/2 {
		b.bytes = slices.Grow(b.bytes, len(b.bytes)+byteCount)
		return
	}
	large := largeBufferPool.Get().(*buffer)
	if cap(large.bytes) < size {
		large.bytes = make([]byte, 0, size+max(len(b.bytes), maxSmallBufferBytes))
	}
	b.bytes, large.bytes = append(large.bytes, b.bytes...), b.bytes
	large.release()
}

// getLength returns the number of bytes in b, which may be nil.
func (b *buffer) getLength() int {
	if b == nil {
		return 0
	}
	return len(b.bytes)
}

// readBuffers is the scratch memory of one read from a socket.
type readBuffers struct {
	ciphertext [64 << 10]byte
	plaintext  [16 << 10]byte // one TLS record
}
