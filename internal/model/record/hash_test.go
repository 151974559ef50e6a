package record

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFieldsAreFoundAtEveryEncodedLength(t *testing.T) {
	var pairs []string
	for _, nameLength := range []int{0, 1, 2, 127, 128, 20_000} {
		for index, valueLength := range []int{0, 127, 128, 1, 20_000} {
			// Names of one length differ only in their first byte.
			name := (fmt.Sprint(index) + strings.Repeat("n", nameLength))[:nameLength]
			if nameLength > 0 || index == 0 {
				pairs = append(pairs, name, strings.Repeat("v", valueLength))
			}
		}
	}
	hash := newHash(pairs...)

	for index := 0; index < len(pairs); index += 2 {
		value, found := hash.Field(pairs[index])
		require.True(t, found, "field %d", index/2)
		require.Equal(t, pairs[index+1], value)
	}
	_, found := hash.Field("9n")
	require.False(t, found)
}

func BenchmarkLargeHash(b *testing.B) {
	var pairs []string
	for index := range 40_000 {
		pairs = append(pairs, fmt.Sprintf("element:%012d", index), "xxx")
	}
	hash, results := newHash(pairs...), make([]Result, 1)
	for _, test := range []struct {
		name      string
		operation Operation
	}{
		{"GetAbsent", GetField("element:999999999999")},
		{"SetOne", SetFields("element:999999999999", "xxx")},
		{"SetTwo", SetFields("element:999999999999", "xxx", pairs[0], "yyy")},
		{"Delete", DeleteFields(pairs[0])},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				Apply(hash, []Operation{test.operation}, Context{}, results)
			}
		})
	}
}

// newHash returns a record that holds the given alternating field names and values.
func newHash(pairs ...string) Record {
	contents, _ := appendMergedFields(nil, "", pairs)
	return (&state{contentType: TypeHash}).encode(string(contents))
}
