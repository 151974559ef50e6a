package versioned

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
)

func generateText(random *rand.Rand, length, alphabetSize int) string {
	text := make([]byte, length)
	for index := range text {
		text[index] = byte(random.IntN(alphabetSize))
	}
	return string(text)
}

// requireRoundTrip checks that the edits between consecutive values produce the last one.
func requireRoundTrip(t testing.TB, values ...string) {
	var chain []Edits
	for index, value := range values[1:] {
		edits, ok := Diff(values[index], value, math.MaxInt)
		require.True(t, ok && edits.IsValid())
		require.Equal(t, len(value), edits.CountResultBytes())
		chain = append(chain, edits)
	}
	expected := values[len(values)-1]
	actual, err := ApplyEdits(values[0], chain, ComputeChecksum(expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestDiffOfFewChangesIsShort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	first, second := generateText(random, 5000, 256), generateText(random, 5000, 256)
	base := "revision 1" + first + "count 9" + second
	for name, value := range map[string]string{
		"no change":                      base,
		"header and middle":              "revision 2" + first + "count 8" + second,
		"longer middle":                  "revision 2" + first + "count 10" + second,
		"insertions in front and at end": "revision 2, a lock and its holder" + first + "count 10" + second + "new field",
		"large deletion":                 "revision 2" + second,
		"truncation":                     "revision 2" + first,
	} {
		edits, ok := Diff(base, value, 80)
		require.True(t, ok, name)
		require.Less(t, len(edits), 80, name)
		requireRoundTrip(t, base, value)
	}
	_, ok := Diff(first, second, 4000)
	require.False(t, ok)
}

func TestRandomChainsRoundTrip(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		alphabetSize := []int{1, 2, 256}[seed%3]
		values := []string{generateText(random, random.IntN(2000), alphabetSize)}
		for range 1 + random.IntN(10) {
			value := values[len(values)-1]
			for range random.IntN(5) {
				start := random.IntN(len(value) + 1)
				end := min(start+random.IntN(1+random.IntN(600)), len(value))
				value = value[:start] + generateText(random, random.IntN(1+random.IntN(600)), alphabetSize) + value[end:]
			}
			values = append(values, value)
		}
		requireRoundTrip(t, values...)
	}
}

func TestApplyEditsRejectsAnotherBase(t *testing.T) {
	base := strings.Repeat("base", 20)
	edits, _ := Diff(base, base+"!", math.MaxInt)
	for _, other := range []string{base[1:], "B" + base[1:]} {
		_, err := ApplyEdits(other, []Edits{edits}, ComputeChecksum(base+"!"))
		require.ErrorIs(t, err, ErrPatchMismatch)
	}
}

func FuzzDiff(f *testing.F) {
	common := strings.Repeat("0123456789abcdefg", 20)
	f.Add("", "a", "")
	f.Add("a"+common, common+"b", "c"+common[:100]+"d"+common[100:])
	f.Fuzz(func(t *testing.T, first, second, third string) { requireRoundTrip(t, first, second, third) })
}

// FuzzDecodePatch compares ApplyEdits with a plain implementation, on any patch that decodes.
func FuzzDecodePatch(f *testing.F) {
	edits := Edits(appendEdit(appendEdit(nil, edit{"x", 1, 2}), edit{"", 0, 1}))
	f.Add("base", wire.Append(nil, &Patch{Base: Version{1, 1}, Edits: edits}))
	f.Fuzz(func(t *testing.T, base string, encoded []byte) {
		var patch Patch
		if wire.Decode(encoded, &patch) != nil {
			return
		}
		expected, unread, isInRange := "", base, true
		for e, rest, ok := patch.Edits.cutEdit(); ok && isInRange; e, rest, ok = rest.cutEdit() {
			end := e.skippedBytes + e.keptBytes
			if isInRange = end <= len(unread); isInRange {
				expected, unread = expected+e.inserted+unread[e.skippedBytes:end], unread[end:]
			}
		}
		actual, err := ApplyEdits(base, []Edits{patch.Edits}, ComputeChecksum(expected))
		require.Equal(t, isInRange, err == nil)
		if isInRange {
			require.Equal(t, expected, actual)
			require.Len(t, actual, patch.Edits.CountResultBytes())
		}
	})
}

func BenchmarkMakePatch(b *testing.B) {
	for _, size := range []int{1 << 10, 16 << 10, 1 << 20} {
		random := rand.New(rand.NewPCG(1, 1))
		contents := generateText(random, size, 256)
		base := Copy{Value: "revision 1" + contents + "count 9"}
		for name, value := range map[string]string{"increment": "revision 2" + contents + "count 10", "replacement": generateText(random, size, 256)} {
			b.Run(fmt.Sprintf("%s/bytes=%d", name, size), func(b *testing.B) {
				for b.Loop() {
					if edits, ok := Diff(base.Value, value, size/2); ok {
						NewPatch(&base, value, edits)
					}
				}
			})
		}
	}
}

// The flush of an owner log skips versions, such as the one whose log was empty.
func TestPatchKeepsNothingOfLogThatHasStartedAgain(t *testing.T) {
	base := Copy{Header: Header{Version: Version{1, 1}}, Log: Log{Data: "old", End: 3}}
	copied := Copy{Header: Header{Version: Version{1, 4}}, Log: Log{Data: "newnew", End: 6}}
	patch := MakePatch(&base, &copied, nil, 100)
	require.False(t, patch.IsZero())
	restored, err := patch.RestoreCopy(&base, patch.TrimCopy(copied))
	require.NoError(t, err)
	require.Equal(t, copied, restored)
}
