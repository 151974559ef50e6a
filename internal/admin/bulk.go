package admin

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/roamkv/roamkv/internal/bulk"
	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/ownership"
)

// Terms describes the home terms of a cluster, which order its fencing tokens (O1).
type Terms struct {
	ClusterID      string                 `json:"cluster_id"`
	PartitionCount clustermap.PartitionID `json:"partitions"`
	HighestTerm    uint64                 `json:"highest_term"`
}

// GetTerms returns the home terms in the node's cluster map.
func (c *Client) GetTerms(ctx context.Context) (Terms, error) {
	return callEndpoint[Terms](ctx, c, http.MethodGet, "/v1/bulk/terms", nil, "")
}

// ReadPage calls [bulk.ReadPage] on the node, unless it is not in the given cluster.
func (c *Client) ReadPage(ctx context.Context, clusterID string, cursor bulk.Cursor) (bulk.Page, error) {
	encoded, err := json.Marshal(cursor)
	if err != nil {
		return bulk.Page{}, err
	}
	query := url.Values{"cluster_id": {clusterID}, "cursor": {string(encoded)}}
	return callEndpoint[bulk.Page](ctx, c, http.MethodGet, "/v1/bulk/records", query, "")
}

// WriteBatch calls [bulk.WriteBatch] on the node, unless its cluster could issue
// a fencing token that is not above tokenFloor.
func (c *Client) WriteBatch(ctx context.Context, tokenFloor uint64, batch *bulk.Batch) (bulk.Outcome, error) {
	query := url.Values{"token_floor": {strconv.FormatUint(tokenFloor, 10)}}
	return callEndpoint[bulk.Outcome](ctx, c, http.MethodPost, "/v1/bulk/records", query, string(batch.Encode()))
}

// getReadyMap returns the map of a node that is a member of a serving cluster.
func (s *Server) getReadyMap() (*clustermap.Map, error) {
	if !s.node.IsReady() {
		return nil, newError(CodeUnavailable, "node %q is not ready", s.node.Name())
	}
	return s.node.Map(), nil
}

func (s *Server) getTerms(*http.Request) (any, error) {
	current, err := s.getReadyMap()
	if err != nil {
		return nil, err
	}
	terms := Terms{ClusterID: current.Settings.ClusterID, PartitionCount: clustermap.PartitionID(len(current.Partitions))}
	for _, partition := range current.Partitions {
		terms.HighestTerm = max(terms.HighestTerm, partition.HomeTerm)
	}
	return terms, nil
}

func (s *Server) readPage(request *http.Request) (any, error) {
	current, err := s.getReadyMap()
	if err != nil {
		return nil, err
	}
	query := request.URL.Query()
	if expected := query.Get("cluster_id"); expected != current.Settings.ClusterID {
		return nil, newError(CodeRefused, "cluster_id is %q, but this node is in cluster %q", expected, current.Settings.ClusterID)
	}
	var cursor bulk.Cursor
	if json.Unmarshal([]byte(query.Get("cursor")), &cursor) != nil || int(cursor.EndPartition) > len(current.Partitions) {
		return nil, newError(CodeInvalid, "the parameter cursor must be a JSON cursor whose end_partition is at most %d", len(current.Partitions))
	}
	return bulk.ReadPage(request.Context(), s.node, cursor)
}

func (s *Server) writeBatch(request *http.Request) (any, error) {
	tokenFloor, err := parseParameter(request.URL.Query(), "token_floor", 0, func(text string) (uint64, error) {
		return strconv.ParseUint(text, 10, 64)
	})
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, newError(CodeInvalid, "read the batch, of at most %d bytes: %v", bulk.MaxBatchBytes, err)
	}
	batch, err := bulk.DecodeBatch(encoded)
	if err != nil {
		return nil, newError(CodeInvalid, "invalid batch: %v", err)
	}
	current, err := s.getReadyMap()
	if err != nil {
		return nil, err
	}
	if current.Settings.FirstHomeTerm <= ownership.GetTerm(tokenFloor) {
		return nil, newError(CodeRefused, "this cluster could repeat fencing tokens of the cluster that was backed up; "+
			"create a new one with 'roamkv init --token-floor %d' (in Go, ClusterOptions.TokenFloor) and restore into that", tokenFloor)
	}
	return bulk.WriteBatch(s.node, batch), nil
}
