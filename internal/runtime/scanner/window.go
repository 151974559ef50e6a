package scanner

import (
	"cmp"
	"time"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

const (
	// maxWindowSize is half of the scans that a voter queues.
	maxWindowSize = 512
	// minWindowSize pages of any size may be in progress.
	minWindowSize = 8
	// maxWindowGrowth limits the error of an estimate from few pages.
	maxWindowGrowth = 8
	// targetRoundBytes is what minWindowSize full pages have.
	targetRoundBytes = 1 << 20
	// A round should take at most twice as long as the fastest one, or this long.
	minTargetRoundDuration = 250 * time.Millisecond
	// entryOverheadBytes is the memory of an entry without its key and value.
	entryOverheadBytes = 128
)

// Window chooses how many partitions a scan reads at once, in one round (B8). Keys spread evenly over
// partitions, so a round predicts the next. The zero Window begins with one partition.
type Window struct {
	size         int
	fastestRound time.Duration
}

// GetSize returns the number of partitions of the next round.
func (w *Window) GetSize() int { return max(w.size, 1) }

// RecordRound follows a round that has read byteCount bytes, by MeasurePage, from partitionCount partitions.
func (w *Window) RecordRound(partitionCount, byteCount int, duration time.Duration) {
	duration = max(duration, time.Microsecond)
	w.fastestRound = min(cmp.Or(w.fastestRound, duration), duration)
	// The fastest round stands for the round trip, which does not grow with the window.
	byDuration := float64(max(w.fastestRound, minTargetRoundDuration-w.fastestRound)) / float64(duration-w.fastestRound+1)
	byBytes := targetRoundBytes / float64(byteCount+1)
	w.size = min(max(int(float64(partitionCount)*min(byDuration, byBytes, maxWindowGrowth)), minWindowSize), maxWindowSize)
}

// LimitToKeys shrinks the next round to the partitions that probably have missingKeyCount
// keys, given that partitionCount partitions have had foundKeyCount.
func (w *Window) LimitToKeys(missingKeyCount int64, foundKeyCount, partitionCount int) {
	if foundKeyCount > 0 {
		w.size = int(min(float64(w.size), 1+float64(missingKeyCount)*float64(partitionCount)/float64(foundKeyCount)))
	}
}

// MeasurePage returns about the memory of page.
func MeasurePage(page *replication.ScanPage) (byteCount int) {
	for _, entries := range [...][]replication.Entry{page.Entries, page.Retained} {
		for index := range entries {
			byteCount += entryOverheadBytes + len(entries[index].Key) + len(entries[index].Copy.Value)
		}
	}
	return byteCount
}
