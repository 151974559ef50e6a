package admin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// A KeyPage ends at any of these, so that a rare prefix delays no reply.
const (
	fullKeyPageCount   = 1000
	fullKeyPageBytes   = 256 << 10
	maxKeyPageDuration = time.Second
)

// KeyPage is one step of a scan. It may be empty.
type KeyPage struct {
	Keys []Text `json:"keys"`
	// Cursor continues the scan. It is empty at the end.
	Cursor string `json:"cursor"`
}

// ListKeys returns keys that start with prefix, and whose records match filter. An empty cursor begins the scan.
func (c *Client) ListKeys(ctx context.Context, prefix string, filter node.ScanFilter, cursor string) (KeyPage, error) {
	query := url.Values{"prefix": {prefix}, "cursor": {cursor}}
	for _, condition := range filter.Fields {
		query.Add("field", condition.Name)
		query.Add("value", condition.Value)
	}
	if filter.NeedsHolder() {
		query.Set("held", strconv.FormatBool(filter.OnlyHeld))
	}
	return callEndpoint[KeyPage](ctx, c, http.MethodGet, "/v1/keys", query, "")
}

func parseScanFilter(query url.Values) (filter node.ScanFilter, err error) {
	names, values := query["field"], query["value"]
	if len(names) != len(values) {
		return filter, newError(CodeInvalid, "the parameter field occurs %d times and value %d times, but they must come in pairs", len(names), len(values))
	}
	for index, name := range names {
		filter.Fields = append(filter.Fields, node.FieldCondition{Name: name, Value: values[index]})
	}
	if filter.OnlyHeld, err = parseParameter(query, "held", false, strconv.ParseBool); err != nil {
		return filter, err
	}
	filter.OnlyUnheld = query.Get("held") != "" && !filter.OnlyHeld
	if err := filter.Validate(); err != nil {
		return filter, newError(CodeInvalid, "%v", err)
	}
	return filter, nil
}

// getMaxKeyPageBytes has space for a KeyPage that is almost full, plus one page of a scan.
func getMaxKeyPageBytes() int { return 2 * fullKeyPageBytes }

func (s *Server) listKeys(request *http.Request) (*largeReply, error) {
	current, query := s.node.Map(), request.URL.Query()
	if !s.monitor.IsReadyForClients() || current == nil {
		return nil, newError(CodeUnavailable, "node %q is not ready, or its cluster serves no client yet", s.node.Name())
	}
	filter, err := parseScanFilter(query)
	if err != nil {
		return nil, err
	}
	partition, afterKey, err := parseKeyCursor(query.Get("cursor"), len(current.Partitions))
	if query.Get("cursor") == "" {
		err = s.store.BeginScan(request.Context())
	}
	if err != nil {
		return nil, err
	}
	scan := keyScan{
		source:  bulk.LimitSource(s.store, getUser(request).GetScope()),
		options: node.ScanOptions{Prefix: query.Get("prefix"), Filter: filter},
		endsAt:  time.Now().Add(maxKeyPageDuration), partition: partition, afterKey: afterKey, keys: []Text{},
	}
	cursor, err := scan.readPage(request.Context(), len(current.Partitions))
	if err != nil {
		return nil, err
	}
	result := KeyPage{Keys: scan.keys, Cursor: cursor}
	return &largeReply{codingFactor * scan.keyBytes, func() any { return result }}, nil
}

// keyScan collects the keys of one KeyPage.
type keyScan struct {
	source  bulk.Source
	options node.ScanOptions
	window  node.ScanWindow
	endsAt  time.Time

	// partition and afterKey follow keys.
	partition int
	afterKey  string
	keys      []Text
	keyBytes  int
}

// partitionKeys is what one round has read from a partition.
type partitionKeys struct {
	keys      []Text
	byteCount int
	nextKey   string
	isDone    bool
}

func (s *keyScan) isFull() bool {
	return len(s.keys) >= fullKeyPageCount || s.keyBytes >= fullKeyPageBytes
}

func (s *keyScan) readPage(ctx context.Context, partitionCount int) (cursor string, err error) {
	for firstPartition := s.partition; ; {
		if err := s.readRound(ctx, min(s.window.GetSize(), partitionCount-s.partition)); err != nil || s.partition == partitionCount {
			return "", err
		}
		if s.isFull() || time.Now().After(s.endsAt) {
			return strconv.Itoa(s.partition) + "." + url.QueryEscape(s.afterKey), nil
		}
		s.window.LimitToKeys(int64(fullKeyPageCount-len(s.keys)), len(s.keys), s.partition-firstPartition)
	}
}

// readRound reads partitionCount partitions at once. A cursor is one position, so it discards what follows an unfinished one.
func (s *keyScan) readRound(ctx context.Context, partitionCount int) error {
	round, startedAt := make([]partitionKeys, partitionCount), time.Now()
	round[0].nextKey = s.afterKey
	group, ctx := errgroup.WithContext(ctx)
	for index := range round {
		group.Go(func() error {
			return s.readPartition(ctx, clustermap.PartitionID(s.partition+index), &round[index], fullKeyPageBytes/partitionCount)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	byteCount := 0
	for _, found := range round {
		byteCount += found.byteCount
	}
	s.window.RecordRound(partitionCount, byteCount, time.Since(startedAt))
	for _, found := range round {
		for _, key := range found.keys {
			s.keys, s.keyBytes = append(s.keys, key), s.keyBytes+len(key)
		}
		if s.afterKey = found.nextKey; found.isDone {
			s.partition, s.afterKey = s.partition+1, ""
		}
		if !found.isDone || s.isFull() {
			break
		}
	}
	return nil
}

// readPartition reads at least one page.
func (s *keyScan) readPartition(ctx context.Context, partition clustermap.PartitionID, found *partitionKeys, maxBytes int) error {
	for {
		page, err := s.source.Scan(ctx, partition, found.nextKey, s.options)
		for _, entry := range page.Entries {
			found.keys = append(found.keys, Text(strings.Clone(entry.Key)))
		}
		found.byteCount, found.nextKey, found.isDone = found.byteCount+node.MeasureScanPage(&page), page.NextKey, page.Done
		if err != nil || page.Done || found.byteCount >= maxBytes || time.Now().After(s.endsAt) {
			return err
		}
	}
}

func parseKeyCursor(cursor string, partitionCount int) (partition int, afterKey string, err error) {
	if cursor == "" {
		return 0, "", nil
	}
	number, escapedKey, _ := strings.Cut(cursor, ".")
	if partition, err = strconv.Atoi(number); err == nil {
		afterKey, err = url.QueryUnescape(escapedKey)
	}
	if err != nil || partition < 0 || partition >= partitionCount {
		return 0, "", newError(CodeInvalid, "the parameter cursor is %q, but must be that of the previous reply", cursor)
	}
	return partition, afterKey, nil
}
