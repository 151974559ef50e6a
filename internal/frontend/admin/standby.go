package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/roamkv/roamkv/internal/frontend/access"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/runtime/standby"
)

// maxMirrorReportBytes has space for a position whose every byte is escaped.
const maxMirrorReportBytes = 8 * clustermap.MaxMirrorPositionBytes

// Standby is the part of a Status about a cluster that follows another.
type Standby struct {
	// Source is empty until a mirror has run.
	Source string `json:"source"`
	// CompleteAt is the time before which the cluster has every write of its source. Until the first copy has finished, it and LagSeconds are absent.
	CompleteAt time.Time `json:"complete_at,omitzero"`
	LagSeconds *float64  `json:"lag_s,omitempty"`
	// IsCopying is set during a full copy, or after its interruption.
	IsCopying bool `json:"copying"`
}

// describeStandby needs now only for LagSeconds, and takes the zero time for an unknown one.
func describeStandby(state *clustermap.MirrorState, now time.Time) *Standby {
	described := &Standby{Source: state.SourceID, IsCopying: state.CopyID != 0 && state.Position == ""}
	if state.CompleteAt != 0 {
		if described.CompleteAt = time.UnixMilli(state.CompleteAt).UTC(); !now.IsZero() {
			described.LagSeconds = new(max(now.Sub(described.CompleteAt), 0).Seconds())
		}
	}
	return described
}

func (s *Status) describeStandby(settings *clustermap.Settings, source observedNode) {
	if !settings.IsStandby() {
		return
	}
	now, isSynchronized := source.GetClusterTime()
	if !isSynchronized {
		now = time.Time{}
	}
	s.Standby = describeStandby(&settings.Standby.MirrorState, now)
}

func (m metricSink) addStandby(state *Standby) {
	if m.addFlag("standby", state != nil, "Whether the cluster is a standby, which serves no client."); state == nil {
		return
	}
	m.addFlag("mirror_complete", !state.CompleteAt.IsZero(), "Whether a mirror has copied every record of the source.")
	if state.LagSeconds != nil {
		m.addMetric("mirror_lag_seconds", "Age of the oldest write of the source that this standby may lack. It keeps rising without a mirror.", prometheus.GaugeValue, *state.LagSeconds, nil)
	}
}

// GetMirrorState returns what mirrors have stored in the standby that has creationID.
func (c *Client) GetMirrorState(ctx context.Context, creationID string) (clustermap.MirrorState, error) {
	return callEndpoint[clustermap.MirrorState](ctx, c.withTransferHeaders(creationID, true), http.MethodGet, "/v1/standby/mirror", nil, "")
}

// ReportMirror stores report in the standby that has creationID. It is safe to repeat.
func (c *Client) ReportMirror(ctx context.Context, creationID string, report clustermap.MirrorReport) error {
	encoded, err := json.Marshal(report)
	if err == nil {
		_, err = callEndpoint[struct{}](ctx, c.withTransferHeaders(creationID, true), http.MethodPut, "/v1/standby/mirror", nil, string(encoded))
	}
	return err
}

// ListStandbyKeys returns a page of the keys of a standby's partition, including those that have only locks.
func (c *Client) ListStandbyKeys(ctx context.Context, creationID string, partition clustermap.PartitionID, cursor string) (KeyPage, error) {
	query := url.Values{"partition": {strconv.Itoa(int(partition))}, "cursor": {cursor}}
	return callEndpoint[KeyPage](ctx, c.withTransferHeaders(creationID, true), http.MethodGet, "/v1/standby/keys", query, "")
}

// Promote makes a standby serve clients. It returns the state at the promotion, and is safe to repeat.
func (c *Client) Promote(ctx context.Context, acceptsIncomplete bool) (Standby, error) {
	return callEndpoint[Standby](ctx, c, http.MethodPost, "/v1/promote", url.Values{"accept_incomplete": {strconv.FormatBool(acceptsIncomplete)}}, "")
}

// checkStandbyUser is for the operations of a standby, each of which concerns the keys of all users.
func checkStandbyUser(user *access.User) error {
	if user.GetScope() != clientapi.AllKeys {
		return newError(CodeForbidden, "%s has prefixes, but a mirror and a promotion require the role admin with every key", user.Describe())
	}
	return nil
}

// waitForStandbyMap is waitForTransferMap for a request of a mirror.
func (s *Server) waitForStandbyMap(request *http.Request) (*clustermap.Map, error) {
	if err := checkStandbyUser(getUser(request)); err != nil {
		return nil, err
	}
	current, err := s.waitForTransferMap(request)
	if err != nil {
		return nil, err
	}
	if err := current.Settings.CheckStandby(); err != nil {
		return nil, newError(CodeRefused, "%v", err)
	}
	return current, nil
}

// checkMirrorWrite refuses at once what the owners would (M30).
func checkMirrorWrite(query url.Values, settings *clustermap.Settings) error {
	epoch, err := parseParameter(query, "epoch", 0, strconv.Atoi)
	if err = cmp.Or(err, settings.CheckCopyEpoch(int64(epoch))); err != nil {
		return newError(CodeRefused, "%v", err)
	}
	return nil
}

func (s *Server) getMirrorState(request *http.Request) (any, error) {
	current, err := s.waitForStandbyMap(request)
	if err != nil {
		return nil, err
	}
	return current.Settings.Standby.MirrorState, nil
}

func (s *Server) reportMirror(request *http.Request, encoded []byte) (any, error) {
	if _, err := s.waitForStandbyMap(request); err != nil {
		return nil, err
	}
	var report clustermap.MirrorReport
	if err := json.Unmarshal(encoded, &report); err != nil {
		return nil, newError(CodeInvalid, "invalid report: %v", err)
	}
	return struct{}{}, convertStandbyRefusal(s.controller.ReportMirror(request.Context(), report))
}

func convertStandbyRefusal(err error) error {
	if errors.As(err, new(standby.Refusal)) {
		return newError(CodeRefused, "%v", err)
	}
	return err
}

// listStandbyKeys reads values, without which a page omits a doubtful key that has only locks.
func (s *Server) listStandbyKeys(request *http.Request) (*largeReply, error) {
	current, err := s.waitForStandbyMap(request)
	if err != nil {
		return nil, err
	}
	query := request.URL.Query()
	partition, afterKey, err := parseKeyCursor(query.Get("partition")+"."+query.Get("cursor"), len(current.Partitions))
	if err != nil {
		return nil, err
	}
	page, err := s.store.Scan(request.Context(), clustermap.PartitionID(partition), afterKey, node.ScanOptions{WithValues: true, IsRestore: true})
	if err != nil {
		return nil, err
	}
	result := KeyPage{Keys: []Text{}}
	for _, entry := range slices.Concat(page.Entries, page.Retained) {
		result.Keys = append(result.Keys, Text(entry.Key))
	}
	if !page.Done {
		result.Cursor = url.QueryEscape(page.NextKey)
	}
	return &largeReply{codingFactor * node.MeasureScanPage(&page), func() any { return result }}, nil
}

func (s *Server) promoteStandby(request *http.Request) (any, error) {
	acceptsIncomplete, err := parseParameter(request.URL.Query(), "accept_incomplete", false, strconv.ParseBool)
	if err = cmp.Or(checkStandbyUser(getUser(request)), err); err != nil {
		return nil, err
	}
	current, err := s.waitForReadyMap(request)
	if err != nil {
		return nil, err
	}
	if settings := &current.Settings; settings.IsStandby() && settings.Standby.CompleteAt == 0 && !acceptsIncomplete {
		return nil, newError(CodeRefused, "no mirror has finished a full copy, so this standby may lack any record; to promote it regardless, pass --accept-incomplete")
	}
	s.config.Logger.Info("an operator requested the promotion", "remote_address", request.RemoteAddr)
	if err := s.controller.Promote(request.Context()); err != nil {
		return nil, convertStandbyRefusal(err)
	}
	settings := &s.node.Map().Settings
	promoted := describeStandby(&settings.Standby.MirrorState, time.UnixMilli(settings.RestoredAt))
	promoted.IsCopying = false
	return promoted, nil
}
