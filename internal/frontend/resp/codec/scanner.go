package codec

import (
	"fmt"
	"slices"
)

// Scanner finds the ends of commands in input that arrives in pieces, and keeps none of it.
type Scanner struct {
	// MaxCommandBytes is the limit of Parser.ParseCommand.
	MaxCommandBytes int
	// CommandCount counts the complete commands.
	CommandCount int
	// IsStopped is set at input that is no array of bulk strings. The rest is ignored.
	IsStopped bool
	// HasInlineCommand is set if that input starts an inline command.
	HasInlineCommand bool
	// Err reports the first command that exceeds a limit of the parser.
	Err error

	// commandBytes is the size of the incomplete command so far, with the whole of its current argument.
	commandBytes int
	// remainingArguments follow the current argument, of which remainingBytes are missing.
	remainingArguments, remainingBytes int
	// header is the incomplete line that has a length.
	header []byte
}

// IsBetweenCommands reports whether the input so far ends with a complete command.
func (s *Scanner) IsBetweenCommands() bool { return s.commandBytes == 0 && len(s.header) == 0 }

// ScanPiece takes the next piece of input.
func (s *Scanner) ScanPiece(piece []byte) {
	for len(piece) > 0 && !s.IsStopped {
		piece = piece[s.ScanCommand(piece):]
	}
}

// ScanCommand is ScanPiece up to the end of the current command. It returns how much of piece it has taken.
func (s *Scanner) ScanCommand(piece []byte) (consumed int) {
	for consumed < len(piece) && !s.IsStopped {
		size := min(len(piece)-consumed, s.remainingBytes)
		if s.remainingBytes -= size; size == 0 {
			size = s.scanHeader(piece[consumed:])
		}
		if consumed += size; s.remainingBytes == 0 && s.remainingArguments == 0 && s.commandBytes > 0 {
			s.commandBytes = 0
			s.CommandCount++
			break
		}
	}
	return consumed
}

func (s *Scanner) scanHeader(piece []byte) (size int) {
	const maxHeaderBytes = len("$-") + maxLengthDigits + len(LineEnd)
	keptBytes, line := len(s.header), piece
	if keptBytes > 0 {
		line = slices.Concat(s.header, piece[:min(len(piece), maxHeaderBytes)])
	}
	isArray := s.commandBytes == 0
	length, end, isValid := parseLength(line, 1)
	switch {
	case isArray && line[0] != '*':
		s.IsStopped, s.HasInlineCommand = true, true
	case !isValid || length < 0 || !isArray && line[0] != '$':
		s.IsStopped = true
	case end == 0:
		s.header = append(s.header, piece...)
	default:
		s.header = s.header[:0]
		s.addLength(int(length), end, isArray)
		return end - keptBytes
	}
	return len(piece)
}

func (s *Scanner) addLength(length, headerBytes int, isArray bool) {
	if isArray {
		s.remainingArguments = length
	} else {
		s.remainingArguments, s.remainingBytes = s.remainingArguments-1, length+len(LineEnd)
	}
	if s.commandBytes += headerBytes + s.remainingBytes; s.Err == nil && (s.remainingArguments > maxArguments || s.commandBytes > s.MaxCommandBytes) {
		s.Err = fmt.Errorf("a command of the pipeline exceeds %d bytes or %d arguments", s.MaxCommandBytes, maxArguments)
	}
}
