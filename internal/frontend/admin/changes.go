package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/roamkv/roamkv/internal/frontend/bulk"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// This file serves the change feed.

const maxChangeWait = time.Minute

// encodedChangePage is a bulk.ChangePage in a reply.
type encodedChangePage struct {
	// Changes has one element.
	Changes    [][]byte  `json:"changes"`
	Next       string    `json:"next"`
	Watermark  time.Time `json:"watermark"`
	IsCaughtUp bool      `json:"caught_up"`
}

func (p *encodedChangePage) GetPayloads() *[][]byte { return &p.Changes }

// ReadChanges returns the next page of the change feed. After CodeUnavailable, any node can take the same request.
func (c *Client) ReadChanges(ctx context.Context, request bulk.ChangeRequest) (bulk.ChangePage, error) {
	query := url.Values{
		"cursor": {request.Cursor}, "prefix": {request.Prefix}, "part": {strconv.Itoa(request.Part)}, "parts": {strconv.Itoa(request.PartCount)},
		"count": {strconv.Itoa(request.Count)}, "wait": {request.Wait.String()},
	}
	page, err := callEndpoint[encodedChangePage](ctx, c, http.MethodGet, "/v1/bulk/changes", query, "")
	if err != nil {
		return bulk.ChangePage{}, err
	}
	if len(page.Changes) != 1 {
		return bulk.ChangePage{}, newError(CodeInternal, "the node sent a page of changes with %d payloads, expected 1", len(page.Changes))
	}
	changes, err := bulk.DecodeChanges(page.Changes[0])
	if err != nil {
		return bulk.ChangePage{}, newError(CodeInternal, "the node sent an invalid page of changes: %v", err)
	}
	return bulk.ChangePage{Changes: changes, Next: page.Next, Watermark: page.Watermark, IsCaughtUp: page.IsCaughtUp}, nil
}

func parseChangeQuery(request *http.Request) (query node.ChangeQuery, _ error) {
	parameters := request.URL.Query()
	query.Cursor, query.Prefix, query.Scope = parameters.Get("cursor"), parameters.Get("prefix"), getUser(request).GetScope()
	var errs [4]error
	query.Part, errs[0] = parseParameter(parameters, "part", 0, strconv.Atoi)
	query.PartCount, errs[1] = parseParameter(parameters, "parts", 0, strconv.Atoi)
	query.Count, errs[2] = parseParameter(parameters, "count", 0, strconv.Atoi)
	query.Wait, errs[3] = parseParameter(parameters, "wait", 0, time.ParseDuration)
	query.Wait = min(query.Wait, maxChangeWait)
	return query, cmp.Or(errs[:]...)
}

// readChanges holds memory only while it reads a page, and not while it waits for a change.
func (s *Server) readChanges(request *http.Request) (any, error) {
	query, err := parseChangeQuery(request)
	if err = cmp.Or(err, checkCreationID(request, s.node.Map())); err != nil {
		return nil, err
	}
	response := &largeResponse{server: s, input: &reservation{pool: s.inputMemory}}
	query.Reserve = func() (release func(), _ error) {
		input, err := s.reserveBulkInput(request, node.FullChangePageBytes+s.getMaxRecordBytes())
		if err != nil {
			return nil, err
		}
		response.input = input
		return input.releaseAll, nil
	}
	page, err := s.store.ReadChanges(request.Context(), query)
	switch {
	case errors.Is(err, node.ErrChangeGap):
		return nil, newError(CodeGap, "%v", err)
	case errors.Is(err, node.ErrInvalidChangeRequest):
		return nil, newError(CodeInvalid, "%v", err)
	case errors.Is(err, node.ErrChangesUnsupported):
		return nil, newError(CodeRefused, "%v", err)
	case err != nil:
		return nil, err
	}
	if err := s.checkSource(request, query.Scope); err != nil {
		response.input.releaseAll()
		return nil, err
	}
	const changeCodingFactor = 4 // the binary encoding, and its Base64 in the encoder's buffer and in that one's copy
	response.reply = &largeReply{changeCodingFactor * bulk.MeasureChanges(page.Changes), func() any {
		return &encodedChangePage{[][]byte{bulk.EncodeChanges(page.Changes)}, page.Next, page.Watermark.UTC(), page.IsCaughtUp}
	}}
	return response, nil
}

func (m metricSink) addFeed(stats monitor.Stats) {
	m.addCounter("feed_changes", stats.Feed.Changes, "Changes that this node returned to readers of the change feed.")
	m.addCounter("feed_rounds", stats.Feed.Rounds, "Rounds of the change feed that readers finished on this node.")
	m.addCounter("feed_gaps", stats.Feed.Gaps, "Cursors of the change feed that this node refused with a gap.")
	m.addMetric("feed_lag_seconds", "By how much the latest page of changes from this node was behind cluster time.", prometheus.GaugeValue, stats.Feed.Lag.Seconds(), nil)
}

// Change is a bulk.Change for people and scripts, with the fields of a Record. Its values are results of
// convertText. The token is a JSON string because it can exceed 2^53.
type Change struct {
	Key          Text          `json:"key"`
	IsDeleted    bool          `json:"deleted"`
	Value        any           `json:"value,omitempty"`
	Fields       []ChangeField `json:"fields,omitempty"`
	QueueEntries []any         `json:"queue_entries,omitempty"`
	ExpiresAt    time.Time     `json:"expires_at,omitzero"`
	Version      string        `json:"version"`
	Time         time.Time     `json:"time"`
	Token        uint64        `json:"token,string"`
	IsHeld       bool          `json:"held"`
	Holder       string        `json:"holder,omitempty"`
}

// ChangeField is a Field of a Change.
type ChangeField struct {
	Name  any `json:"name"`
	Value any `json:"value"`
}

// ConvertChange decodes the record of change.
func ConvertChange(change *bulk.Change) Change {
	stored, converted := change.Record, Change{
		Key: Text(change.Key), IsDeleted: change.IsDeleted(), Version: change.Version.FormatHex(), Time: time.UnixMilli(change.Time).UTC(),
		Token: change.Token, IsHeld: change.IsHeld, Holder: change.Holder,
	}
	if stored.Type() == record.TypeString {
		converted.Value = convertText(stored.Value())
	}
	for name, value := range stored.Fields() {
		converted.Fields = append(converted.Fields, ChangeField{convertText(name), convertText(value)})
	}
	for _, entry := range stored.Queue().All() {
		converted.QueueEntries = append(converted.QueueEntries, convertText(entry))
	}
	if stored.Exists() {
		converted.ExpiresAt = convertExpiry(stored)
	}
	return converted
}
