// Package importer copies strings and hashes, with their expiry, from a running
// Redis or Valkey. It only reads from the source. The library must not import
// this package, which links a Redis client.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/redis/rueidis"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/roamkv/roamkv/internal/frontend/backup"
	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

const (
	scanPageKeys    = 512
	readConcurrency = 4
	// maxPassCount limits the scans of a source that keeps changing.
	maxPassCount = 3
)

// The reasons for skipping a key, besides "type list" and the like.
const (
	ReasonTooLarge     = "too large"
	ReasonFieldExpiry  = "hash with field expiry"
	ReasonSourceMemory = "too large for the free memory of the source"
	ReasonDifferent    = "exists with other contents"
	ReasonSuperseded   = "deleted after a later import or repair had written it"
	ReasonDatabase     = "not in database 0 of the cluster"
)

// Report says what became of the source's keys.
type Report struct {
	WrittenCount int64 `json:"written"`
	// ExistingCount counts the keys that had contents in the cluster, and kept them.
	ExistingCount int64 `json:"existing"`
	// ExpiredCount counts the keys that expired or were deleted during the import.
	ExpiredCount int64 `json:"expired"`
	// Skipped has the keys that cannot be imported, by reason.
	Skipped map[string]backup.Skipped `json:"skipped"`
	// HasUnknownOutcome is that of [backup.Report].
	HasUnknownOutcome bool `json:"-"`
}

// Import copies the keys that match the glob pattern, as [backup.Load] does.
func Import(ctx context.Context, source *Source, pattern string, target backup.Connection, progress backup.Progress) (Report, error) {
	client, err := source.connect(ctx)
	if err != nil {
		return Report{}, err
	}
	defer client.Close()
	i := importer{client: client, target: target, pattern: pattern, progress: progress, report: Report{Skipped: map[string]backup.Skipped{}}}
	loaded, err := backup.Load(ctx, target, "", i.readSource)
	i.report.WrittenCount, i.report.ExistingCount = loaded.WrittenCount, max(loaded.ExistingCount-i.repeatedCount, 0)
	i.report.ExpiredCount += loaded.ExpiredCount
	i.report.HasUnknownOutcome = loaded.HasUnknownOutcome
	if tooLarge := i.report.Skipped[ReasonTooLarge]; loaded.TooLarge.Count > 0 {
		tooLarge.Count += loaded.TooLarge.Count
		tooLarge.ExampleKeys = append(tooLarge.ExampleKeys, loaded.TooLarge.ExampleKeys...)
		i.report.Skipped[ReasonTooLarge] = tooLarge
	}
	if loaded.Different.Count > 0 {
		i.report.Skipped[ReasonDifferent] = loaded.Different
	}
	if loaded.Superseded.Count > 0 {
		i.report.Skipped[ReasonSuperseded] = loaded.Superseded
	}
	return i.report, err
}

type importer struct {
	client   *sourceClient
	target   backup.Connection
	pattern  string
	progress backup.Progress

	// These fields are constant during a pass. budget has budgetBytes, for the
	// replies in flight, and maxReplyBytes limits a reply that is read alone.
	initialState               sourceState
	budget                     *semaphore.Weighted
	budgetBytes, maxReplyBytes int64

	mutex        sync.Mutex
	doneKeyCount int64
	// sentCount counts the records of this pass, and repeatedCount those of earlier passes.
	sentCount, repeatedCount int64
	report                   Report
}

// readSource sends every key, and scans again if a pass may have missed some.
func (i *importer) readSource(ctx context.Context, send func(*bulk.Batch) error) error {
	for passCount := 1; ; passCount++ {
		if err := i.runPass(ctx, send); !errors.Is(err, errSourceChanged) || passCount == maxPassCount {
			return err
		}
		i.repeatedCount += i.sentCount
		i.sentCount, i.doneKeyCount, i.report.ExpiredCount = 0, 0, 0
		clear(i.report.Skipped)
	}
}

func (i *importer) runPass(ctx context.Context, send func(*bulk.Batch) error) (err error) {
	if i.initialState, err = readSourceState(ctx, i.client, i.pattern); err != nil {
		return err
	}
	if i.maxReplyBytes, err = i.initialState.getMaxReplyBytes(); err != nil {
		return err
	}
	i.budgetBytes = min(i.maxReplyBytes, maxInFlightBytes)
	i.budget = semaphore.NewWeighted(i.budgetBytes)
	scanErr := i.reportOtherDatabases(ctx)
	if scanErr == nil {
		scanErr = i.scanPrimaries(ctx, send)
	}
	if scanErr != nil && !errors.Is(scanErr, errSourceChanged) {
		return scanErr
	}
	finalState, err := readSourceState(ctx, i.client, i.pattern)
	if err != nil {
		return err
	}
	return cmp.Or(finalState.checkUnchanged(i.initialState), scanErr)
}

func (i *importer) scanPrimaries(ctx context.Context, send func(*bulk.Batch) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + readConcurrency)
	group.Go(func() error {
		addresses := slices.Collect(maps.Keys(i.initialState.runIDs))
		return i.client.source.visitServers(ctx, addresses, func(ctx context.Context, address string, server rueidis.Client) error {
			return i.scanCompletely(ctx, address, server, func(keys []string) {
				group.Go(func() error { return i.importKeys(ctx, keys, send) })
			})
		})
	})
	return group.Wait()
}

// scanCompletely visits every key of a server. Without a run_id, nothing shows that a failover has
// invalidated the cursor, so such a server is scanned until a scan finds no further key.
func (i *importer) scanCompletely(ctx context.Context, address string, server rueidis.Client, visit func(keys []string)) error {
	if i.initialState.runIDs[address] != "" {
		return i.scanServer(ctx, address, server, visit)
	}
	visited := map[xxh3.Uint128]struct{}{}
	for scanIndex := range maxPassCount + 1 {
		countBefore := len(visited)
		err := i.scanServer(ctx, address, server, func(keys []string) {
			keys = slices.DeleteFunc(keys, func(key string) bool {
				hash := xxh3.HashString128(key)
				_, isVisited := visited[hash]
				visited[hash] = struct{}{}
				return isVisited
			})
			if len(keys) > 0 {
				visit(keys)
			}
		})
		if err != nil || scanIndex > 0 && len(visited) == countBefore {
			return err
		}
	}
	return fmt.Errorf("%s reports no run_id, and each of %d scans found further keys, so some may be missing; stop its writers", address, maxPassCount+1)
}

// scanServer passes the keys to visit in groups. Nothing tells the length of a key before SCAN returns it,
// so a page has only as many as fit the source's free memory if each is as long as any can be expected to be.
func (i *importer) scanServer(ctx context.Context, address string, server rueidis.Client, visit func(keys []string)) error {
	var keys []string
	var keyBytes int64
	for cursor, pageKeys, longestKeyBytes := uint64(0), int64(1), int64(maxKeyBytes); ; {
		// A pipeline uses one connection, so INFO names the process that ran the SCAN.
		replies := server.DoMulti(ctx, server.B().Scan().Cursor(cursor).Match(cmp.Or(i.pattern, "*")).Count(pageKeys).Build(),
			buildCommand(server, "INFO", "server"))
		page, scanErr := replies[0].AsScanEntry()
		info, infoErr := replies[1].ToString()
		if err := cmp.Or(scanErr, infoErr); err != nil {
			return fmt.Errorf("scan the source at %s: %w", address, err)
		}
		if serverInfo(info).getField("run_id") != i.initialState.runIDs[address] {
			return errSourceChanged
		}
		for _, key := range page.Elements {
			if err := i.checkKeyOwner(address, key); err != nil {
				return err
			}
			keys, keyBytes, longestKeyBytes = append(keys, key), keyBytes+int64(len(key)), max(longestKeyBytes, int64(len(key)))
		}
		if cursor = page.Cursor; len(keys) >= scanPageKeys || keyBytes >= i.getChunkBytes() || cursor == 0 && len(keys) > 0 {
			visit(keys)
			keys, keyBytes = nil, 0
		}
		if cursor == 0 {
			return nil
		}
		pageKeys = max(min(2*pageKeys, scanPageKeys, i.maxReplyBytes/readConcurrency/longestKeyBytes), 1)
	}
}

func (i *importer) importKeys(ctx context.Context, keys []string, send func(*bulk.Batch) error) error {
	items := make([]*item, len(keys))
	for index, key := range keys {
		if items[index] = (&item{key: key}); len(key) > maxKeyBytes {
			items[index].skipReason = ReasonTooLarge
		}
	}
	if err := i.runStages(ctx, items, i.readType, i.readSize); err != nil {
		return err
	}
	batch := new(bulk.Batch)
	for len(items) > 0 {
		chunk, rest, replyBytes := cutChunk(items, i.getChunkBytes())
		if err := i.readChunk(ctx, chunk, replyBytes); err != nil {
			return err
		}
		for index, it := range chunk {
			if it.isPending() {
				batch.Add(bulk.Entry{Key: it.key, Record: it.record})
			}
			if batch.IsFull() || (index == len(items)-1 && len(batch.Entries) > 0) {
				if err := send(batch); err != nil {
					return err
				}
				batch = new(bulk.Batch)
			}
		}
		i.countItems(chunk)
		clear(chunk) // frees the records
		items = rest
	}
	return nil
}

func (i *importer) countItems(items []*item) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, item := range items {
		switch {
		case item.isGone:
			i.report.ExpiredCount++
		case item.skipReason != "":
			skipped := i.report.Skipped[item.skipReason]
			skipped.AddKey(item.key)
			i.report.Skipped[item.skipReason] = skipped
		default:
			i.sentCount++
		}
	}
	i.doneKeyCount += int64(len(items))
	i.progress("Importing keys", i.doneKeyCount, max(i.doneKeyCount, i.initialState.keyCount))
}
