package wire

import "encoding/binary"

// LengthBytes is the size of the big-endian length that precedes a delimited frame.
const LengthBytes = 4

// AppendDelimited appends frame with its length.
func AppendDelimited(batch, frame []byte) []byte {
	return append(binary.BigEndian.AppendUint32(batch, uint32(len(frame))), frame...)
}

// AppendDelimitedFrame is AppendDelimited for the result of AppendFrame, without a copy.
func AppendDelimitedFrame(batch []byte, header Header, message Message) []byte {
	start := len(batch)
	batch = AppendFrame(binary.BigEndian.AppendUint32(batch, 0), header, message)
	binary.BigEndian.PutUint32(batch[start:], uint32(len(batch)-start-LengthBytes))
	return batch
}

// VisitDelimited calls visit for each frame of batch, which this process must have built.
func VisitDelimited(batch []byte, visit func(frame []byte)) {
	for len(batch) > 0 {
		end := LengthBytes + int(binary.BigEndian.Uint32(batch))
		visit(batch[LengthBytes:end])
		batch = batch[end:]
	}
}
