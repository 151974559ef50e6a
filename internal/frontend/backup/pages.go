package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	readConcurrency    = 8
	partitionsPerRange = 32
)

// pageVisitor receives a page, the cursor from which it was read, and the time before that.
// If it returns ErrOutdated, the page is read again.
type pageVisitor func(ctx context.Context, start bulk.Cursor, page bulk.Page, readAt time.Time) error

// listRanges returns the cursors that find the selected keys, and perhaps others.
func listRanges(selection Selection, partitionCount clustermap.PartitionID) (cursors []bulk.Cursor) {
	if selection.HasAllKeys() {
		selection.Prefixes = []string{""}
	}
	for _, prefix := range selection.Prefixes {
		for first := clustermap.PartitionID(0); first < partitionCount; first += partitionsPerRange {
			cursors = append(cursors, bulk.Cursor{Partition: first, EndPartition: min(first+partitionsPerRange, partitionCount), Prefix: []byte(prefix)})
		}
	}
	for _, key := range selection.Keys {
		partition := clustermap.HashKey(key, int(partitionCount))
		cursors = append(cursors, bulk.Cursor{Partition: partition, EndPartition: partition + 1, Prefix: []byte(key)})
	}
	return cursors
}

// visitPages reads the ranges of cursors, and calls visit concurrently until it fails.
func (c Connection) visitPages(ctx context.Context, terms admin.Terms, cursors []bulk.Cursor, visit pageVisitor) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for _, cursor := range cursors {
		group.Go(func() error { return c.visitRange(ctx, terms, cursor, visit) })
	}
	return group.Wait()
}

func (c Connection) visitRange(ctx context.Context, terms admin.Terms, cursor bulk.Cursor, visit pageVisitor) error {
	for !cursor.IsDone() {
		var page bulk.Page
		var readAt time.Time
		err := c.retryCall(ctx, func(ctx context.Context) (err error) {
			readAt = time.Now()
			page, err = c.Client.ReadPage(ctx, terms, cursor)
			return err
		})
		if err == nil {
			err = visit(ctx, cursor, page, readAt)
		}
		if err == nil {
			cursor = page.Next
		} else if err = c.waitIfOutdated(ctx, err); err != nil {
			return err
		}
	}
	return nil
}

// waitIfOutdated returns nil if the caller should read again after err, and otherwise the error with which it must stop.
func (c Connection) waitIfOutdated(ctx context.Context, err error) error {
	if !errors.Is(err, ErrOutdated) {
		return err
	}
	if c.OnTimeout != nil {
		c.OnTimeout(err)
	}
	return sleep(ctx, maxRetryDelay)
}

// ChangeVisitor receives states of records, and a result of time.Now from before they were read.
// If it returns ErrOutdated, they are read again.
type ChangeVisitor func(ctx context.Context, changes []bulk.Change, readAt time.Time) error

// VisitRecords reads every record, and calls visit concurrently until it fails.
func (c Connection) VisitRecords(ctx context.Context, visit ChangeVisitor) error {
	terms, err := c.readTerms(ctx)
	if err != nil {
		return err
	}
	return c.visitSelection(ctx, terms, Selection{}, false, ignoreProgress, visit)
}

// visitSelection is VisitRecords for the selected keys. It may visit one repeatedly. isRestore is that of [bulk.Cursor].
func (c Connection) visitSelection(ctx context.Context, terms admin.Terms, selection Selection, isRestore bool, progress Progress, visit ChangeVisitor) error {
	cursors := listRanges(selection, terms.PartitionCount)
	for index := range cursors {
		cursors[index].IsRestore = isRestore
	}
	counter := newPartitionCounter(cursors, progress)
	return c.visitPages(ctx, terms, cursors, func(ctx context.Context, start bulk.Cursor, page bulk.Page, readAt time.Time) error {
		changes := make([]bulk.Change, 0, page.RecordCount)
		for _, encoded := range page.Batches {
			batch, err := bulk.DecodeBatch(encoded)
			if err != nil {
				return err
			}
			for _, entry := range batch.Entries {
				if selection.ContainsKey(entry.Key) {
					changes = append(changes, entry.ToChange())
				}
			}
		}
		if err := visit(ctx, changes, readAt); err != nil {
			return err
		}
		counter.countPage(start, page)
		return nil
	})
}

// partitionCounter reports the progress of concurrent reads.
type partitionCounter struct {
	mutex                 sync.Mutex
	progress              Progress
	doneCount, totalCount int64
}

func newPartitionCounter(cursors []bulk.Cursor, progress Progress) *partitionCounter {
	counter := &partitionCounter{progress: progress}
	for _, cursor := range cursors {
		counter.totalCount += int64(cursor.EndPartition - cursor.Partition)
	}
	return counter
}

func (c *partitionCounter) countPage(start bulk.Cursor, page bulk.Page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.doneCount += int64(page.Next.Partition - start.Partition)
	c.progress("Reading partitions", c.doneCount, c.totalCount)
}
