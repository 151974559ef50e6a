package clientapi

import (
	"slices"
	"strings"
)

// KeyScope is the set of the keys that start with one of some prefixes. The zero value has every key.
// Equal sets have equal values.
type KeyScope string

// AllKeys is the scope without a restriction.
const AllKeys KeyScope = ""

// prefixSeparator joins the sorted prefixes of a KeyScope.
const prefixSeparator = "\x00"

// NewKeyScope returns the scope of prefixes, none of which may contain a zero byte.
func NewKeyScope(prefixes ...string) KeyScope {
	var disjoint []string
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return KeyScope(strings.Join(disjoint, prefixSeparator))
}

// ListPrefixes returns at least one prefix. No key has two of them.
func (s KeyScope) ListPrefixes() []string { return strings.Split(string(s), prefixSeparator) }

// ContainsKey reports whether key is in s, and with it every key that starts with key.
func (s KeyScope) ContainsKey(key string) bool {
	for rest, hasMore := string(s), true; hasMore; {
		var prefix string
		if prefix, rest, hasMore = strings.Cut(rest, prefixSeparator); strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

// ContainsScope reports whether every key of other is in s.
func (s KeyScope) ContainsScope(other KeyScope) bool {
	return !slices.ContainsFunc(other.ListPrefixes(), func(prefix string) bool { return !s.ContainsKey(prefix) })
}

// NarrowPrefix returns a prefix, at least as long as prefix, of all keys of s that start with prefix.
func (s KeyScope) NarrowPrefix(prefix string) string {
	narrower := slices.DeleteFunc(s.ListPrefixes(), func(listed string) bool { return !strings.HasPrefix(listed, prefix) })
	if len(narrower) == 0 {
		return prefix
	}
	common := narrower[0]
	for !strings.HasPrefix(narrower[len(narrower)-1], common) {
		common = common[:len(common)-1]
	}
	return common
}
