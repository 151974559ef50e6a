package admin

import (
	"context"
	"encoding/json"
	"fmt"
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

// Origin identifies the backup that a batch is from. It is zero for an import.
type Origin struct {
	BackupID   string
	TokenFloor uint64
}

// FormatInitFlags returns the flags of 'roamkv init' for a cluster that accepts the backup.
func (o Origin) FormatInitFlags() string {
	return fmt.Sprintf("--restore %s --token-floor %d", o.BackupID, o.TokenFloor)
}

func (o Origin) encodeQuery() url.Values {
	return url.Values{"backup_id": {o.BackupID}, "token_floor": {strconv.FormatUint(o.TokenFloor, 10)}}
}

func parseOrigin(query url.Values) (Origin, error) {
	tokenFloor, err := parseParameter(query, "token_floor", 0, func(text string) (uint64, error) {
		return strconv.ParseUint(text, 10, 64)
	})
	return Origin{BackupID: query.Get("backup_id"), TokenFloor: tokenFloor}, err
}

// checkCluster requires a cluster that awaits exactly this backup, or none for an
// import, and that issues only fencing tokens above the floor.
func (o Origin) checkCluster(settings clustermap.Settings) error {
	var problem string
	switch {
	case o.BackupID == "" && settings.AwaitedBackup != "":
		return newError(CodeRefused, "this cluster accepts no other writes until backup %s is restored", settings.AwaitedBackup)
	case o.BackupID != "" && settings.AwaitedBackup == "":
		problem = "this cluster has finished its restore or never awaited one, so its clients may have deleted keys of the backup"
	case o.BackupID != settings.AwaitedBackup:
		problem = fmt.Sprintf("this cluster awaits backup %s, not %s", settings.AwaitedBackup, o.BackupID)
	case settings.FirstHomeTerm <= ownership.GetTerm(o.TokenFloor):
		problem = "this cluster could repeat fencing tokens of the cluster that was backed up"
	default:
		return nil
	}
	return newError(CodeRefused, "%s; to restore this backup, create a new cluster with 'roamkv init %s'", problem, o.FormatInitFlags())
}

// WriteBatch calls [bulk.WriteBatch] on the node, unless its cluster does not accept origin.
func (c *Client) WriteBatch(ctx context.Context, origin Origin, batch *bulk.Batch) (bulk.Outcome, error) {
	return callEndpoint[bulk.Outcome](ctx, c, http.MethodPost, "/v1/bulk/records", origin.encodeQuery(), string(batch.Encode()))
}

// EndRestore lets clients into a cluster that has every record of origin. It is safe to repeat.
func (c *Client) EndRestore(ctx context.Context, origin Origin) error {
	_, err := callEndpoint[struct{}](ctx, c, http.MethodPost, "/v1/bulk/end-restore", origin.encodeQuery(), "")
	return err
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
	origin, err := parseOrigin(request.URL.Query())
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
	if err := origin.checkCluster(current.Settings); err != nil {
		return nil, err
	}
	return bulk.WriteBatch(s.node, batch, origin.BackupID != ""), nil
}

func (s *Server) endRestore(request *http.Request) (any, error) {
	origin, err := parseOrigin(request.URL.Query())
	if err != nil {
		return nil, err
	}
	current, err := s.getReadyMap()
	if err != nil || current.Settings.AwaitedBackup == "" {
		return struct{}{}, err
	}
	if err := origin.checkCluster(current.Settings); err != nil {
		return nil, err
	}
	return struct{}{}, s.node.EndRestore(request.Context())
}
