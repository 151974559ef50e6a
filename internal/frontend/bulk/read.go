package bulk

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Cursor is a position in a range of partitions.
type Cursor struct {
	Partition clustermap.PartitionID `json:"partition"`
	// AfterKey is empty at the start of Partition.
	AfterKey []byte `json:"after_key"`
	// EndPartition is the first partition beyond the range.
	EndPartition clustermap.PartitionID `json:"end_partition"`
	// Prefix omits the keys that do not start with it.
	Prefix []byte `json:"prefix,omitempty"`
	// IsRestore reads a cluster that awaits a restore, and so has no owner logs to flush (M10).
	IsRestore bool `json:"restore,omitempty"`
	// IsContinuation is set in every cursor that ReadPage returns.
	IsContinuation bool `json:"continuation,omitempty"`
}

// IsDone reports whether the whole range has been read.
func (c Cursor) IsDone() bool { return c.Partition >= c.EndPartition }

// Page is the result of ReadPage.
type Page struct {
	// Batches holds encoded batches, none of them empty.
	Batches     [][]byte `json:"batches"`
	RecordCount int      `json:"records"`
	// HighestSequence is the highest under which the records were written.
	HighestSequence uint64 `json:"highest_sequence,string"`
	Next            Cursor `json:"next"`
}

// GetPayloads returns the part of the page that HTTP carries in binary.
func (p *Page) GetPayloads() *[][]byte { return &p.Batches }

// Source is the part of a [node.Node] that ReadPage needs.
type Source interface {
	BeginScan(ctx context.Context) (err error)
	Scan(ctx context.Context, partition clustermap.PartitionID, afterKey string, options node.ScanOptions) (node.ScanPage, error)
	WaitForClusterTime(ctx context.Context) (time.Time, error)
}

// ReadPage reads the records that follow cursor from their voters, until it has
// filled a batch or the range ends. It moves no record.
func ReadPage(ctx context.Context, source Source, cursor Cursor) (Page, error) {
	if !cursor.IsContinuation && !cursor.IsRestore {
		if err := source.BeginScan(ctx); err != nil {
			return Page{}, err
		}
		cursor.IsContinuation = true
	}
	builder := pageBuilder{page: Page{Next: cursor}}
	for next := &builder.page.Next; !next.IsDone() && len(builder.page.Batches) == 0; {
		scanned, err := source.Scan(ctx, next.Partition, string(next.AfterKey), node.ScanOptions{Prefix: string(next.Prefix), WithValues: true, IsRestore: next.IsRestore})
		if err != nil {
			return Page{}, err
		}
		now, err := source.WaitForClusterTime(ctx)
		if err != nil {
			return Page{}, err
		}
		// A record without contents is not among the Entries, but may hold locks.
		for _, entry := range slices.Concat(scanned.Entries, scanned.Retained) {
			if err := builder.addEntry(entry, now.UnixMilli()); err != nil {
				return Page{}, err
			}
		}
		if next.AfterKey = []byte(scanned.NextKey); scanned.Done {
			next.Partition, next.AfterKey = next.Partition+1, nil
		}
	}
	builder.finishBatch()
	return builder.page, nil
}

type pageBuilder struct {
	page  Page
	batch Batch
}

func (b *pageBuilder) addEntry(scanned node.ScanEntry, now int64) error {
	entry := Entry{Key: scanned.Key, Record: record.Record(scanned.Copy.Value)}
	if err := entry.Record.Validate(); err != nil {
		return fmt.Errorf("key %.256q: %w", entry.Key, err)
	}
	if entry.isExpired(now) {
		return nil
	}
	entry.Record = entry.Record.WithPortableQueue()
	b.page.RecordCount++
	b.page.HighestSequence = max(b.page.HighestSequence, scanned.Copy.Version.Sequence)
	if b.batch.Add(entry); b.batch.IsFull() {
		b.finishBatch()
	}
	return nil
}

func (b *pageBuilder) finishBatch() {
	if len(b.batch.Entries) > 0 {
		b.page.Batches, b.batch = append(b.page.Batches, b.batch.Encode()), Batch{}
	}
}
