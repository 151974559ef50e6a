package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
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
	// LossEpoch is a result of [clustermap.Map.GetLossEpoch]. Nodes of v0.5.0 set neither it nor the following fields.
	LossEpoch     *uint64 `json:"loss_epoch,omitempty"`
	RestoreID     uint64  `json:"restore_id,string"`
	FormatVersion uint32  `json:"format"`
}

// GetTerms returns the home terms in the node's cluster map.
func (c *Client) GetTerms(ctx context.Context) (Terms, error) {
	return callEndpoint[Terms](ctx, c, http.MethodGet, "/v1/bulk/terms", nil, "")
}

// ReadPage calls [bulk.ReadPage] on the node, unless it is not in the cluster of terms. It includes WithSource.
func (c *Client) ReadPage(ctx context.Context, terms Terms, cursor bulk.Cursor) (bulk.Page, error) {
	encoded, err := json.Marshal(cursor)
	if err != nil {
		return bulk.Page{}, err
	}
	query := url.Values{"cluster_id": {terms.ClusterID}, "cursor": {string(encoded)}}
	return callEndpoint[bulk.Page](ctx, c.WithSource(terms), http.MethodGet, "/v1/bulk/records", query, "")
}

// Destination says which cluster may take a bulk write.
type Destination struct {
	// BackupID is the backup that it awaits. For an import it is empty, and the cluster must await none.
	BackupID string
	// CreationID is that of its Terms, or empty for any cluster.
	CreationID string
	// HasAbsoluteTimes says that the deadlines come from a backup, even if BackupID is empty.
	HasAbsoluteTimes bool
	// LossEpoch is that of its Terms at the start of the transfer, or nil for any.
	LossEpoch *uint64
	// RestoreID is that of its Terms, or a result of BeginRestore.
	RestoreID uint64
}

func (d Destination) buildQuery() url.Values { return url.Values{"backup_id": {d.BackupID}} }

// WriteBatch calls [bulk.WriteBatch] on the node, if its cluster is destination.
func (c *Client) WriteBatch(ctx context.Context, destination Destination, batch *bulk.Batch) (bulk.Outcome, error) {
	return callEndpoint[bulk.Outcome](ctx, c.withDestination(destination), http.MethodPost, "/v1/bulk/records", destination.buildQuery(), string(batch.Encode()))
}

// WriteBatchOnce is WriteBatch with [bulk.WriteBatchOnce], if the cluster serves clients and stores stamps.
func (c *Client) WriteBatchOnce(ctx context.Context, destination Destination, epoch, createdAt int64, batch *bulk.Batch) (bulk.Outcome, error) {
	c = c.withHeader(http.Header{stampEpochHeader: formatNumber(uint64(epoch)), createdAtHeader: formatNumber(uint64(createdAt))})
	return c.WriteBatch(ctx, destination, batch)
}

type restoreStart struct {
	RestoreID uint64 `json:"restore_id,string"`
}

// BeginRestore returns a RestoreID for destination, once no write that an earlier restore, repair or import has sent can commit.
func (c *Client) BeginRestore(ctx context.Context, destination Destination) (restoreID uint64, err error) {
	start, err := callEndpoint[restoreStart](ctx, c.withDestination(destination), http.MethodPost, "/v1/bulk/begin-restore", destination.buildQuery(), "")
	return start.RestoreID, err
}

// EndRestore lets clients into a cluster that has every record of the backup. It is safe to repeat.
func (c *Client) EndRestore(ctx context.Context, destination Destination) error {
	_, err := callEndpoint[struct{}](ctx, c.withDestination(destination), http.MethodPost, "/v1/bulk/end-restore", destination.buildQuery(), "")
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
	if err == nil {
		err = checkCreationID(request, current)
	}
	return current, err
}

// checkCreationID accepts any request while current is nil.
func checkCreationID(request *http.Request, current *clustermap.Map) error {
	if expected := request.Header.Get(creationIDHeader); current != nil && expected != "" && expected != formatCreationID(&current.Settings) {
		return newError(CodeRefused, "the cluster was created again during the transfer, which is therefore incomplete")
	}
	return nil
}

func (s *Server) getTerms(request *http.Request) (any, error) {
	current, err := s.waitForReadyMap(request)
	if err != nil {
		return nil, err
	}
	terms := Terms{ClusterID: current.Settings.ClusterID, PartitionCount: clustermap.PartitionID(len(current.Partitions))}
	terms.CreationID, terms.AwaitedBackup = formatCreationID(&current.Settings), current.Settings.AwaitedBackup
	terms.LossEpoch, terms.RestoreID, terms.FormatVersion = new(current.GetLossEpoch()), current.Settings.RestoreID, current.GetFormatVersion()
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
	scope := getUser(request).GetScope()
	page, err := bulk.ReadPage(request.Context(), bulk.LimitSource(s.store, scope), cursor)
	if err == nil {
		err = s.checkSource(request, scope)
	}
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

// checkDestination returns the Settings.RestoreID that request expects, or an error unless the cluster can take its bulk write.
func (s *Server) checkDestination(request *http.Request, hasAbsoluteTimes bool) (restoreID uint64, err error) {
	current, err := s.waitForTransferMap(request)
	if err != nil {
		return 0, err
	}
	if query := request.URL.Query(); query.Get("backup_id") == clustermap.StandbyBackupID {
		err = checkMirrorWrite(query, &current.Settings)
	} else {
		err = checkBackupID(query.Get("backup_id"), current.Settings.AwaitedBackup)
	}
	run, parseErr := parseRestoreRun(request, current)
	if err = cmp.Or(err, parseErr); err != nil {
		return 0, err
	}
	if err := current.CheckRestoreRun(run); err != nil {
		return 0, newError(CodeRefused, "%v", err)
	}
	if hasAbsoluteTimes && s.node.GetTimeStatus().IsAhead {
		return 0, newError(CodeUnavailable, "cluster time is far ahead of the wall clocks, so restored records would expire early; see 'roamkv step-time'")
	}
	return run.RestoreID, nil
}

// completeOutcome adds what the command needs for its next write.
func (s *Server) completeOutcome(outcome bulk.Outcome) bulk.Outcome {
	if now, isSynchronized := s.node.GetClusterTime(); isSynchronized {
		outcome.ClusterTime = now
	}
	outcome.RestoreID = s.node.Map().Settings.RestoreID
	return outcome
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
	overwrite, err := parseStampHeaders(request)
	if err == nil {
		overwrite.RestoreID, err = s.checkDestination(request, mode == bulk.Restore || request.Header.Get(absoluteTimesHeader) == "true")
	}
	if err != nil {
		return nil, err
	}
	if mode == bulk.KeepExisting && overwrite.Epoch > 0 && s.node.Map().GetFormatVersion() >= overwriteFormatVersion {
		return s.completeOutcome(bulk.WriteBatchOnce(s.store, batch, overwrite)), nil
	}
	return s.completeOutcome(bulk.WriteBatch(s.store, batch, mode)), nil
}

func (s *Server) beginRestore(request *http.Request) (any, error) {
	backupID := request.URL.Query().Get("backup_id")
	if backupID != "" {
		if err := checkWholeRestore(getUser(request)); err != nil {
			return nil, err
		}
	}
	current, err := s.waitForTransferMap(request)
	if err == nil {
		err = checkBackupID(backupID, current.Settings.AwaitedBackup)
	}
	if err != nil {
		return nil, err
	}
	restoreID, err := s.controller.BeginRestore(request.Context())
	return restoreStart{restoreID}, err
}

func (s *Server) endRestore(request *http.Request) (any, error) {
	if err := checkWholeRestore(getUser(request)); err != nil {
		return nil, err
	}
	current, err := s.waitForTransferMap(request)
	if err != nil {
		return nil, err
	}
	run, err := parseRestoreRun(request, current)
	if err == nil && current.Settings.AwaitedBackup != "" {
		err = checkBackupID(request.URL.Query().Get("backup_id"), current.Settings.AwaitedBackup)
	}
	if err != nil {
		return nil, err
	}
	return struct{}{}, convertStandbyRefusal(s.controller.EndRestore(request.Context(), run))
}
