package transport

import "sync"

// buffer is a pooled byte slice. Connections hold one only while it has
// contents, so memory follows the traffic and not the number of peers.
type buffer struct{ bytes []byte }

const maxPooledBufferBytes = 2 * maxWriteBytes

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

func acquireBuffer() *buffer { return bufferPool.Get().(*buffer) }

func (b *buffer) release() {
	if b != nil && cap(b.bytes) <= maxPooledBufferBytes {
		b.bytes = b.bytes[:0]
		bufferPool.Put(b)
	}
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
