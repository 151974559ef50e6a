package admin

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
)

// overwriteFormatVersion is the first format in which every owner stores stamps (Q5).
const overwriteFormatVersion = 6

// WriteChanges calls [bulk.WriteChanges] on the node, if its cluster is destination.
// The mode must be [bulk.Exact] if and only if destination has a BackupID. The RestoreID is that of destination.
func (c *Client) WriteChanges(ctx context.Context, destination Destination, overwrite bulk.Overwrite, batch *bulk.ChangeBatch) (bulk.Outcome, error) {
	query := destination.buildQuery()
	query.Set("mode", string(overwrite.Mode))
	query.Set("epoch", strconv.FormatInt(overwrite.Epoch, 10))
	query.Set("created_at", strconv.FormatInt(overwrite.CreatedAt, 10))
	return callEndpoint[bulk.Outcome](ctx, c.withDestination(destination), http.MethodPost, "/v1/bulk/changes", query, string(batch.Encode()))
}

func parseOverwrite(query url.Values) (bulk.Overwrite, error) {
	mode := bulk.OverwriteMode(query.Get("mode"))
	isRepair, hasBackupID := mode == bulk.Repair || mode == bulk.RepairExceptQueue, query.Get("backup_id") != ""
	if hasBackupID && mode != bulk.Exact || !hasBackupID && !isRepair {
		return bulk.Overwrite{}, newError(CodeInvalid, "the parameter mode is %.64q, but must be %q with backup_id, and %q or %q without", mode, bulk.Exact, bulk.Repair, bulk.RepairExceptQueue)
	}
	epoch, epochErr := strconv.ParseInt(query.Get("epoch"), 10, 64)
	createdAt, createdAtErr := strconv.ParseInt(query.Get("created_at"), 10, 64)
	if epochErr != nil || createdAtErr != nil || min(epoch, createdAt) <= 0 {
		return bulk.Overwrite{}, newError(CodeInvalid, "the parameters epoch and created_at must be positive integers")
	}
	return bulk.Overwrite{Mode: mode, Epoch: epoch, CreatedAt: createdAt}, nil
}

func (s *Server) writeChanges(request *http.Request, encoded []byte) (any, error) {
	overwrite, err := parseOverwrite(request.URL.Query())
	if err != nil {
		return nil, err
	}
	batch, err := decodeBatch(s, request, encoded, bulk.DecodeChangeBatch)
	if err != nil {
		return nil, err
	}
	for _, change := range batch.Changes {
		if err := checkKeys(getUser(request), change.Key); err != nil {
			return nil, err
		}
	}
	if overwrite.RestoreID, err = s.checkDestination(request, true); err != nil {
		return nil, err
	}
	if version := s.node.Map().GetFormatVersion(); version < overwriteFormatVersion {
		return nil, newError(CodeUnavailable, "the cluster has format %d, and overwrites need format %d, which begins a minute after the last node's upgrade", version, overwriteFormatVersion)
	}
	return s.completeOutcome(bulk.WriteChanges(s.store, batch, overwrite)), nil
}
