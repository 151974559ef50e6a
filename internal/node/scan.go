package node

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/record"
	"github.com/roamkv/roamkv/internal/replication"
)

// countConcurrency is the number of partitions that Count reads at once.
const countConcurrency = 8

// Scan returns the page of a partition's records that follows afterKey, and
// moves none of them. A record whose expiry has passed but is not yet committed
// is at most in Retained, since its locks may be live. Every error is retryable.
func (n *Node) Scan(ctx context.Context, partition clustermap.PartitionID, afterKey string, withValues bool) (replication.ScanPage, error) {
	if err := ctx.Err(); err != nil {
		return replication.ScanPage{}, WrapUnavailable(err)
	}
	type outcome struct {
		page replication.ScanPage
		err  error
	}
	done := make(chan outcome, 1)
	n.core.Scan(partition, afterKey, withValues, n.timeout, func(page replication.ScanPage, err error) { done <- outcome{page, err} })
	n.Flush()
	select {
	case <-ctx.Done():
		return replication.ScanPage{}, WrapUnavailable(ctx.Err())
	case result := <-done:
		if result.err != nil {
			return replication.ScanPage{}, WrapUnavailable(fmt.Errorf("scan partition %d: %w", partition, result.err))
		}
		now, err := n.WaitForClusterTime(ctx)
		if err != nil {
			return replication.ScanPage{}, err
		}
		result.page.Entries = slices.DeleteFunc(result.page.Entries, func(entry replication.Entry) bool {
			isExpired := entry.Copy.Deadline != 0 && entry.Copy.Deadline <= now.UnixMilli()
			if isExpired && withValues {
				result.page.Retained = append(result.page.Retained, entry)
			}
			return isExpired
		})
		return result.page, nil
	}
}

// VisitRecords calls visit for every record in the cluster, until it returns false.
func (n *Node) VisitRecords(ctx context.Context, visit func(key string, encoded record.Record) bool) error {
	partitionCount, err := n.waitForPartitionCount(ctx)
	if err != nil {
		return err
	}
	for partition := range partitionCount {
		for entry, err := range n.scanPartition(ctx, partition, true) {
			if err != nil {
				return err
			}
			encoded := record.Record(entry.Copy.Value)
			if err := encoded.Validate(); err != nil {
				return fmt.Errorf("scan partition %d: %w", partition, err)
			}
			if !visit(entry.Key, encoded) {
				return nil
			}
		}
	}
	return nil
}

// Count returns the number of records in the cluster.
func (n *Node) Count(ctx context.Context) (int, error) {
	partitionCount, err := n.waitForPartitionCount(ctx)
	if err != nil {
		return 0, err
	}
	var count atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(countConcurrency)
	for partition := range partitionCount {
		group.Go(func() error {
			for _, err := range n.scanPartition(ctx, partition, false) {
				if err != nil {
					return err
				}
				count.Add(1)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return int(count.Load()), nil
}

// scanPartition iterates over all pages of a partition. An error is the last element.
func (n *Node) scanPartition(ctx context.Context, partition clustermap.PartitionID, withValues bool) iter.Seq2[replication.Entry, error] {
	return func(yield func(replication.Entry, error) bool) {
		for page := (replication.ScanPage{}); !page.Done; {
			var err error
			if page, err = n.Scan(ctx, partition, page.NextKey, withValues); err != nil {
				yield(replication.Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// waitForPartitionCount waits until the node serves clients, and so has a map.
func (n *Node) waitForPartitionCount(ctx context.Context) (clustermap.PartitionID, error) {
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	if err := n.waitUntil(ctx, n.core.ServesClients); err != nil {
		return 0, err
	}
	return clustermap.PartitionID(len(n.core.Map().Partitions)), nil
}
