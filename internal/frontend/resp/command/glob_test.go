package command

import (
	"math"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzGlob compares the syntax that Redis shares with package path.
func FuzzGlob(f *testing.F) {
	f.Add("device:*:[a-c]?", "device:1:bx")
	f.Add("*a*a*a*a*a*a*a*a*a*a*a*b", strings.Repeat("a", 100))
	f.Add(`\*[^b]`, "*a")
	f.Add("*?", "")
	for _, length := range []int{62, 63, 64, 65, 128, 1022} {
		literal := strings.Repeat("a", length)
		f.Add("*"+literal+"b", "a"+literal+"b")
		f.Add("*"+literal+"b", literal[1:]+"b")
		f.Add(literal+"*?", literal+"bc")
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		pattern = pattern[:min(len(pattern), maxPatternBytes)]
		actual := compileGlob(pattern).matchText(text)
		expected, err := path.Match(pattern, text)
		isPortable := !strings.ContainsFunc(pattern+text, func(character rune) bool { return character == '/' || character > '~' })
		if err == nil && isPortable && !strings.Contains(strings.ReplaceAll(pattern, "[a-c]", ""), "-") {
			require.Equal(t, expected, actual)
		}
	})
}

// K1592. The ratio is at most maxGlobWords, and was about 1,000 with backtracking. The fastest of many runs is free of pauses.
func TestCostOfMatchBarelyDependsOnPattern(t *testing.T) {
	text := strings.Repeat("a", 10_000)
	measureMatch := func(pattern string) time.Duration {
		compiled, fastest := compileGlob(pattern), time.Duration(math.MaxInt64)
		for range 50 {
			startedAt := time.Now()
			require.False(t, compiled.matchText(text))
			fastest = min(fastest, time.Since(startedAt))
		}
		return fastest
	}
	usual := measureMatch("*b")
	require.Less(t, measureMatch("*"+strings.Repeat("a", 1000)+"b"), 4*maxGlobWords*usual)
	require.Less(t, measureMatch("*["+strings.Repeat("b", 1000)+"]"), 4*maxGlobWords*usual)
}
