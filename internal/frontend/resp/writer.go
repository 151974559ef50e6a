package resp

import (
	"strconv"
	"strings"
)

const lineEnd = "\r\n"

// replyWriter encodes replies into a buffer, in RESP2 or RESP3.
type replyWriter struct {
	buffer  []byte
	isRESP3 bool
	// reportRetryReason, if not nil, gets the text of each TRYAGAIN error in place of the client.
	reportRetryReason func(reason string)
	// flushIfLarge, if not nil, may send and empty the buffer in the middle of a reply.
	flushIfLarge func()
}

// resetBuffer empties the buffer, and frees it if it grew beyond maxCapacity.
func (w *replyWriter) resetBuffer(maxCapacity int) {
	if w.buffer = w.buffer[:0]; cap(w.buffer) > maxCapacity {
		w.buffer = nil
	}
}

func (w *replyWriter) writeHeader(marker byte, number int64) {
	w.buffer = append(strconv.AppendInt(append(w.buffer, marker), number, 10), lineEnd...)
}

func (w *replyWriter) writeLine(marker byte, text string) {
	w.buffer = append(append(append(w.buffer, marker), text...), lineEnd...)
}

func (w *replyWriter) writeStatus(status string) { w.writeLine('+', status) }

func (w *replyWriter) writeOK() { w.writeStatus("OK") }

var lineBreakRemover = strings.NewReplacer("\r", " ", "\n", " ")

func (w *replyWriter) writeError(err error) {
	text := formatError(err)
	if reason, isRetryable := strings.CutPrefix(text, retryPrefix+" "); isRetryable && w.reportRetryReason != nil {
		w.reportRetryReason(reason)
		text = retryPrefix
	}
	w.writeLine('-', lineBreakRemover.Replace(text))
}

// writeErrors writes an array of count copies of err, or only err if count is 0.
func (w *replyWriter) writeErrors(err error, count int) {
	if count > 0 {
		w.writeArrayHeader(count)
	}
	for range max(count, 1) {
		w.writeError(err)
	}
}

func (w *replyWriter) writeInteger(number int64) { w.writeHeader(':', number) }

// writeFlag writes 1 or 0, as Redis does for a condition in both protocols.
func (w *replyWriter) writeFlag(isSet bool) {
	if isSet {
		w.writeInteger(1)
	} else {
		w.writeInteger(0)
	}
}

// writeBulk applies back-pressure between the elements of a reply, which can be far larger than its source.
func (w *replyWriter) writeBulk(value string) {
	if len(w.buffer) >= smallBytes/2 && w.flushIfLarge != nil {
		w.flushIfLarge()
	}
	w.writeHeader('$', int64(len(value)))
	w.buffer = append(append(w.buffer, value...), lineEnd...)
}

func (w *replyWriter) writeOptionalBulk(value string, isPresent bool) {
	if isPresent {
		w.writeBulk(value)
	} else {
		w.writeNull('$')
	}
}

// writeNull writes a null, which in RESP2 has the marker of the absent type.
func (w *replyWriter) writeNull(marker byte) {
	if w.isRESP3 {
		w.writeLine('_', "")
	} else {
		w.writeHeader(marker, -1)
	}
}

// writeText writes a reply for people, which redis-cli prints unquoted.
func (w *replyWriter) writeText(text string) {
	if !w.isRESP3 {
		w.writeBulk(text)
		return
	}
	const format = "txt:"
	w.writeHeader('=', int64(len(format)+len(text)))
	w.buffer = append(append(append(w.buffer, format...), text...), lineEnd...)
}

func (w *replyWriter) writeArrayHeader(count int) { w.writeHeader('*', int64(count)) }

// writeMapHeader starts a map, which in RESP2 is an array of keys and values.
func (w *replyWriter) writeMapHeader(pairCount int) {
	if w.isRESP3 {
		w.writeHeader('%', int64(pairCount))
	} else {
		w.writeArrayHeader(2 * pairCount)
	}
}

func (w *replyWriter) writeBulkArray(values ...string) {
	w.writeArrayHeader(len(values))
	for _, value := range values {
		w.writeBulk(value)
	}
}

func (w *replyWriter) writeBulkPair(name, value string) {
	w.writeBulk(name)
	w.writeBulk(value)
}

func (w *replyWriter) writeIntegerPair(name string, value int64) {
	w.writeBulk(name)
	w.writeInteger(value)
}
