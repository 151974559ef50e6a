package command

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/frontend/resp/conn"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	defaultScanCount = 10
	maxPatternBytes  = 1 << 10
	// maxScanDuration is the time after which one SCAN begins no further partitions.
	maxScanDuration = time.Second
)

var scanCommands = []*command{
	{name: "scan", arity: -2, run: (*client).runScan},
	{name: "keys", arity: 2, run: (*client).runKeys},
	{name: "dbsize", arity: 1, run: (*client).runCount},
}

// scanOptions are the options of SCAN and HSCAN.
type scanOptions struct {
	pattern     string
	count       int64
	typeName    string
	omitsValues bool
	filter      node.ScanFilter
	scope       clientapi.KeyScope
	// A page ends once its keys have maxBatchBytes, and one batch of partitions adds at most as much again.
	maxBatchBytes int
}

func parseCursor(argument string) (uint64, error) {
	cursor, err := strconv.ParseUint(argument, 10, 64)
	if err != nil {
		return 0, errInvalidCursor
	}
	return cursor, nil
}

func parseScanOptions(arguments []string, isHashScan bool) (options scanOptions, err error) {
	options = scanOptions{pattern: "*", count: defaultScanCount}
	for rest := arguments; len(rest) > 0 && err == nil; rest = rest[1:] {
		switch option := strings.ToUpper(rest[0]); {
		case option == "NOVALUES" && isHashScan:
			options.omitsValues = true
		case option == "MATCH" && len(rest) > 1:
			rest = rest[1:]
			if options.pattern = strings.Clone(rest[0]); len(rest[0]) > maxPatternBytes {
				err = codec.NewError("ERR the pattern has %d bytes, and the limit is %d", len(rest[0]), maxPatternBytes)
			}
		case option == "COUNT" && len(rest) > 1:
			rest = rest[1:]
			if options.count, err = parseInteger(rest[0]); err == nil && options.count < 1 {
				err = errSyntax
			}
		case option == "TYPE" && len(rest) > 1 && !isHashScan:
			options.typeName, rest = strings.Clone(rest[1]), rest[1:]
		case option == "FIELD" && len(rest) > 2 && !isHashScan:
			// A request to the voters may outlive the command's buffer.
			condition := node.FieldCondition{Name: strings.Clone(rest[1]), Value: strings.Clone(rest[2])}
			options.filter.Fields, rest = append(options.filter.Fields, condition), rest[2:]
		case option == "HELD" && !isHashScan:
			options.filter.OnlyHeld = true
		case option == "UNHELD" && !isHashScan:
			options.filter.OnlyUnheld = true
		default:
			err = errSyntax
		}
	}
	if filterErr := options.filter.Validate(); err == nil && filterErr != nil {
		err = codec.NewError("ERR %v", filterErr)
	}
	return options, err
}

func writeScanPage(w *codec.Writer, cursor uint64, elements []string) {
	w.WriteArrayHeader(2)
	w.WriteBulk(strconv.FormatUint(cursor, 10))
	w.WriteBulkArray(elements...)
}

func (c *client) runCount([]string, requestOptions) error {
	scope := c.GetUser().GetScope()
	c.RunClusterWide(func(ctx context.Context) (func(*codec.Writer), error) {
		count, err := c.service.node.CountKeys(ctx, scope)
		return func(w *codec.Writer) { w.WriteInteger(int64(count)) }, err
	})
	return nil
}

// runScan runs: SCAN cursor [MATCH pattern] [COUNT count] [TYPE type] [FIELD name value]... [HELD|UNHELD]
//
// The cursor is the next partition and a bucket in it, so it needs no state and is valid on any node.
func (c *client) runScan(arguments []string, _ requestOptions) error {
	cursor, err := parseCursor(arguments[0])
	if err != nil {
		return err
	}
	options, err := parseScanOptions(arguments[1:], false)
	if err != nil {
		return err
	}
	options.scope, options.maxBatchBytes = c.GetUser().GetScope(), c.service.config.MaxOutputBytes/2
	c.RunKeyScan(math.MaxInt, func(ctx context.Context, memory *conn.ScanMemory) (func(*codec.Writer), error) {
		keys, next, err := c.service.scanKeys(ctx, cursor, maxScanDuration, &options, memory)
		return func(w *codec.Writer) { writeScanPage(w, next, keys) }, err
	})
	return nil
}

func (c *client) runKeys(arguments []string, _ requestOptions) error {
	options, err := parseScanOptions([]string{"MATCH", arguments[0]}, false)
	if err != nil {
		return err
	}
	options.scope, options.count, options.maxBatchBytes = c.GetUser().GetScope(), math.MaxInt64, math.MaxInt
	c.RunKeyScan(c.service.config.MaxOutputBytes, func(ctx context.Context, memory *conn.ScanMemory) (func(*codec.Writer), error) {
		keys, _, err := c.service.scanKeys(ctx, 0, math.MaxInt64, &options, memory)
		return func(w *codec.Writer) { w.WriteBulkArray(keys...) }, err
	})
	return nil
}

// scanKeys reads partitions from cursor on, in batches that grow, until it has enough
// keys or maxDuration has passed. It returns the next cursor, which is 0 at the end.
func (s *Service) scanKeys(ctx context.Context, cursor uint64, maxDuration time.Duration, options *scanOptions, memory *conn.ScanMemory) ([]string, uint64, error) {
	if s.node.Self() == 0 {
		return nil, 0, fmt.Errorf("%w: the node is not a member of the cluster", clientapi.ErrUnavailable)
	}
	partitionCount := uint64(len(s.node.Map().Partitions))
	partition, firstBucket := splitScanCursor(cursor)
	if partition >= partitionCount || firstBucket >= bucketCount {
		return nil, 0, errInvalidCursor
	}
	if cursor == 0 {
		if err := s.node.BeginScan(ctx); err != nil {
			return nil, 0, err
		}
	}
	var keys []string
	var window node.ScanWindow
	firstPartition, keyBytes, startedAt := partition, 0, time.Now()
	for partition < partitionCount && int64(len(keys)) < options.count && keyBytes <= options.maxBatchBytes && time.Since(startedAt) < maxDuration {
		batch := slices.Repeat([]keyRange{{endBucket: bucketCount}}, min(window.GetSize(), int(partitionCount-partition)))
		batch[0].firstBucket = firstBucket
		if err := s.scanPartitions(ctx, clustermap.PartitionID(partition), batch, options, memory, &window); err != nil {
			return nil, 0, err
		}
		for _, found := range batch {
			if keys, keyBytes = append(keys, found.keys...), keyBytes+found.keyBytes; found.endBucket < bucketCount {
				return keys, joinScanCursor(partition, found.endBucket), nil
			}
			partition++
		}
		firstBucket = 0
		window.LimitToKeys(options.count-int64(len(keys)), len(keys), int(partition-firstPartition))
	}
	return keys, partition % partitionCount, nil
}

// scanPartitions adds the matching keys of consecutive partitions to ranges, in one round of window.
func (s *Service) scanPartitions(ctx context.Context, first clustermap.PartitionID, ranges []keyRange, options *scanOptions, memory *conn.ScanMemory, window *node.ScanWindow) error {
	literalPrefix := options.pattern[:strings.IndexAny(options.pattern+"*", `*?[\`)]
	selection := node.ScanOptions{Prefix: strings.Clone(options.scope.NarrowPrefix(literalPrefix)), WithValues: options.typeName != "", Filter: options.filter}
	var byteCount atomic.Int64
	startedAt := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for index := range ranges {
		group.Go(func() (err error) {
			for page := (node.ScanPage{}); !page.Done && err == nil; {
				if page, err = s.node.Scan(ctx, first+clustermap.PartitionID(index), page.NextKey, selection); err == nil {
					byteCount.Add(int64(node.MeasureScanPage(&page)))
					err = memory.ChargeKeys(ctx, ranges[index].addKeys(options.appendMatchingKeys(nil, page.Entries), options.maxBatchBytes/len(ranges)))
				}
			}
			return err
		})
	}
	err := group.Wait()
	window.RecordRound(len(ranges), int(byteCount.Load()), time.Since(startedAt))
	return err
}

func (o *scanOptions) appendMatchingKeys(keys []string, entries []node.ScanEntry) []string {
	if len(entries) == 0 {
		return keys
	}
	pattern := compileGlob(o.pattern)
	for _, entry := range entries {
		hasType := o.typeName == "" || strings.EqualFold(o.typeName, record.Record(entry.Copy.Value).Type().String())
		if hasType && o.scope.ContainsKey(entry.Key) && pattern.matchText(entry.Key) {
			keys = append(keys, strings.Clone(entry.Key)) // which may alias a whole page
		}
	}
	return keys
}
