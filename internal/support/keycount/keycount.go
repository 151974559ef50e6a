// Package keycount finds the keys to which something happens most often, and limits the log records about them.
package keycount

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// keyCountPeriod is the time after which counts become the previous ones.
	keyCountPeriod = 30 * time.Second
	// maxCountedKeys bounds one period's keys. A home of the fleet sees 2,500.
	maxCountedKeys = 1 << 13
)

// FrequentKey is a key and how often something has happened to it in the last 30 to 60 seconds.
type FrequentKey struct {
	Key   string
	Count int
	// LastError is set for a key whose requests fail.
	LastError error
}

// Counter finds the most frequent keys in bounded memory, with the algorithm of Misra and
// Gries. A count is too low by at most the total over maxCountedKeys. Its zero value is empty.
type Counter struct {
	current, previous map[string]FrequentKey
	period            int64
}

func (c *Counter) advance(now time.Duration) {
	period := int64(now / keyCountPeriod)
	if period == c.period && c.current != nil {
		return
	}
	if c.previous = nil; period == c.period+1 {
		c.previous = c.current
	}
	c.current, c.period = map[string]FrequentKey{}, period
}

// Add returns the new count of key.
func (c *Counter) Add(key string, err error, now time.Duration) int {
	c.advance(now)
	counted, isCounted := c.current[key]
	switch {
	case isCounted:
	case len(c.current) < maxCountedKeys:
		counted.Key = strings.Clone(key)
	default:
		c.decrementAll()
		return 0
	}
	c.current[counted.Key] = FrequentKey{counted.Key, counted.Count + 1, err}
	return counted.Count + 1 + c.previous[key].Count
}

func (c *Counter) decrementAll() {
	for key, counted := range c.current {
		if counted.Count--; counted.Count == 0 {
			delete(c.current, key)
		} else {
			c.current[key] = counted
		}
	}
}

// ListMostFrequent returns up to limit keys that have at least minCount, the most frequent first.
func (c *Counter) ListMostFrequent(minCount, limit int, now time.Duration) (keys []FrequentKey) {
	c.advance(now)
	totals := maps.Clone(c.current)
	for key, earlier := range c.previous {
		if _, isCurrent := totals[key]; !isCurrent {
			totals[key] = earlier
			continue
		}
		totals[key] = FrequentKey{key, earlier.Count + totals[key].Count, totals[key].LastError}
	}
	maps.DeleteFunc(totals, func(_ string, counted FrequentKey) bool { return counted.Count < minCount })
	return Merge(slices.Collect(maps.Values(totals)), nil, limit)
}

// Merge returns up to limit of the keys in first and second, which must differ, the most frequent first.
func Merge(first, second []FrequentKey, limit int) []FrequentKey {
	keys := slices.Concat(first, second)
	slices.SortFunc(keys, func(a, b FrequentKey) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Key, b.Key)) })
	return keys[:min(len(keys), limit)]
}

// keyLogInterval is the least time between two log records of one kind.
const keyLogInterval = 10 * time.Second

// LogLimiter limits the log records of one kind.
type LogLimiter struct{ nextAt time.Duration }

// AllowRecord reports whether a record may be logged at now, and then counts it.
func (l *LogLimiter) AllowRecord(now time.Duration) bool {
	isAllowed := now >= l.nextAt
	if isAllowed {
		l.nextAt = now + keyLogInterval
	}
	return isAllowed
}
