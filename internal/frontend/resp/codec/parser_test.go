package codec

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseStream parses input as if it arrived in fragments of the given size.
func parseStream(input string, fragmentSize, maxBytes int) (commands [][]string, err error) {
	var p Parser
	var buffer []byte
	for input != "" {
		size := min(fragmentSize, len(input))
		buffer, input = append(buffer, input[:size]...), input[size:]
		for {
			arguments, size, err := p.ParseCommand(buffer, maxBytes)
			if err != nil {
				return commands, err
			}
			if size == 0 {
				break
			}
			if len(arguments) > 0 {
				commands = append(commands, CloneArguments(arguments))
			}
			p.ReleaseArguments()
			buffer = buffer[size:]
		}
	}
	return commands, nil
}

var parserCases = []struct {
	input    string
	commands [][]string
	err      string
}{
	{input: "*2\r\n$3\r\nGET\r\n$0\r\n\r\n*1\r\n$4\r\na\r\nb\r\n", commands: [][]string{{"GET", ""}, {"a\r\nb"}}},
	{input: "*0\r\n*-1\r\n\r\n  \nPING\n", commands: [][]string{{"PING"}}},
	{input: `SET  "a b\x41\n\"" 'c\'d\n' x"y" ""` + "\r\n", commands: [][]string{{"SET", "a bA\n\"", `c'd\n`, "xy", ""}}},
	{input: "*1\r\n$4\r\nPIN"},
	{input: "PING\r\n\"open\r\n", commands: [][]string{{"PING"}}, err: "unbalanced quotes"},
	{input: `"test"'-'value a"b"c"d" ""a` + " \va\vb \f\r\n", commands: [][]string{{"test-value", "abcd", "a", "a\vb"}}},
	{input: "\"a\"b'\r\n", err: "unbalanced quotes"},
	{input: "*1\r\n*1\r\n", err: "expected '$', got '*'"},
	{input: "*x\r\n", err: "invalid multibulk length"},
	{input: "*99999999999999999999\r\n", err: "invalid multibulk length"},
	{input: "*65537\r\n", err: "65537 arguments"},
	{input: "*1\r\n$-1\r\n", err: "invalid bulk length"},
	{input: "*1\r\n$1\rx", err: "invalid bulk length"},
	{input: "*1\r\n$999999999999\r\n", err: "exceeds the request limit of 100 bytes"},
	{input: "*99\r\n" + strings.Repeat("$1\r\na\r\n", 99), err: "exceeds the request limit"},
	{input: "*1\r\n$1\r\nabc", err: "expected CRLF"},
	{input: strings.Repeat("a", 100) + "\n", err: "inline command exceeds"},
}

func TestParser(t *testing.T) {
	for _, test := range parserCases {
		for _, fragmentSize := range []int{1, 3, len(test.input)} {
			commands, err := parseStream(test.input, fragmentSize, 100)
			require.Equal(t, test.commands, commands, "%q", test.input)
			if test.err == "" {
				require.NoError(t, err, "%q", test.input)
			} else {
				require.ErrorContains(t, err, test.err, "%q", test.input)
			}
		}
	}
}

// FuzzParser checks that fragmentation changes nothing, and that every command
// survives encoding.
func FuzzParser(f *testing.F) {
	for _, test := range parserCases {
		f.Add(test.input, uint8(0))
	}
	f.Fuzz(func(t *testing.T, input string, fragmentSize uint8) {
		expected, expectedErr := parseStream(input, len(input), 200)
		actual, actualErr := parseStream(input, 1+int(fragmentSize), 200)
		require.Equal(t, expected, actual)
		require.Equal(t, expectedErr, actualErr)
		for _, arguments := range actual {
			require.LessOrEqual(t, sumLengths(arguments), 200)
			again, err := parseStream(encodeArray(arguments...), 7, maxRequestBytes)
			require.NoError(t, err)
			require.Equal(t, [][]string{arguments}, again)
		}
	})
}

const maxRequestBytes = 4 << 20

func encodeArray(arguments ...string) string {
	var encoded Writer
	encoded.WriteBulkArray(arguments...)
	return string(encoded.Buffer)
}
