package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntersectionHasTheKeysOfBothSides(t *testing.T) {
	texts := []string{"a", "ab", "abc", "b", "ba", "c"}
	selections := []Selection{{}, {Keys: []string{"ab"}}, {Prefixes: []string{"a"}}, {Keys: []string{"b", "c"}, Prefixes: []string{"abc"}}}
	for _, selection := range selections {
		for _, prefixes := range [][]string{nil, {"a"}, {"ab", "ba"}, {"c"}} {
			common, found := selection.intersectPrefixes(prefixes)
			isWithin := true
			for _, key := range texts {
				hasPrefix := prefixes == nil || hasAnyPrefix(key, prefixes)
				require.Equal(t, selection.ContainsKey(key) && hasPrefix, found && common.ContainsKey(key), "%v %q %q", selection, prefixes, key)
				isWithin = isWithin && (hasPrefix || !selection.ContainsKey(key))
			}
			require.Equal(t, isWithin, selection.isWithin(prefixes), "%v %q", selection, prefixes)
		}
	}
}
