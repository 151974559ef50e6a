package ownerlog

import (
	"maps"
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/sharding"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// Tails holds what a home has been told of the sealed logs, until they are removed (L9).
// A tail never changes, so it outlasts home terms, and its pages may come from any holders.
type Tails struct {
	clusterMap *clustermap.Map
	host       Host
	shard      sharding.Assignment
	// reported has the partitions for which each log's tail has arrived in full.
	reported map[clustermap.LogID]map[clustermap.PartitionID]bool
	entries  map[string]grantedEntries
}

// NewTails returns the Tails of one shard of an incarnation.
func NewTails(shard sharding.Assignment, clusterMap *clustermap.Map, host Host) *Tails {
	return &Tails{
		clusterMap: clusterMap, host: host, shard: shard,
		reported: map[clustermap.LogID]map[clustermap.PartitionID]bool{}, entries: map[string]grantedEntries{},
	}
}

// InstallMap forgets the logs that clusterMap has removed.
func (t *Tails) InstallMap(clusterMap *clustermap.Map) {
	t.clusterMap = clusterMap
	previousCount := len(t.reported)
	maps.DeleteFunc(t.reported, func(id clustermap.LogID, _ map[clustermap.PartitionID]bool) bool {
		return clusterMap.FindLog(id) == nil
	})
	if len(t.reported) == previousCount {
		return
	}
	kept := map[string]grantedEntries{}
	for key, granted := range t.entries {
		if granted = slices.DeleteFunc(granted, func(g grantedPayload) bool { return t.reported[g.log] == nil }); len(granted) > 0 {
			kept[key] = granted
		}
	}
	t.entries = kept
}

// HandleReport stores the shard's part of a page, and reports whether that has completed a partition's tail.
// Each shard gets the page in turn, and the last acknowledges it.
func (t *Tails) HandleReport(from clustermap.Incarnation, report *TailReport) (hasNewTail bool) {
	if t.clusterMap.FindLog(report.Log) == nil {
		return false
	}
	if t.reported[report.Log] == nil {
		t.reported[report.Log] = map[clustermap.PartitionID]bool{}
	}
	reported := t.reported[report.Log]
	for _, record := range report.Records {
		if !t.shard.HasPartition(t.clusterMap.HashKey(record.Key)) {
			continue
		}
		if known := t.entries[record.Key]; !slices.ContainsFunc(known, func(g grantedPayload) bool { return g.log == report.Log }) {
			t.entries[record.Key] = append(known, grantedPayload{report.Log, record.Payload})
		}
	}
	for _, partition := range report.Partitions {
		if t.shard.HasPartition(partition) {
			hasNewTail, reported[partition] = hasNewTail || !reported[partition], true
		}
	}
	if t.shard.IsLast() {
		t.host.Send(from, wire.DataLane, &report.TailReply)
	}
	return hasNewTail
}

// AwaitsTail reports whether a log of owner, which has been expelled, may have writes of
// partition that this node does not know (L10).
func (t *Tails) AwaitsTail(owner clustermap.Incarnation, partition clustermap.PartitionID) bool {
	return slices.ContainsFunc(t.clusterMap.ListLogs(owner), func(log clustermap.Log) bool { return !t.reported[log.ID][partition] })
}

// EncodeEntries returns what a grant of key must carry to ApplyGrant. It is usually empty.
func (t *Tails) EncodeEntries(key string) string {
	granted := t.entries[key]
	if granted == nil {
		return ""
	}
	return string(wire.Append(nil, new(granted)))
}
