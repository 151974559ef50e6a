package command

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzGlob compares the syntax that Redis shares with package path.
func FuzzGlob(f *testing.F) {
	f.Add("device:*:[a-c]?", "device:1:bx")
	f.Add("*a*a*a*a*a*a*a*a*a*a*a*b", strings.Repeat("a", 100))
	f.Add(`\*[^b]`, "*a")
	f.Add("*?", "")
	f.Fuzz(func(t *testing.T, pattern, text string) {
		actual := matchGlob(pattern, text)
		expected, err := path.Match(pattern, text)
		isPortable := !strings.ContainsFunc(pattern+text, func(character rune) bool { return character == '/' || character > '~' })
		if err == nil && isPortable && !strings.Contains(strings.ReplaceAll(pattern, "[a-c]", ""), "-") {
			require.Equal(t, expected, actual)
		}
	})
}
