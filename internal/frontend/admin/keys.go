package admin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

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

// ListKeys returns keys that start with prefix. An empty cursor begins the scan.
func (c *Client) ListKeys(ctx context.Context, prefix, cursor string) (KeyPage, error) {
	return callEndpoint[KeyPage](ctx, c, http.MethodGet, "/v1/keys", url.Values{"prefix": {prefix}, "cursor": {cursor}}, "")
}

// getMaxKeyPageBytes has space for a KeyPage that is almost full, plus one page of a scan.
func getMaxKeyPageBytes() int { return 2 * fullKeyPageBytes }

func (s *Server) listKeys(request *http.Request) (*largeReply, error) {
	current, query := s.node.Map(), request.URL.Query()
	if !s.monitor.IsReadyForClients() || current == nil {
		return nil, newError(CodeUnavailable, "node %q is not ready", s.node.Name())
	}
	partition, afterKey, err := parseKeyCursor(query.Get("cursor"), len(current.Partitions))
	if query.Get("cursor") == "" {
		err = s.store.BeginScan(request.Context())
	}
	if err != nil {
		return nil, err
	}
	source := bulk.LimitSource(s.store, getUser(request).GetScope())
	result, keyBytes := KeyPage{Keys: []Text{}}, 0
	for startedAt := time.Now(); partition < len(current.Partitions); {
		if len(result.Keys) >= fullKeyPageCount || keyBytes >= fullKeyPageBytes || time.Since(startedAt) > maxKeyPageDuration {
			result.Cursor = strconv.Itoa(partition) + "." + url.QueryEscape(afterKey)
			break
		}
		page, err := source.Scan(request.Context(), clustermap.PartitionID(partition), afterKey, node.ScanOptions{Prefix: query.Get("prefix")})
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			result.Keys, keyBytes = append(result.Keys, Text(strings.Clone(entry.Key))), keyBytes+len(entry.Key)
		}
		if afterKey = page.NextKey; page.Done {
			partition, afterKey = partition+1, ""
		}
	}
	return &largeReply{codingFactor * keyBytes, func() any { return result }}, nil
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
