// Package codec parses the commands and encodes the replies of the Redis protocol, RESP2 and RESP3.
package codec

import (
	"bytes"
	"fmt"
	"unicode"
	"unsafe"
)

const (
	// maxArguments limits the arguments of one command, its name included.
	maxArguments = 1 << 16
	// maxLengthDigits keeps a parsed length far from overflow.
	maxLengthDigits = 18
)

// ProtocolError is input after which the connection cannot continue.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

// OversizedError is a ProtocolError for a command above the limits. A Scanner can still find the end of that command.
type OversizedError struct {
	ProtocolError
	// Name is that of the command, or "" if it has not arrived.
	Name string
}

func (e *OversizedError) Unwrap() error { return e.ProtocolError }

// newOversizedError describes the command at the start of input.
func newOversizedError(input []byte, format string, arguments ...any) error {
	const maxNameBytes = 32
	err := &OversizedError{ProtocolError: ProtocolError(fmt.Sprintf(format, arguments...))}
	if lines := bytes.SplitN(input[:min(len(input), 2*maxLengthDigits+maxNameBytes)], []byte(LineEnd), 4); len(lines) == 4 {
		err.Name = string(lines[2])
	}
	return err
}

// span is the position of an argument, relative to the start of its command.
type span struct{ start, end int }

// Parser splits input into commands: arrays of bulk strings, or inline lines.
// Nothing nests. It resumes an incomplete command where it stopped, so that its
// cost is linear however the input is fragmented.
type Parser struct {
	// offset is the size of the parsed part of the incomplete command.
	offset        int
	argumentCount int
	spans         []span
	arguments     []string
}

// ParseCommand parses the command at the start of input and returns its size, or 0 if
// it is incomplete; the next call must then pass the same bytes and more. An
// empty command has no arguments.
//
// The arguments alias input and the parser. Whatever outlives the next read or
// ReleaseArguments must be copied.
func (p *Parser) ParseCommand(input []byte, maxBytes int) (arguments []string, size int, err error) {
	if len(input) == 0 {
		return nil, 0, nil
	}
	if input[0] != '*' {
		return p.parseInline(input, min(maxBytes, maxInlineBytes))
	}
	if p.offset == 0 {
		count, end, isValid := parseLength(input, 1)
		switch {
		case !isValid:
			return nil, 0, ProtocolError("invalid multibulk length")
		case end == 0 || count <= 0:
			return nil, end, nil
		case count > maxArguments:
			return nil, 0, newOversizedError(input, "the command has %d arguments, and the limit is %d", count, maxArguments)
		}
		p.offset, p.argumentCount, p.spans = end, int(count), p.spans[:0]
	}
	for len(p.spans) < p.argumentCount {
		if isComplete, err := p.parseBulk(input, maxBytes); !isComplete {
			return nil, 0, err
		}
	}
	first := len(p.arguments)
	for _, argument := range p.spans {
		p.arguments = append(p.arguments, unsafe.String(&input[argument.start], argument.end-argument.start))
	}
	size, p.offset = p.offset, 0
	return p.arguments[first:], size, nil
}

// ReleaseArguments lets the parser reuse the memory of the returned arguments.
func (p *Parser) ReleaseArguments() { p.arguments = p.arguments[:0] }

func (p *Parser) parseBulk(input []byte, maxBytes int) (isComplete bool, err error) {
	if p.offset == len(input) {
		return false, nil
	}
	if input[p.offset] != '$' {
		return false, ProtocolError(fmt.Sprintf("expected '$', got %q", input[p.offset]))
	}
	length, start, isValid := parseLength(input, p.offset+1)
	switch {
	case !isValid || length < 0:
		return false, ProtocolError("invalid bulk length")
	case start == 0:
		return false, nil
	case length > int64(maxBytes-start-len(LineEnd)):
		return false, newOversizedError(input, "an argument of %d bytes exceeds the request limit of %d bytes", length, maxBytes)
	}
	end := start + int(length)
	if len(input) < end+len(LineEnd) {
		return false, nil
	}
	if input[end] != '\r' || input[end+1] != '\n' {
		return false, ProtocolError("expected CRLF after a bulk string")
	}
	p.offset, p.spans = end+len(LineEnd), append(p.spans, span{start, end})
	return true, nil
}

// parseLength parses the decimal line at input[start:]. end is the index after
// the line, or 0 if the line is incomplete.
func parseLength(input []byte, start int) (length int64, end int, isValid bool) {
	sign := int64(1)
	if start < len(input) && input[start] == '-' {
		sign, start = -1, start+1
	}
	for index := start; index < len(input); index++ {
		switch character := input[index]; {
		case isDigit(character) && index-start < maxLengthDigits:
			length = length*10 + int64(character-'0')
		case character != '\r' || index == start:
			return 0, 0, false
		case index+1 < len(input):
			return sign * length, index + len(LineEnd), input[index+1] == '\n'
		}
	}
	return 0, 0, true
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func (p *Parser) parseInline(input []byte, maxBytes int) (arguments []string, size int, err error) {
	// A web page can make a browser embed commands in a TLS or STUN packet.
	if first := input[0]; first < ' ' && !unicode.IsSpace(rune(first)) {
		return nil, 0, ProtocolError(fmt.Sprintf("an inline command starts with the control character %#02x", first))
	}
	length := bytes.IndexByte(input[:min(len(input), maxBytes)][min(p.offset, maxBytes):], '\n')
	if length < 0 {
		if len(input) >= maxBytes {
			return nil, 0, ProtocolError(fmt.Sprintf("the inline command exceeds the limit of %d bytes", maxBytes))
		}
		p.offset = len(input)
		return nil, 0, nil
	}
	size, p.offset = p.offset+length+1, 0
	if arguments, err = splitInline(nil, string(input[:size])); err != nil {
		return nil, 0, err
	}
	return arguments, size, nil
}

// MeasureBuffers returns the memory of the parser.
func (p *Parser) MeasureBuffers() int {
	const elementBytes = 16
	return elementBytes * (cap(p.spans) + cap(p.arguments))
}
