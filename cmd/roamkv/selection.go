package main

import (
	"fmt"
	"slices"
	"strings"
)

// keySelection has the --key and --prefix flags of a restore, and tracks which have matched.
type keySelection struct {
	keys, prefixes               []string
	matchedKeys, matchedPrefixes map[string]bool
}

func newKeySelection() *keySelection {
	return &keySelection{matchedKeys: map[string]bool{}, matchedPrefixes: map[string]bool{}}
}

func (s *keySelection) matchKey(key string) (isMatch bool) {
	if slices.Contains(s.keys, key) {
		s.matchedKeys[key], isMatch = true, true
	}
	for _, prefix := range s.prefixes {
		if strings.HasPrefix(key, prefix) {
			s.matchedPrefixes[prefix], isMatch = true, true
		}
	}
	return isMatch
}

func (s *keySelection) checkAllMatched() error {
	unmatched := slices.Concat(listUnmatchedFlags("key", s.keys, s.matchedKeys), listUnmatchedFlags("prefix", s.prefixes, s.matchedPrefixes))
	if len(unmatched) > 0 {
		return fmt.Errorf("the backup has no record for %s", strings.Join(unmatched, ", "))
	}
	return nil
}

func listUnmatchedFlags(flagName string, values []string, isMatched map[string]bool) (flags []string) {
	for _, value := range values {
		if !isMatched[value] {
			flags = append(flags, fmt.Sprintf("--%s %q", flagName, value))
		}
	}
	return flags
}
