package simulator

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/feed"
)

// This file reads the change feed, and checks its pages.

// feedRate is the share of the schedules with overlapping faults that have a reader.
const feedRate = 0.5

// feedPosition is the state of a reader after one page.
type feedPosition struct {
	cursor    string
	watermark time.Time
	// covered has the highest version of each key that the reader has received, or that preceded its first cursor.
	covered map[string]versioned.Version
	// expected is nil between rounds, and otherwise has the commits from before the round.
	expected map[string]versioned.Version
}

// feedReader follows the feed through random nodes, and sometimes returns to an earlier cursor.
type feedReader struct {
	*workload
	position, earlier feedPosition
	// returned has the highest version of each key in any page.
	returned map[string]versioned.Version
	// attempt rises with every read, which abandons the previous one.
	attempt    int
	roundCount int
	lastErr    error
	isStopping bool
}

func newFeedReader(w *workload) *feedReader {
	return &feedReader{workload: w, returned: map[string]versioned.Version{}}
}

func startFeedReader(w *workload) *feedReader {
	r := newFeedReader(w)
	r.readNextPage(nil)
	return r
}

// readNextPage usually stays on previous, which may be nil.
func (r *feedReader) readNextPage(previous *process) {
	r.attempt++
	attempt, p, lease := r.attempt, previous, r.settings.leaseDuration
	if p == nil || p.isDead || r.drawChance(0.3) {
		p = r.drawProcess()
	}
	continueAfter := func(delay time.Duration, next *process) {
		r.schedule(delay, func() {
			if r.attempt == attempt {
				r.readNextPage(next)
			}
		})
	}
	if p == nil {
		continueAfter(tickInterval, nil)
		return
	}
	if !r.isStopping && r.drawChance(0.05) {
		r.position = r.earlier
	} else if r.drawChance(0.2) {
		r.earlier = r.position
	}
	timeout := 2 * lease
	if r.isStopping {
		timeout = verificationTimeout / 8
	}
	continueAfter(4*timeout, nil) // The process may crash or pause.
	r.readPage(p, drawOne(r.random, 1, 2, 100), timeout, func(*feed.Page) {
		continueAfter(tickInterval+r.drawSkewedDuration(2*lease), p)
	})
}

// readPage checks and adopts the next page, and then calls then, with nil after an error.
func (r *feedReader) readPage(p *process, count int, timeout time.Duration, then func(*feed.Page)) {
	attempt, start, returnedBefore := r.attempt, r.position, maps.Clone(r.returned)
	if start.expected == nil {
		start.expected = map[string]versioned.Version{}
		for key, header := range r.invariants.commits {
			start.expected[key] = header.Version
		}
		r.expectSpreadVersions(start.expected)
	}
	var read *feed.Read
	advance := func() {
		if r.attempt != attempt || !read.Advance() {
			return
		}
		// The commits of this step are recorded when it ends.
		r.schedule(0, func() {
			if r.attempt != attempt {
				return
			}
			page, err := read.GetResult()
			if r.lastErr = err; err != nil {
				r.handleError(p, err)
				then(nil)
				return
			}
			r.checkPage(p, start, &page, returnedBefore)
			then(&page)
		})
	}
	read = p.core.GetFeedReader().StartRead(feed.Request{Cursor: start.cursor, Count: count}, timeout, func() {
		r.schedule(0, func() { p.runStep(advance) })
	})
	p.runStep(advance)
}

func (r *feedReader) handleError(p *process, err error) {
	r.tracef("%s fails to read changes: %v", p.node.name, err)
	switch {
	case errors.Is(err, feed.ErrGap):
		r.counters["gaps of the feed"]++
		r.position, r.roundCount = feedPosition{}, 0
		if r.invariants.newest.Settings.FeedResetEpoch != 0 {
			clear(r.returned) // Writes may have been lost.
		}
	case errors.Is(err, feed.ErrInvalid):
		p.failRule("F3", "refused its own cursor: %v", err)
	}
}

func (r *feedReader) checkPage(p *process, start feedPosition, page *feed.Page, returnedBefore map[string]versioned.Version) {
	r.tracef("%s returns changes up to %d, caught up %t: %+v", p.node.name, page.Watermark.UnixMilli(), page.IsCaughtUp, page.Changes)
	next := feedPosition{cursor: page.Next, watermark: page.Watermark, covered: maps.Clone(start.covered), expected: start.expected}
	if start.cursor == "" {
		next.covered = r.listStoredVersions()
	}
	for _, change := range page.Changes {
		r.counters["changes of the feed"]++
		if change.Version.Compare(returnedBefore[change.Key]) < 0 {
			p.failRule("F4", "returned %+v of %q after %+v", change.Version, change.Key, returnedBefore[change.Key])
		}
		r.checkChange(p, &change)
		next.covered[change.Key] = selectHigher(next.covered[change.Key], change.Version)
		r.returned[change.Key] = selectHigher(r.returned[change.Key], change.Version)
	}
	if page.IsCaughtUp {
		for _, key := range slices.Sorted(maps.Keys(next.expected)) {
			if next.covered[key].Compare(next.expected[key]) < 0 && !r.isUnwritten(key, next.expected[key]) {
				p.failRule("F3", "ended a round with %+v of %q, although %+v had committed before it", next.covered[key], key, next.expected[key])
			}
		}
		r.counters["rounds of the feed"]++
		next.expected, r.roundCount = nil, r.roundCount+1
	}
	r.position = next
}

// expectSpreadVersions adds each version that all voters hold, which a scan would return even if it never committed (F8).
func (r *feedReader) expectSpreadVersions(expected map[string]versioned.Version) {
	newest := r.invariants.newest
	// An earlier format marks nothing, and only the end of a copy may reset the cursors.
	for _, earlier := range r.invariants.maps {
		if !earlier.HasUnconfirmedCopies() {
			return
		}
	}
	for stored, copied := range r.invariants.versions {
		partition := newest.Partitions[newest.HashKey(stored.Key)]
		if len(partition.ClosedSets) == 0 && !copied.Tombstone && !slices.ContainsFunc(partition.Voters, func(voter clustermap.Replica) bool {
			p := r.invariants.incarnations[voter.Incarnation]
			if p == nil || p.isDead {
				return true
			}
			held, _ := p.disk.getHeader(newest, stored.Key)
			return held.Version != stored.Version
		}) {
			expected[stored.Key] = selectHigher(expected[stored.Key], stored.Version)
		}
	}
}

func selectHigher(a, b versioned.Version) versioned.Version {
	return slices.MaxFunc([]versioned.Version{a, b}, versioned.Version.Compare)
}

// listStoredVersions returns the highest version of each key that has committed or reached a voter.
func (r *feedReader) listStoredVersions() map[string]versioned.Version {
	highest := map[string]versioned.Version{}
	for key, header := range r.invariants.commits {
		highest[key] = header.Version
	}
	for stored := range r.invariants.versions {
		highest[stored.Key] = selectHigher(highest[stored.Key], stored.Version)
	}
	return highest
}

// isUnwritten reports whether version, or a later one, is the tombstone that a read of an absent key has stored (O17).
func (r *feedReader) isUnwritten(key string, version versioned.Version) bool {
	for stored, copied := range r.invariants.versions {
		if stored.Key == key && stored.Version.Compare(version) >= 0 && copied.Tombstone &&
			getRecord(&copied.Copy).Revision() == (versioned.Version{}) && copied.getMetadata().Token.Token == 0 {
			return true
		}
	}
	return false
}

// checkChange asserts that change has committed or is certain to, and is the state of its version (F4).
func (r *feedReader) checkChange(p *process, change *feed.Change) {
	if change.Version.Compare(r.invariants.commits[change.Key].Version) > 0 {
		r.invariants.checkReadQuorums("F4", change.Key, change.Version)
	}
	stored := r.invariants.findVersion(change.Key, change.Version)
	if stored == nil {
		return
	}
	if change.Record != getRecord(&stored.Copy) || change.Token != stored.getMetadata().Token.Token || change.IsHeld != (stored.getHolder() != 0) {
		p.failRule("F4", "returned %+v, but that version is %+v", *change, stored.Copy)
	}
}

// finishRounds requires the reader to finish two more rounds on a healthy cluster, and stops it.
func (r *feedReader) finishRounds() {
	r.isStopping, r.roundCount = true, 0
	r.waitUntil(verificationTimeout, func() error {
		if r.roundCount < 2 && r.invariants.newest.HasWriteTimes() {
			return errors.Join(errors.New("F2: the feed makes no progress"), r.lastErr)
		}
		return nil
	})
	r.attempt++
}
