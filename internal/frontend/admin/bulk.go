package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// The headers that every request of a transfer carries.
const (
	creationIDHeader    = "Roamkv-Creation-Id"
	absoluteTimesHeader = "Roamkv-Absolute-Times"
)

// Terms describes the home terms of a cluster, which order its fencing tokens (O1).
type Terms struct {
	ClusterID      string                 `json:"cluster_id"`
	PartitionCount clustermap.PartitionID `json:"partitions"`
	// HighestTerm is the highest token without its low clustermap.WideCounterBits.
	HighestTerm uint64 `json:"highest_term"`
	// Ceiling is nil if the cluster has none.
	Ceiling     *clustermap.Ceiling `json:"term_ceiling,omitempty"`
	ClusterTime time.Time           `json:"cluster_time"`
	// CreationID differs even between clusters with the same credentials.
	CreationID string `json:"creation_id"`
	// AwaitedBackup is the id of the backup that the cluster awaits, if any.
	AwaitedBackup string `json:"awaited_backup,omitempty"`
	// TokenFloor is below every token of a cluster with a ceiling.
	TokenFloor uint64 `json:"token_floor,string"`
	// Prefixes are those to which the user's transfers are limited, if any.
	Prefixes []string `json:"prefixes,omitempty"`
}

// GetTerms returns the home terms in the node's cluster map.
func (c *Client) GetTerms(ctx context.Context) (Terms, error) {
	return callEndpoint[Terms](ctx, c, http.MethodGet, "/v1/bulk/terms", nil, "")
}

// ReadPage calls [bulk.ReadPage] on the node, unless it is not in the cluster of terms.
func (c *Client) ReadPage(ctx context.Context, terms Terms, cursor bulk.Cursor) (bulk.Page, error) {
	encoded, err := json.Marshal(cursor)
	if err != nil {
		return bulk.Page{}, err
	}
	query := url.Values{"cluster_id": {terms.ClusterID}, "cursor": {string(encoded)}}
	return callEndpoint[bulk.Page](ctx, c.withTransferHeaders(terms.CreationID, false), http.MethodGet, "/v1/bulk/records", query, "")
}

// Destination says which cluster may take a bulk write.
type Destination struct {
	// BackupID is the backup that it awaits. For an import it is empty, and the cluster must await none.
	BackupID string
	// CreationID is that of its Terms, or empty for any cluster.
	CreationID string
	// HasAbsoluteTimes says that the deadlines come from a backup, even if BackupID is empty.
	HasAbsoluteTimes bool
}

func (d Destination) buildQuery() url.Values { return url.Values{"backup_id": {d.BackupID}} }

func (c *Client) withTransferHeaders(creationID string, hasAbsoluteTimes bool) *Client {
	extended := *c
	extended.header = http.Header{creationIDHeader: {creationID}, absoluteTimesHeader: {strconv.FormatBool(hasAbsoluteTimes)}}
	return &extended
}

// WriteBatch calls [bulk.WriteBatch] on the node, if its cluster is destination.
func (c *Client) WriteBatch(ctx context.Context, destination Destination, batch *bulk.Batch) (bulk.Outcome, error) {
	c = c.withTransferHeaders(destination.CreationID, destination.HasAbsoluteTimes)
	return callEndpoint[bulk.Outcome](ctx, c, http.MethodPost, "/v1/bulk/records", destination.buildQuery(), string(batch.Encode()))
}

// EndRestore lets clients into a cluster that has every record of the backup. It is safe to repeat.
func (c *Client) EndRestore(ctx context.Context, destination Destination) error {
	c = c.withTransferHeaders(destination.CreationID, destination.HasAbsoluteTimes)
	_, err := callEndpoint[struct{}](ctx, c, http.MethodPost, "/v1/bulk/end-restore", destination.buildQuery(), "")
	return err
}

// CheckBackupID returns an error unless the cluster awaits the backup with backupID, or none if that is empty.
func (t Terms) CheckBackupID(backupID string) error { return checkBackupID(backupID, t.AwaitedBackup) }

func checkBackupID(backupID, awaitedID string) error {
	const advice = "to restore this backup, create a new cluster with 'roamkv init --restore %s'"
	switch {
	case awaitedID == clustermap.StandbyBackupID:
		return newError(CodeRefused, "this cluster is a standby, and accepts only the writes of 'roamkv mirror' until 'roamkv promote'")
	case backupID == awaitedID:
		return nil
	case backupID == "":
		return newError(CodeRefused, "this cluster accepts no other writes until backup %s is restored", awaitedID)
	case awaitedID == "":
		return newError(CodeRefused, "this cluster has finished its restore or never awaited one, so its clients may have deleted keys of the backup; "+advice, backupID)
	}
	return newError(CodeRefused, "this cluster awaits backup %s; "+advice, awaitedID, backupID)
}

// waitForReadyMap returns the map once the node is a member of a serving cluster.
func (s *Server) waitForReadyMap(request *http.Request) (*clustermap.Map, error) {
	ctx, cancel := s.store.WithDefaultTimeout(request.Context())
	defer cancel()
	if err := s.store.WaitUntilReady(ctx); err != nil {
		return nil, newError(CodeUnavailable, "%v", err)
	}
	return s.node.Map(), nil
}

func formatCreationID(settings *clustermap.Settings) string {
	return fmt.Sprintf("%s-%x", settings.ClusterID, settings.CreationID)
}

// waitForTransferMap is waitForReadyMap, and refuses a request that continues a transfer with another cluster.
func (s *Server) waitForTransferMap(request *http.Request) (*clustermap.Map, error) {
	current, err := s.waitForReadyMap(request)
	if expected := request.Header.Get(creationIDHeader); err == nil && expected != "" && expected != formatCreationID(&current.Settings) {
		return nil, newError(CodeRefused, "the cluster was created again during the transfer, which is therefore incomplete")
	}
	return current, err
}

func (s *Server) getTerms(request *http.Request) (any, error) {
	current, err := s.waitForReadyMap(request)
	if err != nil {
		return nil, err
	}
	terms := Terms{ClusterID: current.Settings.ClusterID, PartitionCount: clustermap.PartitionID(len(current.Partitions))}
	terms.CreationID, terms.AwaitedBackup = formatCreationID(&current.Settings), current.Settings.AwaitedBackup
	if scope := getUser(request).GetScope(); scope != clientapi.AllKeys {
		terms.Prefixes = scope.ListPrefixes()
	}
	if terms.ClusterTime, err = s.store.WaitForClusterTime(request.Context()); err != nil {
		return nil, err
	}
	highestTerm := current.FindHighestHomeTerm()
	terms.HighestTerm = current.Settings.MakeSequence(highestTerm, 0) >> clustermap.WideCounterBits
	if current.Settings.HasTermCeiling() {
		// The terms are above the ceiling if the clock was ahead when the cluster was created.
		terms.Ceiling = new(current.Settings.TermCeiling.RaiseTo(highestTerm, terms.ClusterTime))
		terms.TokenFloor = current.Settings.MakeSequence(current.Settings.FirstHomeTerm, 0)
	}
	return terms, nil
}

// getMaxPageBytes has space for the entries of a [bulk.Page] and for their encoding.
func (s *Server) getMaxPageBytes() int { return 2 * (bulk.FullBatchBytes + s.getMaxRecordBytes()) }

func (s *Server) readPage(request *http.Request) (*largeReply, error) {
	current, err := s.waitForTransferMap(request)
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
	if cursor.IsRestore {
		if err := checkWholeRestore(getUser(request)); err != nil {
			return nil, err
		}
		if current.Settings.AwaitedBackup == "" {
			return nil, newError(CodeRefused, "this cluster has finished its restore or never awaited one")
		}
	}
	page, err := bulk.ReadPage(request.Context(), bulk.LimitSource(s.store, getUser(request).GetScope()), cursor)
	if err != nil {
		return nil, err
	}
	const base64CodingFactor = 4 // the encoder's buffer and its copy
	pageBytes := 0
	for _, batch := range page.Batches {
		pageBytes += len(batch)
	}
	return &largeReply{base64CodingFactor * pageBytes, func() any { return &page }}, nil
}

// decodeBatch decodes the body of a bulk write, if the user may send that.
func decodeBatch[B interface{ ValidateExternal() error }](s *Server, request *http.Request, encoded []byte, decode func([]byte) (B, error)) (batch B, err error) {
	isRestore := request.URL.Query().Get("backup_id") != ""
	if isRestore {
		if err := checkWholeRestore(getUser(request)); err != nil {
			return batch, err
		}
	}
	coding, err := s.reserveMemory(request.Context(), s.codingMemory, codingFactor*len(encoded))
	if err != nil {
		return batch, err
	}
	defer coding.releaseAll()
	if batch, err = decode(encoded); err == nil && !isRestore { // A restore keeps whatever its source had stored.
		err = batch.ValidateExternal()
	}
	if err != nil {
		return batch, newError(CodeInvalid, "invalid batch: %v", err)
	}
	return batch, nil
}

// checkDestination returns an error unless the cluster can take the bulk write of request.
func (s *Server) checkDestination(request *http.Request, hasAbsoluteTimes bool) error {
	current, err := s.waitForTransferMap(request)
	if err != nil {
		return err
	}
	if query := request.URL.Query(); query.Get("backup_id") == clustermap.StandbyBackupID {
		err = checkMirrorWrite(query, &current.Settings)
	} else {
		err = checkBackupID(query.Get("backup_id"), current.Settings.AwaitedBackup)
	}
	if err != nil {
		return err
	}
	if hasAbsoluteTimes && s.node.GetTimeStatus().IsAhead {
		return newError(CodeUnavailable, "cluster time is far ahead of the wall clocks, so restored records would expire early; see 'roamkv step-time'")
	}
	return nil
}

func (s *Server) writeBatch(request *http.Request, encoded []byte) (any, error) {
	mode := bulk.KeepExisting
	if request.URL.Query().Get("backup_id") != "" {
		mode = bulk.Restore
	}
	batch, err := decodeBatch(s, request, encoded, bulk.DecodeBatch)
	if err != nil {
		return nil, err
	}
	for _, entry := range batch.Entries {
		if err := checkKeys(getUser(request), entry.Key); err != nil {
			return nil, err
		}
	}
	if err := s.checkDestination(request, mode == bulk.Restore || request.Header.Get(absoluteTimesHeader) == "true"); err != nil {
		return nil, err
	}
	return bulk.WriteBatch(s.store, batch, mode), nil
}

func (s *Server) endRestore(request *http.Request) (any, error) {
	if err := checkWholeRestore(getUser(request)); err != nil {
		return nil, err
	}
	backupID := request.URL.Query().Get("backup_id")
	current, err := s.waitForTransferMap(request)
	if err != nil || current.Settings.AwaitedBackup == "" {
		return struct{}{}, err
	}
	if err := checkBackupID(backupID, current.Settings.AwaitedBackup); err != nil {
		return nil, err
	}
	return struct{}{}, s.controller.EndRestore(request.Context())
}
