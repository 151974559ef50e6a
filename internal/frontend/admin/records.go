package admin

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	// MaxValueBytes limits the body of a request. The node's record limit applies too.
	MaxValueBytes = 4 << 20
	// DefaultHotKeyCount is the default length of the list of hot keys.
	DefaultHotKeyCount = monitor.ReportedHotKeyCount
	maxHotKeyCount     = 1000
)

// maxExpiry is the last time that JSON can encode. It stands for any later expiry.
var maxExpiry = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

// Text is a byte string. In JSON it is a string if it is valid UTF-8, and
// otherwise {"base64": "..."}, so that no byte is lost.
type Text string

type binaryText struct {
	Base64 []byte `json:"base64"`
}

// MarshalJSON implements json.Marshaler.
func (t Text) MarshalJSON() ([]byte, error) { return json.Marshal(convertText(string(t))) }

// convertText returns a value with the JSON of a Text. That encodes several times faster, since
// the encoder parses the result of each MarshalJSON again.
func convertText(text string) any {
	if utf8.ValidString(text) {
		return text
	}
	return binaryText{[]byte(text)}
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Text) UnmarshalJSON(encoded []byte) error {
	if json.Unmarshal(encoded, (*string)(t)) == nil {
		return nil
	}
	var binary binaryText
	err := json.Unmarshal(encoded, &binary)
	*t = Text(binary.Base64)
	return err
}

// Record is a byte string or a hash: it has either Value, or Fields and Queue.
type Record struct {
	Key       Text      `json:"key"`
	Value     *Text     `json:"value,omitempty"`
	Fields    []Field   `json:"fields,omitempty"`
	Queue     *Queue    `json:"queue,omitempty"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// Queue summarizes the queue of a hash.
type Queue struct {
	Length       int    `json:"length"`
	LastSequence uint64 `json:"last_sequence"`
}

// Field is one field of a hash.
type Field struct {
	Name  Text `json:"name"`
	Value Text `json:"value"`
}

// Location is a [roamkv.Location]. The sequence and the token are JSON strings because they can exceed 2^53.
type Location struct {
	Partition   int       `json:"partition"`
	Home        string    `json:"home"`
	Owner       string    `json:"owner"`
	Sequence    uint64    `json:"sequence,string"`
	Replicas    []string  `json:"replicas"`
	Holder      string    `json:"holder"`
	Token       uint64    `json:"token,string"`
	AcquiredAt  time.Time `json:"acquired_at,omitzero"`
	RecordBytes int       `json:"record_bytes"`
}

// HotKey is a record and its traffic over one monitor.TrafficInterval.
type HotKey struct {
	Key                 Text    `json:"key"`
	Node                string  `json:"node"`
	OperationsPerSecond float64 `json:"operations_per_s"`
	IsContended         bool    `json:"contended"`
}

// parseParameter returns the parsed parameter, or fallback if it is absent.
func parseParameter[T any](query url.Values, name string, fallback T, parse func(string) (T, error)) (T, error) {
	if !query.Has(name) {
		return fallback, nil
	}
	value, err := parse(query.Get(name))
	if err != nil {
		return fallback, newError(CodeInvalid, "the parameter %s has the invalid value %q", name, query.Get(name))
	}
	return value, nil
}

func parseKeyQuery(request *http.Request) (key string, query url.Values, err error) {
	if query = request.URL.Query(); !query.Has("key") {
		return "", nil, newError(CodeInvalid, "the parameter key is required")
	}
	return query.Get("key"), query, nil
}

func (s *Server) locateRecord(request *http.Request) (any, error) {
	key, _, err := parseKeyQuery(request)
	if err != nil {
		return nil, err
	}
	location, err := s.public.Locate(request.Context(), key)
	return Location(location), s.addPlacement(request, err)
}

// waitUntilRecordIsReadable makes a read of the request's key that returns no value, unless a reservation of byteCount is free.
func (s *Server) waitUntilRecordIsReadable(request *http.Request, byteCount int) error {
	key, _, err := parseKeyQuery(request)
	if err != nil || byteCount <= maxFreeBytes {
		return err
	}
	return s.store.Execute(request.Context(), &node.Request{Key: key, Payload: &node.Execute{Step: node.Step{Operations: []record.Operation{record.GetType()}}, KeepsOwner: true}})
}

func (s *Server) getRecord(request *http.Request) (*largeReply, error) {
	key, query, err := parseKeyQuery(request)
	if err != nil {
		return nil, err
	}
	// The public Record cannot tell an empty string from an empty queue.
	read := node.Request{Key: key, Payload: &node.Execute{Step: node.Step{Operations: []record.Operation{record.Read()}}}}
	if err := s.store.Execute(request.Context(), &read); err != nil {
		return nil, err
	}
	stored := read.GetResults()[0].Record()
	if !stored.Exists() {
		return nil, newError(CodeNotFound, "key %q has no record", key)
	}
	result := Record{Key: Text(key), ExpiresAt: convertExpiry(stored)}
	switch {
	case query.Has("field"):
		value, found := stored.Field(query.Get("field"))
		if !found {
			return nil, newError(CodeNotFound, "key %q has no field %q", key, query.Get("field"))
		}
		result.Value = new(Text(value))
	case stored.Type() == record.TypeString:
		result.Value = new(Text(stored.Value()))
	default:
		return &largeReply{codingFactor * (len(key) + len(stored)), func() any { return addHashContents(result, stored) }}, nil
	}
	return &largeReply{codingFactor * (len(key) + len(*result.Value)), func() any { return result }}, nil
}

// convertExpiry returns the zero time if stored does not expire.
func convertExpiry(stored record.Record) time.Time {
	if expiresAt := stored.ExpiresAt(); expiresAt != 0 {
		return time.UnixMilli(min(expiresAt, maxExpiry.UnixMilli())).UTC()
	}
	return time.Time{}
}

func addHashContents(result Record, hash record.Record) Record {
	if queue := hash.Queue(); queue.Exists() {
		result.Queue = &Queue{queue.Len(), queue.LastSequence()}
	}
	result.Fields = make([]Field, 0, hash.FieldCount())
	for name, value := range hash.Fields() {
		result.Fields = append(result.Fields, Field{Text(name), Text(value)})
	}
	return result
}

func (s *Server) setRecord(request *http.Request, value []byte) (any, error) {
	key, query, err := parseKeyQuery(request)
	if err != nil {
		return nil, err
	}
	ttl, err := parseParameter(query, "ttl", 0, time.ParseDuration)
	if err != nil {
		return nil, err
	}
	requestID, err := parseRequestID(query)
	if err != nil {
		return nil, err
	}
	ctx := request.Context()
	switch {
	case query.Has("field") && query.Has("ttl"):
		err = newError(CodeInvalid, "ttl applies to a whole record, and cannot be combined with field")
	case query.Has("field"):
		err = s.public.SetField(ctx, key, query.Get("field"), string(value), requestID)
	case query.Has("ttl"):
		err = s.public.SetWithTTL(ctx, key, string(value), ttl, requestID)
	default:
		err = s.public.Set(ctx, key, string(value), requestID)
	}
	return Record{Key: Text(key)}, err
}

// parseRequestID returns the zero Option if query has no request_id.
func parseRequestID(query url.Values) (roamkv.Option, error) {
	if !query.Has("request_id") {
		return roamkv.Option{}, nil
	}
	id, err := roamkv.ParseRequestID(query.Get("request_id"))
	return roamkv.WithRequestID(id), err
}

func (s *Server) deleteRecord(request *http.Request) (any, error) {
	key, query, err := parseKeyQuery(request)
	if err != nil {
		return nil, err
	}
	requestID, err := parseRequestID(query)
	if err != nil {
		return nil, err
	}
	var existed bool
	if ctx := request.Context(); query.Has("field") {
		existed, err = s.public.DeleteField(ctx, key, query.Get("field"), requestID)
	} else {
		existed, err = s.public.Delete(ctx, key, requestID)
	}
	if err == nil && !existed {
		err = newError(CodeNotFound, "key %q has no such record or field", key)
	}
	return Record{Key: Text(key)}, err
}

func (s *Server) listHotKeys(request *http.Request) (*largeReply, error) {
	limit, err := parseParameter(request.URL.Query(), "limit", DefaultHotKeyCount, strconv.Atoi)
	if err != nil {
		return nil, err
	}
	if limit < 1 || limit > maxHotKeyCount {
		return nil, newError(CodeInvalid, "limit is %d, but must be from 1 to %d", limit, maxHotKeyCount)
	}
	scope, measuredCount := getUser(request).GetScope(), limit
	if scope != clientapi.AllKeys {
		measuredCount = maxHotKeyCount
	}
	traffic, err := s.monitor.MeasureTraffic(measuredCount)
	if err != nil {
		return nil, err
	}
	traffic.HotKeys = slices.DeleteFunc(slices.Clone(traffic.HotKeys), func(hotKey monitor.HotKey) bool { return !scope.ContainsKey(string(hotKey.Key)) })
	traffic.HotKeys = traffic.HotKeys[:min(len(traffic.HotKeys), limit)]
	keyBytes := 0
	for _, hotKey := range traffic.HotKeys {
		keyBytes += len(hotKey.Key)
	}
	return &largeReply{codingFactor * keyBytes, func() any { return convertHotKeys(s.node.Name(), traffic.HotKeys) }}, nil
}

func convertHotKeys(owner string, measured []monitor.HotKey) []HotKey {
	hotKeys := []HotKey{}
	for _, hotKey := range measured {
		hotKeys = append(hotKeys, HotKey{Text(hotKey.Key), owner, hotKey.OperationsPerSecond, hotKey.IsContended})
	}
	return hotKeys
}
