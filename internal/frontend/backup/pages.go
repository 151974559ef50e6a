package backup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	readConcurrency    = 8
	partitionsPerRange = 32
)

// pageVisitor receives a page and the cursor from which it was read.
type pageVisitor func(start bulk.Cursor, page bulk.Page) error

// visitPages reads every partition, and calls visit concurrently until it fails.
func (c Connection) visitPages(ctx context.Context, terms admin.Terms, visit pageVisitor) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for first := clustermap.PartitionID(0); first < terms.PartitionCount; first += partitionsPerRange {
		cursor := bulk.Cursor{Partition: first, EndPartition: min(first+partitionsPerRange, terms.PartitionCount)}
		group.Go(func() error { return c.visitRange(ctx, terms, cursor, visit) })
	}
	return group.Wait()
}

func (c Connection) visitRange(ctx context.Context, terms admin.Terms, cursor bulk.Cursor, visit pageVisitor) error {
	for !cursor.IsDone() {
		var page bulk.Page
		err := c.retryCall(ctx, func(ctx context.Context) (err error) {
			page, err = c.Client.ReadPage(ctx, terms, cursor)
			return err
		})
		if err != nil {
			return err
		}
		if err := visit(cursor, page); err != nil {
			return err
		}
		cursor = page.Next
	}
	return nil
}
