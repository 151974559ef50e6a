package codec

import (
	"strconv"
	"strings"
)

const (
	// LineEnd ends each line of the protocol.
	LineEnd = "\r\n"
	// From minFlushBytes on, the writer offers to flush within a reply.
	minFlushBytes = 8 << 10
)

// Writer encodes replies into a buffer, in RESP2 or RESP3.
type Writer struct {
	Buffer  []byte
	IsRESP3 bool
	// ReportRetryReason, if not nil, gets the text of each TRYAGAIN error in place of the client.
	ReportRetryReason func(reason string)
	// FlushIfLarge, if not nil, may send and empty the buffer in the middle of a reply.
	FlushIfLarge func()
}

// ResetBuffer empties the buffer, and frees it if it grew beyond maxCapacity.
func (w *Writer) ResetBuffer(maxCapacity int) {
	if w.Buffer = w.Buffer[:0]; cap(w.Buffer) > maxCapacity {
		w.Buffer = nil
	}
}

func (w *Writer) writeHeader(marker byte, number int64) {
	w.Buffer = append(strconv.AppendInt(append(w.Buffer, marker), number, 10), LineEnd...)
}

func (w *Writer) writeLine(marker byte, text string) {
	w.Buffer = append(append(append(w.Buffer, marker), text...), LineEnd...)
}

// WriteStatus writes a simple string, which must have no line break.
func (w *Writer) WriteStatus(status string) { w.writeLine('+', status) }

// WriteOK writes the status OK.
func (w *Writer) WriteOK() { w.WriteStatus("OK") }

var lineBreakRemover = strings.NewReplacer("\r", " ", "\n", " ")

// WriteError writes err with the prefix of its class.
func (w *Writer) WriteError(err error) {
	text := FormatError(err)
	if reason, isRetryable := strings.CutPrefix(text, RetryPrefix+" "); isRetryable && w.ReportRetryReason != nil {
		w.ReportRetryReason(reason)
		text = RetryPrefix
	}
	w.writeLine('-', lineBreakRemover.Replace(text))
}

// WriteErrors writes an array of count copies of err, or only err if count is 0.
func (w *Writer) WriteErrors(err error, count int) {
	if count > 0 {
		w.WriteArrayHeader(count)
	}
	for range max(count, 1) {
		w.WriteError(err)
	}
}

// WriteInteger writes an integer.
func (w *Writer) WriteInteger(number int64) { w.writeHeader(':', number) }

// WriteFlag writes 1 or 0, as Redis does for a condition in both protocols.
func (w *Writer) WriteFlag(isSet bool) {
	if isSet {
		w.WriteInteger(1)
	} else {
		w.WriteInteger(0)
	}
}

// WriteBulk applies back-pressure between the elements of a reply, which can be far larger than its source.
func (w *Writer) WriteBulk(value string) {
	if len(w.Buffer) >= minFlushBytes && w.FlushIfLarge != nil {
		w.FlushIfLarge()
	}
	w.writeHeader('$', int64(len(value)))
	w.Buffer = append(append(w.Buffer, value...), LineEnd...)
}

// WriteOptionalBulk writes value, or a null.
func (w *Writer) WriteOptionalBulk(value string, isPresent bool) {
	if isPresent {
		w.WriteBulk(value)
	} else {
		w.WriteNull('$')
	}
}

// WriteNull writes a null, which in RESP2 has the marker of the absent type.
func (w *Writer) WriteNull(marker byte) {
	if w.IsRESP3 {
		w.writeLine('_', "")
	} else {
		w.writeHeader(marker, -1)
	}
}

// WriteText writes a reply for people, which redis-cli prints unquoted.
func (w *Writer) WriteText(text string) {
	if !w.IsRESP3 {
		w.WriteBulk(text)
		return
	}
	const format = "txt:"
	w.writeHeader('=', int64(len(format)+len(text)))
	w.Buffer = append(append(append(w.Buffer, format...), text...), LineEnd...)
}

// WriteArrayHeader starts an array of count elements.
func (w *Writer) WriteArrayHeader(count int) { w.writeHeader('*', int64(count)) }

// WriteMapHeader starts a map, which in RESP2 is an array of keys and values.
func (w *Writer) WriteMapHeader(pairCount int) {
	if w.IsRESP3 {
		w.writeHeader('%', int64(pairCount))
	} else {
		w.WriteArrayHeader(2 * pairCount)
	}
}

// WriteBulkArray writes an array of bulk strings.
func (w *Writer) WriteBulkArray(values ...string) {
	w.WriteArrayHeader(len(values))
	for _, value := range values {
		w.WriteBulk(value)
	}
}

// WriteBulkPair writes one entry of a map.
func (w *Writer) WriteBulkPair(name, value string) {
	w.WriteBulk(name)
	w.WriteBulk(value)
}

// WriteIntegerPair writes one entry of a map.
func (w *Writer) WriteIntegerPair(name string, value int64) {
	w.WriteBulk(name)
	w.WriteInteger(value)
}
