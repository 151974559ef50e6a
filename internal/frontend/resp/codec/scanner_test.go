package codec

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScannerFindsEndsOfCommandsInAnyPieces(t *testing.T) {
	commands := []string{"*1\r\n$4\r\nPING\r\n", "*0\r\n", "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$12\r\n\r\n*1\r\n$1\r\nxx\r\n"}
	input, ends := []byte(strings.Join(commands, "")), []int{14, 18, 56}
	for pieceBytes := 1; pieceBytes <= len(input); pieceBytes++ {
		scanner, size := Scanner{MaxCommandBytes: len(commands[2])}, 0
		for piece := range slices.Chunk(input, pieceBytes) {
			scanner.ScanPiece(piece)
			size += len(piece)
			require.Equal(t, slices.Contains(ends, size), scanner.IsBetweenCommands(), "%d bytes in pieces of %d", size, pieceBytes)
		}
		require.Equal(t, len(commands), scanner.CommandCount)
		require.NoError(t, scanner.Err)
		require.False(t, scanner.IsStopped)
	}
}

func TestScannerReportsWhatParserRefuses(t *testing.T) {
	scan := func(input string) Scanner {
		scanner := Scanner{MaxCommandBytes: 100}
		scanner.ScanPiece([]byte(input))
		return scanner
	}
	require.Error(t, scan("*1\r\n$90\r\n").Err)
	require.Error(t, scan("*65537\r\n").Err)
	require.True(t, scan("*1\r\n$1\r\nx\r\n\r\n").HasInlineCommand)
	for _, input := range []string{"*1\r\n:1\r\n", "*x", "*1\r\n$-1\r\n", "*" + strings.Repeat("1", 30)} {
		require.True(t, scan(input).IsStopped, input)
		require.False(t, scan(input).HasInlineCommand, input)
	}
}
