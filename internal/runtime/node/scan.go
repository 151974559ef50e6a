package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// scanConcurrency is the number of partitions that Count and VisitRecords read at once.
const scanConcurrency = 8

// BeginScan must precede the first page of a scan, which then finds every write that
// committed before the call (L13). Every error is retryable.
func (n *Node) BeginScan(ctx context.Context) (err error) {
	return n.BeginPartitionScan(ctx, ownerlog.AllPartitions)
}

// BeginPartitionScan is BeginScan for a scan of one partition, which waits for no other.
func (n *Node) BeginPartitionScan(ctx context.Context, partition clustermap.PartitionID) (err error) {
	done := make(chan error, 1)
	n.core.BeginPartitionScan(partition, n.timeout, func(err error) { done <- err })
	n.Flush()
	select {
	case <-ctx.Done():
		err = ctx.Err()
	case err = <-done:
	}
	if err != nil {
		return WrapUnavailable(fmt.Errorf("begin a scan: %w", err))
	}
	return nil
}

// Scan returns the committed state of the page of a partition's records that
// follows afterKey, and moves none of them. Every error is retryable.
func (n *Node) Scan(ctx context.Context, partition clustermap.PartitionID, afterKey string, options replication.ScanOptions) (replication.ScanPage, error) {
	if err := ctx.Err(); err != nil {
		return replication.ScanPage{}, WrapUnavailable(err)
	}
	if len(options.Prefix) > clustermap.KeyBytesLimit {
		return replication.ScanPage{Done: true}, nil
	}
	type outcome struct {
		page replication.ScanPage
		err  error
	}
	done := make(chan outcome, 1)
	n.core.Scan(partition, afterKey, options, n.timeout, func(page replication.ScanPage, err error) { done <- outcome{page, err} })
	n.Flush()
	select {
	case <-ctx.Done():
		return replication.ScanPage{}, WrapUnavailable(ctx.Err())
	case result := <-done:
		if result.err != nil {
			return replication.ScanPage{}, WrapUnavailable(fmt.Errorf("scan partition %d: %w", partition, result.err))
		}
		return result.page, nil
	}
}

// VisitRecords calls visit for every record whose key starts with prefix, until it returns false.
func (n *Node) VisitRecords(ctx context.Context, prefix string, visit func(key string, encoded record.Record) bool) error {
	for entry, err := range n.scanCluster(ctx, replication.ScanOptions{Prefix: prefix, WithValues: true}) {
		encoded := record.Record(entry.Copy.Value)
		if err = cmp.Or(err, encoded.Validate()); err != nil || !visit(entry.Key, encoded) {
			return err
		}
	}
	return nil
}

// Count returns the number of records in the cluster.
func (n *Node) Count(ctx context.Context) (count int, _ error) {
	for _, err := range n.scanCluster(ctx, replication.ScanOptions{}) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}

// partitionPage is the last page that was read from a partition.
type partitionPage struct {
	partition clustermap.PartitionID
	replication.ScanPage
}

// scanCluster iterates over all pages of all partitions. An error is the last element.
func (n *Node) scanCluster(ctx context.Context, options replication.ScanOptions) iter.Seq2[replication.Entry, error] {
	return func(yield func(replication.Entry, error) bool) {
		var pages []*partitionPage
		partitionCount, err := n.waitForPartitionCount(ctx)
		if err == nil {
			err = n.retryScanStep(ctx, n.BeginScan)
		}
		for next := clustermap.PartitionID(0); err == nil; err = n.readNextPages(ctx, pages, options) {
			for _, page := range pages {
				for _, entry := range page.Entries {
					if !yield(entry, nil) {
						return
					}
				}
			}
			pages = slices.DeleteFunc(pages, func(page *partitionPage) bool { return page.Done })
			for ; len(pages) < scanConcurrency && next < partitionCount; next++ {
				pages = append(pages, &partitionPage{partition: next})
			}
			if len(pages) == 0 {
				return
			}
		}
		yield(replication.Entry{}, err)
	}
}

func (n *Node) readNextPages(ctx context.Context, pages []*partitionPage, options replication.ScanOptions) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, page := range pages {
		afterKey := page.NextKey
		group.Go(func() error {
			return n.retryScanStep(ctx, func(ctx context.Context) (err error) {
				page.ScanPage, err = n.Scan(ctx, page.partition, afterKey, options)
				return err
			})
		})
	}
	return group.Wait()
}

// retryScanStep repeats step until it succeeds, or until the deadline of ctx or the
// default timeout. A scan thus outlasts a recovery or an expulsion of this node.
func (n *Node) retryScanStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	var firstErr error
	err := n.waitUntil(ctx, func() bool {
		stepErr := step(ctx)
		firstErr = cmp.Or(firstErr, stepErr)
		return stepErr == nil
	})
	if err != nil && !errors.Is(firstErr, ctx.Err()) {
		return fmt.Errorf("%w (first failure: %s)", err, firstErr.Error())
	}
	return err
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
