package codec

import (
	"strconv"
	"strings"
)

const (
	maxInlineBytes   = 64 << 10
	inlineSeparators = " \t\r\n"

	errUnbalancedQuotes = ProtocolError("unbalanced quotes in request")
)

// splitInline appends the words of an inline command, quoted as in valkey-cli.
func splitInline(arguments []string, line string) ([]string, error) {
	for {
		if line = strings.TrimLeft(line, inlineSeparators+"\v\f"); line == "" {
			return arguments, nil
		}
		word, rest, err := cutWord(line)
		if err != nil {
			return nil, err
		}
		arguments, line = append(arguments, word), rest
	}
}

// cutWord removes the word at the start of line, and joins its quoted and unquoted parts.
func cutWord(line string) (word, rest string, err error) {
	var joined strings.Builder
	for {
		end := strings.IndexAny(line, inlineSeparators+`"'`)
		if end < 0 {
			end = len(line)
		}
		joined.WriteString(line[:end])
		if line = line[end:]; line == "" || (line[0] != '"' && line[0] != '\'') {
			return joined.String(), line, nil
		}
		quoted, after, isClosed := cutQuoted(line)
		if !isClosed {
			return "", "", errUnbalancedQuotes
		}
		joined.WriteString(quoted)
		line = after
	}
}

// cutQuoted removes the quoted string at the start of line and unescapes it.
func cutQuoted(line string) (word, rest string, isClosed bool) {
	var unescaped []byte
	quote := line[0]
	for rest = line[1:]; rest != ""; {
		character, size := rest[0], 1
		switch {
		case character == quote:
			return string(unescaped), rest[1:], true
		case character != '\\' || len(rest) == 1:
		case quote == '"':
			character, size = decodeEscape(rest)
		case rest[1] == quote:
			character, size = quote, 2
		}
		unescaped, rest = append(unescaped, character), rest[size:]
	}
	return "", "", false
}

// decodeEscape decodes the backslash sequence at the start of text.
func decodeEscape(text string) (character byte, size int) {
	if len(text) >= 4 && text[1] == 'x' {
		if value, err := strconv.ParseUint(text[2:4], 16, 8); err == nil {
			return byte(value), 4
		}
	}
	if index := strings.IndexByte("nrtba", text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}
