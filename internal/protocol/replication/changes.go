package replication

import (
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file lets a scan find the keys that have changed, with work in proportion to the writes (F3, F5).

// TimeWindow has the write times above After and below Before, in Unix milliseconds. The zero TimeWindow has all.
type TimeWindow struct{ After, Before int64 }

// Code implements wire.Codable.
func (w *TimeWindow) Code(c *wire.Codec) {
	wire.Int(c, &w.After)
	wire.Int(c, &w.Before)
}

// IsZero reports whether the window has no limits.
func (w TimeWindow) IsZero() bool { return w == TimeWindow{} }

func (w TimeWindow) contains(writeTime int64) bool {
	return w.IsZero() || writeTime == versioned.UnconfirmedTime || w.After < writeTime && writeTime < w.Before
}

// A partition lists a write for every keysPerRecentChange of its keys, and at least minRecentChanges. A reader
// whose window begins before that list visits all keys, which are then at most twice that many for each write.
const keysPerRecentChange, minRecentChanges = 32, 32

// recentChanges lists the latest writes of a partition that the feed reads. It only saves a search of the index.
type recentChanges struct {
	// writes has the key of every copy whose time is above completeAfter, in order of arrival.
	writes        []recentWrite
	completeAfter int64
	maxCount      int
}

type recentWrite struct {
	key  string
	time int64
}

// add follows each mutation that stores a copy. r may be nil.
func (r *recentChanges) add(key string, writeTime int64) {
	if r == nil || writeTime <= r.completeAfter {
		return
	}
	if len(r.writes) >= r.maxCount {
		droppedCount := len(r.writes) - r.maxCount/2
		for _, dropped := range r.writes[:droppedCount] {
			r.completeAfter = max(r.completeAfter, dropped.time)
		}
		r.writes = slices.Delete(r.writes, 0, droppedCount)
	}
	r.writes = append(r.writes, recentWrite{strings.Clone(key), writeTime})
}

// visitCandidates calls visit at most once for each key, and at least for those in the window of request.
func (v *Voter) visitCandidates(request *ScanRequest, visit func(string, versioned.Header) bool) {
	partition, state := uint32(request.Partition), &v.partitions[request.Partition]
	if request.Changes.IsZero() {
		v.store.Range(partition, visit)
		return
	}
	summary := v.store.GetSummary(partition)
	if state.recentChanges == nil {
		state.recentChanges = &recentChanges{completeAfter: summary.NewestTime}
	}
	recent := state.recentChanges
	if recent.maxCount = max(int(summary.KeyCount)/keysPerRecentChange, minRecentChanges); request.Changes.After < recent.completeAfter || summary.UnconfirmedCount > 0 {
		v.store.Range(partition, visit)
		return
	}
	var keys []string
	for _, write := range recent.writes {
		if write.time > request.Changes.After {
			keys = append(keys, write.key)
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		if header, found := v.store.GetHeader(partition, key); found {
			visit(key, header)
		}
	}
}

// ListUnchangedPartitions returns those from first to before end, of any shard, of which this node is a voter,
// and has no write after the given time. Before format 7 it must also have every committed write (F5).
func (v *Voter) ListUnchangedPartitions(first, end clustermap.PartitionID, after int64) clustermap.PartitionSet {
	return clustermap.MakeComplementSet(len(v.partitions), func(yield func(clustermap.PartitionID) bool) {
		for index, configuration := range v.clusterMap.Partitions {
			partition := clustermap.PartitionID(index)
			hasNoChange := first <= partition && partition < end && configuration.IsPlaced() &&
				(configuration.IsSoleSource(v.member) || v.clusterMap.HasUnconfirmedCopies() && clustermap.HasReplica(configuration.Voters, v.self)) &&
				!v.store.GetSummary(uint32(partition)).HasChangeAfter(after)
			if !hasNoChange && !yield(partition) {
				return
			}
		}
	})
}

// selectValueSource returns a voter that has every committed write if scanning reads changes, and otherwise 0.
func (c *Client) selectValueSource(scanning *request) clustermap.Incarnation {
	if scanning.scan.options.Changes.IsZero() {
		return 0
	}
	return c.findBestSoleSource(c.getConfiguration(scanning), uint64(scanning.partition), func(clustermap.Incarnation) bool { return false })
}
