package feed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
	"github.com/roamkv/roamkv/internal/protocol/session"
)

const (
	// A page first scans initialScanCount partitions at once, unless the previous page has shown how many
	// it needs. That grows by scanGrowthFactor while it has space, up to maxScanCount.
	initialScanCount, scanGrowthFactor, maxScanCount = 16, 8, 512
	// A page aims to be targetFill full, since what exceeds it is read again. From minFill on, it takes no further partitions.
	minFill, targetFill = 0.5, 0.9
)

// partitionScan has the changes of one partition that a page has read so far, in order of their keys.
type partitionScan struct {
	partition clustermap.PartitionID
	afterKey  string
	isDone    bool
	changes   []Change
	byteCount int
	// result and err are set by the latest call of Host.Scan.
	result *replication.ScanPage
	err    error
}

// pageBuilder scans many partitions at once, and returns a prefix of their changes, so that one position continues it.
type pageBuilder struct {
	start     *cursor
	names     *holderNames
	scope     clientapi.KeyScope
	unchanged clustermap.PartitionSet
	maxCount  int
	// expectedPartitionCount is 0 if it is unknown.
	expectedPartitionCount int

	scans []*partitionScan
	// nextPartition follows those of scans.
	nextPartition clustermap.PartitionID
	// excludedBytes is the size of the entries that were read, but are outside scope.
	excludedBytes int
}

// planScans returns the partitions to scan next, or none if the page is complete.
func (b *pageBuilder) planScans() (planned []*partitionScan) {
	changeCount, byteCount := 0, 0
	for _, scan := range b.scans {
		if changeCount, byteCount = changeCount+len(scan.changes), byteCount+scan.byteCount; b.measureFill(changeCount, byteCount) >= 1 {
			return planned
		}
		if !scan.isDone {
			planned = append(planned, scan)
		}
	}
	fill := b.measureFill(changeCount, byteCount)
	if len(planned) > 0 || fill >= minFill {
		return planned
	}
	count := cmp.Or(scanGrowthFactor*len(b.scans), b.expectedPartitionCount, min(initialScanCount, b.maxCount))
	if fill > 0 {
		count = min(count, 1+int(float64(len(b.scans))*(targetFill-fill)/fill))
	}
	for ; b.skipUnchanged() && len(planned) < min(count, b.getMaxScanCount()); b.nextPartition++ {
		scan := &partitionScan{partition: b.nextPartition}
		if scan.partition == b.start.partition {
			scan.afterKey = b.start.lastKey
		}
		planned = append(planned, scan)
	}
	b.scans = append(b.scans, planned...)
	return planned
}

// getMaxScanCount limits a batch of scans to about a page of the entries that addEntry discards.
func (b *pageBuilder) getMaxScanCount() int {
	if b.excludedBytes == 0 {
		return maxScanCount
	}
	return min(maxScanCount, 1+len(b.scans)*FullPageBytes/b.excludedBytes)
}

// skipUnchanged advances nextPartition to one that may have changed, and reports whether there is any.
func (b *pageBuilder) skipUnchanged() bool {
	for b.nextPartition < b.start.partitions.End && b.unchanged.Contains(b.nextPartition) {
		b.nextPartition++
	}
	return b.nextPartition < b.start.partitions.End
}

// measureFill returns 1 for a page that is just full.
func (b *pageBuilder) measureFill(changeCount, byteCount int) float64 {
	return max(float64(changeCount)/float64(b.maxCount), float64(byteCount)/FullPageBytes)
}

// addResults follows the end of the planned scans.
func (b *pageBuilder) addResults(current *clustermap.Map) error {
	for _, scan := range b.scans {
		if scan.err != nil {
			return fmt.Errorf("scan partition %d: %w", scan.partition, scan.err)
		}
		if scan.result == nil {
			continue
		}
		entries := scan.result.Entries
		scan.afterKey, scan.isDone, scan.result = scan.result.NextKey, scan.result.Done, nil
		slices.SortFunc(entries, func(a, b replication.Entry) int { return strings.Compare(a.Key, b.Key) })
		for index := range entries {
			if err := b.addEntry(scan, &entries[index], current); err != nil {
				return fmt.Errorf("the stored record of the key %.256q is invalid: %w", entries[index].Key, err)
			}
		}
	}
	return nil
}

func (b *pageBuilder) addEntry(scan *partitionScan, entry *replication.Entry, current *clustermap.Map) error {
	// A scan cannot start after the empty key.
	isReturned := b.start.hasKey && scan.partition == b.start.partition && entry.Key <= b.start.lastKey
	// An owner describes a key that nobody has written without a time (F1).
	if isReturned || entry.Copy.Time == 0 {
		return nil
	}
	if !b.scope.ContainsKey(entry.Key) {
		b.excludedBytes += len(entry.Key) + len(entry.Copy.Value)
		return nil
	}
	token, err := owner.DecodeToken(entry.Copy.Metadata)
	change := Change{Key: entry.Key, Record: record.Record(entry.Copy.Value), Version: entry.Copy.Version, Time: clustermap.ToClusterTime(entry.Copy.Time), Token: token}
	if err = cmp.Or(err, change.Record.Validate()); err != nil {
		return err
	}
	if process, _ := session.DecodeAttachment(entry.Copy.Holder); process != 0 {
		change.IsHeld, change.Holder = true, b.names.findName(process, current)
	}
	scan.changes, scan.byteCount = append(scan.changes, change), scan.byteCount+change.countBytes()
	return nil
}

func (c *Change) countBytes() int { return len(c.Key) + len(c.Record) }

// takeChanges returns the page, and moves next behind it. It also estimates how many partitions fill such a page.
// The position is always a returned key or the start of a partition, and so reveals no key outside the scope.
func (b *pageBuilder) takeChanges(next *cursor) (changes []Change, partitionCount int) {
	byteCount := 0
	for scanIndex, scan := range b.scans {
		for index, change := range scan.changes {
			changes, byteCount = append(changes, change), byteCount+change.countBytes()
			if b.measureFill(len(changes), byteCount) < 1 {
				continue
			}
			if scan.isDone && index == len(scan.changes)-1 && scanIndex == len(b.scans)-1 {
				next.moveToPartition(b.nextPartition)
			} else {
				next.partition, next.hasKey, next.lastKey = scan.partition, true, change.Key
			}
			return changes, min(1+int(float64(scanIndex)*targetFill), b.getMaxScanCount())
		}
	}
	next.moveToPartition(b.nextPartition)
	return changes, min(int(float64(len(b.scans))*targetFill/max(b.measureFill(len(changes), byteCount), minFill)), b.getMaxScanCount())
}
