package admin

import (
	"cmp"
	"maps"
	"net/http"
	"strconv"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file has the headers with which each request of a transfer states what the transfer has assumed since its start.
// They are no parameters, because a node of an earlier release must ignore them.
const (
	creationIDHeader    = "Roamkv-Creation-Id"
	absoluteTimesHeader = "Roamkv-Absolute-Times"
	scopeHashHeader     = "Roamkv-Scope-Hash"
	lossEpochHeader     = "Roamkv-Loss-Epoch"
	restoreIDHeader     = "Roamkv-Restore-Id"
	stampEpochHeader    = "Roamkv-Stamp-Epoch"
	createdAtHeader     = "Roamkv-Created-At"
)

// withHeader returns a copy of c that adds header to each request.
func (c *Client) withHeader(header http.Header) *Client {
	extended := *c
	maps.Copy(header, c.header)
	extended.header = header
	return &extended
}

func formatNumber(number uint64) []string { return []string{strconv.FormatUint(number, 10)} }

func hashScope(scope clientapi.KeyScope) uint64 { return xxh3.HashString(string(scope)) }

func (c *Client) withTransferHeaders(creationID string, hasAbsoluteTimes bool) *Client {
	return c.withHeader(http.Header{creationIDHeader: {creationID}, absoluteTimesHeader: {strconv.FormatBool(hasAbsoluteTimes)}})
}

// WithSource returns a copy of c whose reads of records and changes fail with CodeGap once
// the user's prefixes differ from those of terms, or the cluster has lost data since. Another cluster refuses them.
func (c *Client) WithSource(terms Terms) *Client {
	header := http.Header{creationIDHeader: {terms.CreationID}, scopeHashHeader: formatNumber(hashScope(clientapi.NewKeyScope(terms.Prefixes...)))}
	if terms.LossEpoch != nil {
		header[lossEpochHeader] = formatNumber(*terms.LossEpoch)
	}
	return c.withHeader(header)
}

func (c *Client) withDestination(destination Destination) *Client {
	c = c.withTransferHeaders(destination.CreationID, destination.HasAbsoluteTimes)
	if destination.LossEpoch != nil {
		c = c.withHeader(http.Header{lossEpochHeader: formatNumber(*destination.LossEpoch)})
	}
	return c.withHeader(http.Header{restoreIDHeader: formatNumber(destination.RestoreID)})
}

// parseNumberHeader returns fallback if request has no header with that name.
func parseNumberHeader(request *http.Request, name string, fallback uint64) (uint64, error) {
	text := request.Header.Get(name)
	if text == "" {
		return fallback, nil
	}
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newError(CodeInvalid, "the header %s is %.64q, expected an unsigned integer", name, text)
	}
	return number, nil
}

// parseRestoreRun takes from current what the command has not stated.
func parseRestoreRun(request *http.Request, current *clustermap.Map) (*clustermap.RestoreRun, error) {
	restoreID, idErr := parseNumberHeader(request, restoreIDHeader, current.Settings.RestoreID)
	lossEpoch, epochErr := parseNumberHeader(request, lossEpochHeader, current.GetLossEpoch())
	return &clustermap.RestoreRun{RestoreID: restoreID, LossEpoch: lossEpoch}, cmp.Or(idErr, epochErr)
}

// parseStampHeaders returns an Overwrite with the Epoch 0 if request has no stamp.
func parseStampHeaders(request *http.Request) (bulk.Overwrite, error) {
	epoch, epochErr := parseNumberHeader(request, stampEpochHeader, 0)
	createdAt, createdAtErr := parseNumberHeader(request, createdAtHeader, 0)
	return bulk.Overwrite{Epoch: int64(epoch), CreatedAt: int64(createdAt)}, cmp.Or(epochErr, createdAtErr)
}

var (
	errScopeChanged = newError(CodeGap, "the prefixes of the user have changed during the transfer, which is therefore incomplete")
	errSourceLoss   = newError(CodeGap, "the cluster may have lost writes during the transfer")
)

// CheckUnchanged returns an error with CodeGap if a transfer that began with t cannot continue with later.
func (t Terms) CheckUnchanged(later Terms) error {
	switch {
	case clientapi.NewKeyScope(t.Prefixes...) != clientapi.NewKeyScope(later.Prefixes...):
		return errScopeChanged
	case t.LossEpoch != nil && later.LossEpoch != nil && *later.LossEpoch > *t.LossEpoch:
		return errSourceLoss
	}
	return nil
}

// checkSource is Terms.CheckUnchanged for a page that was read within scope. It follows that read, so
// that the map is as new as the voters' replies.
func (s *Server) checkSource(request *http.Request, scope clientapi.KeyScope) error {
	scopeHash, scopeErr := parseNumberHeader(request, scopeHashHeader, hashScope(scope))
	lossEpoch := s.node.Map().GetLossEpoch()
	expectedEpoch, epochErr := parseNumberHeader(request, lossEpochHeader, lossEpoch)
	switch err := cmp.Or(scopeErr, epochErr); {
	case err != nil:
		return err
	case scopeHash != hashScope(scope):
		return errScopeChanged
	case lossEpoch > expectedEpoch:
		return errSourceLoss
	}
	return nil
}
