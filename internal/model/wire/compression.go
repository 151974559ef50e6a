package wire

import (
	"bytes"
	"compress/flate"
	"io"
	"sync"
)

// maxInflatedBytes is the size limit of the fields that Compressed visits, in every format.
const maxInflatedBytes = 16 << 20

// Compressed visits the fields that visit does, encoded as a DEFLATE stream with its length.
// It takes about a millisecond, so it suits only a message for a narrow link.
func Compressed(c *Codec, visit func(*Codec)) {
	inner := borrowCodec(nil, c.version, c.decoding)
	defer inner.release()
	var stream []byte
	if !c.decoding {
		visit(inner)
		stream = deflate(inner.buffer)
	}
	if Bytes(c, &stream); !c.decoding {
		return
	}
	inflated, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(stream)), maxInflatedBytes+1))
	if err != nil || len(inflated) > maxInflatedBytes {
		c.Fail("compressed fields inflate to %d bytes with error %v, expected at most %d and none", len(inflated), err, maxInflatedBytes)
		return
	}
	inner.buffer = inflated
	if visit(inner); inner.err != nil || len(inner.buffer) > 0 {
		c.Fail("compressed fields have %d trailing bytes and error %v, expected none", len(inner.buffer), inner.err)
	}
}

// compressors are reused because each has about 1 MB, and a node sends to all homes at once.
var compressors = sync.Pool{New: func() any {
	writer, _ := flate.NewWriter(nil, flate.BestSpeed) // Only an invalid level fails.
	return writer
}}

func deflate(input []byte) []byte {
	writer := compressors.Get().(*flate.Writer)
	defer compressors.Put(writer)
	// Only the output could fail.
	var output bytes.Buffer
	writer.Reset(&output)
	_, _ = writer.Write(input)
	_ = writer.Close()
	return output.Bytes()
}
