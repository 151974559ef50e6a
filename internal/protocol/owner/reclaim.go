package owner

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/support/collections"
	"github.com/roamkv/roamkv/internal/support/prefetch"
)

// This file takes back the held records that nobody has owned since an expulsion, a partition
// at a time, with neither a load nor a write (H27). The other handles resume (H6).

const (
	// reclaimVersion is the first format with lookup.Reclaim.
	reclaimVersion = 6
	// minPageWeight is the least that a page counts towards Config.MaxReclaimedKeys.
	minPageWeight = 32
	// A slow node begins with minReclaimWindow keys. An answer within maxPromptReclaim widens that, and a later one narrows it.
	minReclaimWindow, maxPromptReclaim = 256, 250 * time.Millisecond
)

// reclaimer has what the shard has yet to reclaim.
type reclaimer struct {
	*shardState
	handles *handleTable
	owner   reclaimingOwner

	unsent []formerPartition
	// pages await their answers, and weight is their share of window, which is at most Config.MaxReclaimedKeys.
	pages          []*reclaimPage
	weight, window int
	// progressAt is startedAt, or the monotonic time of the last answer that was not too early.
	startedAt, progressAt time.Duration
	// pausedUntil follows an answer that was too early.
	pausedUntil time.Duration
}

// reclaimingOwner is what the reclaimer needs of its shard.
type reclaimingOwner interface {
	addEntry(key string, sequence uint64) *entry
	setCommitted(*entry, *versioned.Copy)
	isDraining() bool
}

// formerPartition is one partition of an ended incarnation's table.
type formerPartition struct {
	former *formerHandles
	id     clustermap.PartitionID
}

type reclaimPage struct {
	formerPartition
	requestID, term uint64
	home            clustermap.Incarnation
	// entries are those of the former table. One that has lost its handle since is no longer claimed.
	entries []*entry
	timer   lookup.RetryTimer
	sentAt  time.Duration
}

func (p *reclaimPage) getWeight() int { return max(len(p.entries), minPageWeight) }

// planReclaims precedes the installation of first, the incarnation's first map.
func (r *reclaimer) planReclaims(first *clustermap.Map, now time.Duration) {
	if r.startedAt, r.progressAt = now, now; r.config.MaxReclaimedKeys == 0 || first.GetFormatVersion() < reclaimVersion {
		return
	}
	if r.window = r.config.MaxReclaimedKeys; r.isSlow(first) {
		r.window = min(r.window, minReclaimWindow)
	}
	for _, former := range r.handles.unverified.former {
		for id, entries := range former.entries.byPartition {
			if len(entries) > 0 {
				r.unsent = append(r.unsent, formerPartition{former, clustermap.PartitionID(id)})
			}
		}
	}
}

// getListingLimit returns how many entries of former incarnations the sweep may visit in a tick. One that is listed cannot be reclaimed.
func (r *reclaimer) getListingLimit() int {
	if r.isActive() {
		return 0
	}
	return r.config.MaxKeysPerMessage
}

func (r *reclaimer) isActive() bool { return len(r.unsent)+len(r.pages) > 0 }

// removePages removes the pages that match, and returns the last of them or nil.
func (r *reclaimer) removePages(matches func(*reclaimPage) bool) (removed *reclaimPage) {
	r.pages = slices.DeleteFunc(r.pages, func(page *reclaimPage) bool {
		if !matches(page) {
			return false
		}
		removed, r.weight = page, r.weight-page.getWeight()
		return true
	})
	return removed
}

// tick leaves the handles of lost pages to the sweep. A slow reclaim goes on, since their resumes would cost far more.
func (r *reclaimer) tick() {
	now := r.now.Monotonic
	if !r.isActive() {
		return
	}
	if r.owner.isDraining() {
		r.unsent, r.pages, r.weight = nil, nil, 0
		return
	}
	r.removePages(func(page *reclaimPage) bool {
		isLost := page.timer.IsDue(now, r.host, page.home)
		if isLost {
			r.listHandles(page)
		}
		return isLost
	})
	r.sendReclaims()
}

// listHandles passes the handles of lost to the sweep at once, since a blocked log keeps other pages pending for any time (L10).
func (r *reclaimer) listHandles(lost *reclaimPage) {
	for _, e := range lost.entries {
		if e.handle != nil {
			r.handles.unverified.listEntry(lost.former, e)
		}
	}
}

func (r *reclaimer) sendReclaims() {
	for visitCount := 0; len(r.unsent) > 0 && r.weight < r.window && visitCount < r.config.MaxReclaimedKeys && r.now.Monotonic >= r.pausedUntil; {
		next := collections.TakeFirst(&r.unsent)
		entries := slices.Clone(next.former.entries.listPartition(next.id))
		visitCount += len(entries)
		entries = slices.DeleteFunc(entries, func(e *entry) bool {
			// The next owner must adopt the events in a write (N11).
			isExcluded := e.handle == nil || e.hasEvents || e.storage != stored || r.clusterMap.Partitions[next.id].Home == 0
			if isExcluded {
				r.handles.unverified.listEntry(next.former, e)
			}
			return isExcluded
		})
		for chunk := range slices.Chunk(entries, r.config.MaxKeysPerMessage) {
			r.sendReclaim(next, chunk)
		}
	}
}

func (r *reclaimer) sendReclaim(claimed formerPartition, entries []*entry) {
	former, current := claimed.former, r.clusterMap.Partitions[claimed.id]
	page := &reclaimPage{formerPartition: claimed, requestID: r.allocateID(), term: current.HomeTerm, home: current.Home, entries: entries, sentAt: r.now.Monotonic}
	page.timer.Schedule(r.now.Monotonic, r.config.getBackoff())
	r.pages, r.weight = append(r.pages, page), r.weight+page.getWeight()
	last := former.clusterMap.Partitions[claimed.id]
	r.host.Send(page.home, &lookup.Reclaim{
		ID: page.requestID, Partition: claimed.id, Term: page.term, Former: former.self,
		WasHome: last.Home == former.self && last.HomeTerm+1 == page.term, Claims: makeClaims(entries),
	})
}

func (r *reclaimer) handleAnswer(message *lookup.ReclaimAnswer) {
	page := r.removePages(func(page *reclaimPage) bool { return page.requestID == message.ID })
	switch {
	case page == nil || r.owner.isDraining():
		return
	case message.IsTooEarly:
		// The repeats become rarer while no home is ready.
		r.pausedUntil = r.now.Monotonic + max(min((r.now.Monotonic-r.progressAt)/checkAgeDivisor, r.config.MaxRetryInterval), 1)
		if !slices.Contains(r.unsent, page.formerPartition) {
			r.unsent = append(r.unsent, page.formerPartition)
		}
		return
	}
	r.progressAt, r.pausedUntil = r.now.Monotonic, 0
	r.adjustWindow(page)
	// The node's report to a later home has not listed these records (O8).
	isValid := len(message.Sequences) == len(page.entries) && page.term == r.clusterMap.Partitions[page.id].HomeTerm
	// The disks may lack a kept copy after a loss, also one of the former incarnation's log (R24).
	isValid = isValid && r.clusterMap.GetLossEpoch() <= page.former.clusterMap.Epoch
	prefetchEntries(page.entries)
	for index, e := range page.entries {
		switch {
		case e.handle == nil:
		case isValid && message.Sequences[index] != 0:
			r.restoreEntry(page.former, e, message.Sequences[index])
		default:
			r.handles.unverified.listEntry(page.former, e)
		}
	}
	if r.sendReclaims(); !r.isActive() {
		r.config.Logger.Info("handles reclaimed", "shard", r.config.Shard.Index, "count", r.stats.ReclaimedHandles,
			"unverified_count", r.handles.unverified.count(), "duration", r.now.Monotonic-r.startedAt)
	}
}

// adjustWindow keeps the queue on a narrow link short, or the node would be expelled again (D7).
func (r *reclaimer) adjustWindow(answered *reclaimPage) {
	if r.now.Monotonic-answered.sentAt <= maxPromptReclaim {
		r.window += answered.getWeight()
	} else if r.isSlow(r.clusterMap) {
		r.window = max(r.window-answered.getWeight()/2, minReclaimWindow)
	}
	r.window = min(r.window, r.config.MaxReclaimedKeys)
}

// prefetchEntries overlaps the cache misses of restoreEntry, which are most of its cost.
func prefetchEntries(entries []*entry) {
	for _, e := range entries {
		prefetch.Object(e)
	}
	for _, e := range entries {
		if e.handle != nil {
			prefetch.Object(e.handle)
			prefetch.String(e.key, len(e.key))
			prefetch.String(string(e.readable.get()), 1)
		}
	}
}

// restoreEntry takes the record and the handle of kept like a handover from former.
func (r *reclaimer) restoreEntry(former *formerHandles, kept *entry, sequence uint64) {
	e := r.owner.addEntry(kept.key, sequence)
	e.inheritance = kept.inheritance
	r.owner.setCommitted(e, new(kept.getCommitted()))
	r.handles.attachHandle(e, r.handles.unverified.takeFormerHandle(former, kept))
	r.stats.ResumedHandles++
	r.stats.ReclaimedHandles++
}

// cancelReclaim precedes each statement that the node does not hold key. Its home may have just listed it
// here, and may now give it to another node, so a delayed answer must not bring it (O5).
func (r *reclaimer) cancelReclaim(key string) { r.handles.unverified.findKey(key) }
