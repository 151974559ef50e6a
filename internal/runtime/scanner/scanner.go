// Package scanner lists the records of the cluster from their voters, without moving any.
package scanner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// Scanner scans through one node. It is safe for concurrent use.
type Scanner struct {
	host Host
	// changeSlots has an element for each page of changes that is being read.
	changeSlots chan struct{}
}

// New returns the scanner of host.
func New(host Host) *Scanner { return &Scanner{host, make(chan struct{}, maxChangePages)} }

// Host is the node through which a Scanner reads.
type Host struct {
	Core *core.Core
	// Timeout limits one page. WithDefaultTimeout gives it to a context without a deadline.
	Timeout            time.Duration
	WithDefaultTimeout func(ctx context.Context) (context.Context, context.CancelFunc)
	// Flush sends what Core has queued.
	Flush func()
	// WaitUntil polls isMet until ctx ends or the node closes.
	WaitUntil func(ctx context.Context, isMet func() bool) error
}

// BeginScan must precede the first page of a scan, which then finds every write that
// committed before the call (L13). Every error is retryable.
func (s *Scanner) BeginScan(ctx context.Context) (err error) {
	return s.BeginPartitionScan(ctx, ownerlog.AllPartitions)
}

// BeginPartitionScan is BeginScan for a scan of one partition, which waits for no other.
func (s *Scanner) BeginPartitionScan(ctx context.Context, partition clustermap.PartitionID) (err error) {
	done := make(chan error, 1)
	s.host.Core.BeginPartitionScan(partition, s.host.Timeout, func(err error) { done <- err })
	s.host.Flush()
	select {
	case <-ctx.Done():
		err = ctx.Err()
	case err = <-done:
	}
	if err != nil {
		return clientapi.WrapUnavailable(fmt.Errorf("begin a scan: %w", err))
	}
	return nil
}

// Scan returns the committed state of the page of a partition's records that
// follows afterKey, and moves none of them. Every error is retryable.
func (s *Scanner) Scan(ctx context.Context, partition clustermap.PartitionID, afterKey string, options replication.ScanOptions) (replication.ScanPage, error) {
	if err := ctx.Err(); err != nil {
		return replication.ScanPage{}, clientapi.WrapUnavailable(err)
	}
	if len(options.Prefix) > clustermap.KeyBytesLimit {
		return replication.ScanPage{Done: true}, nil
	}
	type outcome struct {
		page replication.ScanPage
		err  error
	}
	done := make(chan outcome, 1)
	s.host.Core.Scan(partition, afterKey, options, s.host.Timeout, func(page replication.ScanPage, err error) { done <- outcome{page, err} })
	s.host.Flush()
	select {
	case <-ctx.Done():
		return replication.ScanPage{}, clientapi.WrapUnavailable(ctx.Err())
	case result := <-done:
		if result.err != nil {
			return replication.ScanPage{}, clientapi.WrapUnavailable(fmt.Errorf("scan partition %d: %w", partition, result.err))
		}
		return result.page, nil
	}
}

// VisitRecords calls visit for every record whose key starts with prefix, until it returns false.
func (s *Scanner) VisitRecords(ctx context.Context, prefix string, visit func(key string, encoded record.Record) bool) error {
	return s.VisitMatches(ctx, prefix, replication.ScanFilter{}, visit)
}

// VisitMatches is VisitRecords for the records that match filter.
func (s *Scanner) VisitMatches(ctx context.Context, prefix string, filter replication.ScanFilter, visit func(key string, encoded record.Record) bool) error {
	if err := filter.Validate(); err != nil {
		return err
	}
	for entry, err := range s.scanCluster(ctx, replication.ScanOptions{Prefix: prefix, WithValues: true, Filter: filter}) {
		encoded := record.Record(entry.Copy.Value)
		if err = cmp.Or(err, encoded.Validate()); err != nil || !visit(entry.Key, encoded) {
			return err
		}
	}
	return nil
}

// Count returns the number of records in the cluster.
func (s *Scanner) Count(ctx context.Context) (int, error) { return s.CountKeys(ctx, clientapi.AllKeys) }

// CountKeys returns the number of records in scope.
func (s *Scanner) CountKeys(ctx context.Context, scope clientapi.KeyScope) (count int, _ error) {
	for entry, err := range s.scanCluster(ctx, replication.ScanOptions{Prefix: scope.NarrowPrefix("")}) {
		if err != nil {
			return 0, err
		}
		if scope.ContainsKey(entry.Key) {
			count++
		}
	}
	return count, nil
}

// partitionPage is the last page that was read from a partition.
type partitionPage struct {
	partition clustermap.PartitionID
	replication.ScanPage
}

// scanCluster iterates over all pages of all partitions. An error is the last element.
func (s *Scanner) scanCluster(ctx context.Context, options replication.ScanOptions) iter.Seq2[replication.Entry, error] {
	return func(yield func(replication.Entry, error) bool) {
		var pages []*partitionPage
		window := Window{size: minWindowSize}
		partitionCount, err := s.waitForPartitionCount(ctx)
		if err == nil {
			err = s.retryScanStep(ctx, s.BeginScan)
		}
		for next := clustermap.PartitionID(0); err == nil; err = s.readRound(ctx, pages, options, &window) {
			for _, page := range pages {
				for _, entry := range page.Entries {
					if !yield(entry, nil) {
						return
					}
				}
				page.Entries, page.Retained = nil, nil
			}
			pages = slices.DeleteFunc(pages, func(page *partitionPage) bool { return page.Done })
			for ; len(pages) < window.GetSize() && next < partitionCount; next++ {
				pages = append(pages, &partitionPage{partition: next})
			}
			if len(pages) == 0 {
				return
			}
		}
		yield(replication.Entry{}, err)
	}
}

// readRound reads the next page of as many of pages as window allows.
func (s *Scanner) readRound(ctx context.Context, pages []*partitionPage, options replication.ScanOptions, window *Window) error {
	pages, startedAt := pages[:min(len(pages), window.GetSize())], time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for _, page := range pages {
		afterKey := page.NextKey
		group.Go(func() error {
			return s.retryScanStep(ctx, func(ctx context.Context) (err error) {
				page.ScanPage, err = s.Scan(ctx, page.partition, afterKey, options)
				return err
			})
		})
	}
	err, byteCount := group.Wait(), 0
	for _, page := range pages {
		byteCount += MeasurePage(&page.ScanPage)
		page.NextKey = strings.Clone(page.NextKey) // which may alias a whole reply
	}
	window.RecordRound(len(pages), byteCount, time.Since(startedAt))
	return err
}

// retryScanStep repeats step until it succeeds, or until the deadline of ctx or the
// default timeout. A scan thus outlasts a recovery or an expulsion of this node.
func (s *Scanner) retryScanStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := s.host.WithDefaultTimeout(ctx)
	defer cancel()
	var firstErr error
	err := s.host.WaitUntil(ctx, func() bool {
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
func (s *Scanner) waitForPartitionCount(ctx context.Context) (clustermap.PartitionID, error) {
	if err := s.host.Core.RefuseIfStandby(); err != nil {
		return 0, err
	}
	ctx, cancel := s.host.WithDefaultTimeout(ctx)
	defer cancel()
	if err := s.host.WaitUntil(ctx, s.host.Core.ServesClients); err != nil {
		return 0, err
	}
	return clustermap.PartitionID(len(s.host.Core.Map().Partitions)), nil
}
