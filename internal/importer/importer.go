// Package importer copies strings and hashes, with their expiry, from a running
// Redis or Valkey. It only reads from the source. The library must not import
// this package, which links a Redis client.
package importer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/backup"
	"github.com/roamkv/roamkv/internal/bulk"
)

const (
	scanPageKeys    = 512
	readConcurrency = 4
)

// The reasons for skipping a key, besides "type list" and the like.
const (
	ReasonTooLarge    = "too large"
	ReasonFieldExpiry = "hash with field expiry"
)

// Report says what became of the source's keys.
type Report struct {
	WrittenCount int64 `json:"written"`
	// ExistingCount counts the keys that the cluster had already written, and kept.
	ExistingCount int64 `json:"existing"`
	// ExpiredCount counts the keys that expired or were deleted during the import.
	ExpiredCount int64 `json:"expired"`
	// Skipped has the keys that cannot be imported, by reason.
	Skipped map[string]backup.Skipped `json:"skipped"`
}

// Import copies the keys that match the glob pattern, as [backup.Load] does.
func Import(ctx context.Context, source *Source, pattern string, target backup.Connection, progress backup.Progress) (Report, error) {
	client, err := source.connect(ctx)
	if err != nil {
		return Report{}, err
	}
	defer client.Close()
	i := importer{client: client, pattern: pattern, progress: progress, report: Report{Skipped: map[string]backup.Skipped{}}}
	loaded, err := backup.Load(ctx, target, "", i.readSource)
	i.report.WrittenCount, i.report.ExistingCount = loaded.WrittenCount, loaded.ExistingCount
	i.report.ExpiredCount += loaded.ExpiredCount
	if tooLarge := i.report.Skipped[ReasonTooLarge]; loaded.TooLarge.Count > 0 {
		tooLarge.Count += loaded.TooLarge.Count
		tooLarge.ExampleKeys = append(tooLarge.ExampleKeys, loaded.TooLarge.ExampleKeys...)
		i.report.Skipped[ReasonTooLarge] = tooLarge
	}
	return i.report, err
}

type importer struct {
	client   redis.UniversalClient
	pattern  string
	progress backup.Progress

	totalKeyCount atomic.Int64
	// lacksFieldExpiry is set once the source has shown that it has no HPTTL.
	lacksFieldExpiry atomic.Bool

	mutex        sync.Mutex
	doneKeyCount int64
	report       Report
}

func (i *importer) readSource(ctx context.Context, send func(*bulk.Batch) error) error {
	err := visitPrimaries(ctx, i.client, func(ctx context.Context, server *redis.Client) error {
		keyCount, err := server.DBSize(ctx).Result()
		i.totalKeyCount.Add(keyCount)
		return err
	})
	if err != nil {
		return fmt.Errorf("count the keys of the source: %w", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + readConcurrency)
	group.Go(func() error {
		return visitPrimaries(ctx, i.client, func(ctx context.Context, server *redis.Client) error {
			return i.scanServer(ctx, server, func(keys []string) {
				group.Go(func() error { return i.importKeys(ctx, keys, send) })
			})
		})
	})
	return group.Wait()
}

func (i *importer) scanServer(ctx context.Context, server *redis.Client, visit func(keys []string)) error {
	for cursor := uint64(0); ; {
		keys, next, err := server.Scan(ctx, cursor, i.pattern, scanPageKeys).Result()
		if err != nil {
			return fmt.Errorf("scan the source at %s: %w", server.Options().Addr, err)
		}
		if len(keys) > 0 {
			visit(keys)
		}
		if cursor = next; cursor == 0 {
			return nil
		}
	}
}

func (i *importer) importKeys(ctx context.Context, keys []string, send func(*bulk.Batch) error) error {
	items, err := i.readItems(ctx, keys)
	if err != nil {
		return fmt.Errorf("read from the source: %w", err)
	}
	batch := new(bulk.Batch)
	for index, item := range items {
		if item.isPending() {
			batch.Add(bulk.Entry{Key: item.key, Record: item.record})
		}
		if batch.IsFull() || (index == len(items)-1 && len(batch.Entries) > 0) {
			if err := send(batch); err != nil {
				return err
			}
			batch = new(bulk.Batch)
		}
	}
	i.countItems(items)
	return nil
}

func (i *importer) countItems(items []*item) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, item := range items {
		if item.isGone {
			i.report.ExpiredCount++
		} else if item.skipReason != "" {
			skipped := i.report.Skipped[item.skipReason]
			skipped.AddKey(item.key)
			i.report.Skipped[item.skipReason] = skipped
		}
	}
	i.doneKeyCount += int64(len(items))
	i.progress("Importing keys", i.doneKeyCount, max(i.doneKeyCount, i.totalKeyCount.Load()))
}
