package backup

import (
	"fmt"
	"slices"
	"strings"
)

// Selection names the keys of a restore. The zero value has every key.
type Selection struct {
	Keys, Prefixes []string
}

// HasAllKeys reports whether s is the zero value.
func (s Selection) HasAllKeys() bool { return len(s.Keys)+len(s.Prefixes) == 0 }

// ContainsKey reports whether key is selected.
func (s Selection) ContainsKey(key string) bool {
	return s.HasAllKeys() || slices.Contains(s.Keys, key) || hasAnyPrefix(key, s.Prefixes)
}

func hasAnyPrefix(key string, prefixes []string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// intersectPrefixes returns the keys of s that have one of prefixes, or false if there can be none. Nil prefixes have every key.
func (s Selection) intersectPrefixes(prefixes []string) (common Selection, found bool) {
	switch {
	case prefixes == nil:
		return s, true
	case s.HasAllKeys():
		return Selection{Prefixes: prefixes}, true
	}
	keepMatches := func(texts, prefixes []string) []string {
		return slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return !hasAnyPrefix(text, prefixes) })
	}
	common = Selection{keepMatches(s.Keys, prefixes), slices.Concat(keepMatches(s.Prefixes, prefixes), keepMatches(prefixes, s.Prefixes))}
	slices.Sort(common.Prefixes)
	common.Prefixes = slices.Compact(common.Prefixes)
	return common, !common.HasAllKeys()
}

// isWithin reports whether every key of s has one of prefixes. Nil prefixes have every key.
func (s Selection) isWithin(prefixes []string) bool {
	isOutside := func(text string) bool { return !hasAnyPrefix(text, prefixes) }
	return prefixes == nil || !s.HasAllKeys() && !slices.ContainsFunc(slices.Concat(s.Keys, s.Prefixes), isOutside)
}

// clone returns a copy for removeMatches.
func (s Selection) clone() Selection {
	return Selection{slices.Clone(s.Keys), slices.Clone(s.Prefixes)}
}

// removeMatches removes the elements of s that select key.
func (s *Selection) removeMatches(key string) {
	s.Keys = slices.DeleteFunc(s.Keys, func(candidate string) bool { return candidate == key })
	s.Prefixes = slices.DeleteFunc(s.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// FormatFlags returns the selection as the flags of 'roamkv restore'.
func (s Selection) FormatFlags() string {
	var flags []string
	for _, key := range s.Keys {
		flags = append(flags, fmt.Sprintf("--key %q", key))
	}
	for _, prefix := range s.Prefixes {
		flags = append(flags, fmt.Sprintf("--prefix %q", prefix))
	}
	return strings.Join(flags, ", ")
}
