package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/roamkv/roamkv/internal/runtime/node"
)

const (
	maxResponseBytes   = 64 << 20
	maxIdleConnections = 64
	// idleConnectionTimeout is below the node's, so that no request meets a connection that the node is closing.
	idleConnectionTimeout = readTimeout / 2
)

// ClientConfig configures a Client.
type ClientConfig struct {
	// Address is host:port, or a URL with the scheme http or https. Without a
	// scheme, TLS is used unless the host is loopback and AuthorityFile is empty.
	Address string
	// FallbackAddresses are those of other nodes. After a call that got no reply or CodeUnavailable, later calls go to the next address.
	FallbackAddresses []string
	// User is a name in the node's users file, or empty.
	User     string
	Password string
	// AuthorityFile holds the PEM certificates to trust instead of the system's.
	AuthorityFile string
	// KeepsConnections saves the handshakes of a client that makes many calls. It needs a call of Close.
	KeepsConnections bool
}

// Client calls one node's HTTP interface. Its errors are of type *Error.
type Client struct {
	bases []url.URL
	// baseIndex selects the element of bases that calls use. Copies of the client share it.
	baseIndex      *atomic.Int32
	user, password string
	http           http.Client
	// header is added to every request.
	header http.Header
}

func (config ClientConfig) parseAddress(text string) (*url.URL, error) {
	address := text
	if !strings.Contains(address, "://") {
		if node.IsLoopbackHost(address) && config.AuthorityFile == "" {
			address = "http://" + address
		} else {
			address = "https://" + address
		}
	}
	base, err := url.Parse(address)
	if err != nil || base.Hostname() == "" || base.User != nil || base.Scheme != "http" && base.Scheme != "https" {
		return nil, errors.New("the address must be host:port, http://host:port or https://host:port")
	}
	if base.Scheme == "http" && config.Password != "" && !node.IsLoopbackHost(base.Host) {
		return nil, fmt.Errorf("address %q would send the password without TLS; use https", text)
	}
	return base, nil
}

// NewClient validates config. It does not connect.
func NewClient(config ClientConfig) (*Client, error) {
	var bases []url.URL
	for _, address := range append([]string{config.Address}, config.FallbackAddresses...) {
		base, err := config.parseAddress(address)
		if err != nil {
			return nil, err
		}
		bases = append(bases, *base)
	}
	dialer := &tlsDialer{authorityFile: config.AuthorityFile}
	if err := dialer.loadAuthorities(); err != nil {
		return nil, err
	}
	return &Client{bases: bases, baseIndex: new(atomic.Int32), user: config.User, password: config.Password, http: http.Client{
		Transport: &http.Transport{
			DialContext: dialNode, DialTLSContext: dialer.dialNode,
			DisableKeepAlives: !config.KeepsConnections, MaxIdleConnsPerHost: maxIdleConnections, IdleConnTimeout: idleConnectionTimeout,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// Close closes the connections that no call uses.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// CountAddresses returns the number of nodes that the client can call.
func (c *Client) CountAddresses() int { return len(c.bases) }

// GetStatus returns the node's view of the cluster.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callEndpoint[Status](ctx, c, http.MethodGet, "/v1/status", nil, "")
}

// GetOverview returns the status with a report from every node.
func (c *Client) GetOverview(ctx context.Context) (Overview, error) {
	return callEndpoint[Overview](ctx, c, http.MethodGet, "/v1/overview", nil, "")
}

// CheckSafeToStop checks the named nodes or, if there are none, the one that answers.
func (c *Client) CheckSafeToStop(ctx context.Context, names []string) (Safety, error) {
	return callEndpoint[Safety](ctx, c, http.MethodGet, "/v1/safe-to-stop", url.Values{"node": names}, "")
}

// CheckSafeToRestart is CheckSafeToStop for nodes that drain before they stop.
func (c *Client) CheckSafeToRestart(ctx context.Context, names []string) (Safety, error) {
	return callEndpoint[Safety](ctx, c, http.MethodGet, "/v1/safe-to-stop", url.Values{"node": names, "drain": {"true"}}, "")
}

// ListHotKeys returns the node's busiest records.
func (c *Client) ListHotKeys(ctx context.Context, limit int) ([]HotKey, error) {
	return callEndpoint[[]HotKey](ctx, c, http.MethodGet, "/v1/hot-keys", url.Values{"limit": {strconv.Itoa(limit)}}, "")
}

// LocateRecord returns where a record is, without moving it.
func (c *Client) LocateRecord(ctx context.Context, key string) (Location, error) {
	return callEndpoint[Location](ctx, c, http.MethodGet, "/v1/locate", url.Values{"key": {key}}, "")
}

// GetRecord reads a record. The query has key, and optionally field.
func (c *Client) GetRecord(ctx context.Context, query url.Values) (Record, error) {
	return callEndpoint[Record](ctx, c, http.MethodGet, "/v1/record", query, "")
}

// SetRecord writes value. The query has key, and optionally field, ttl and request_id.
func (c *Client) SetRecord(ctx context.Context, query url.Values, value string) (Record, error) {
	return callEndpoint[Record](ctx, c, http.MethodPut, "/v1/record", query, value)
}

// DeleteRecord deletes a record. The query has key, and optionally field and request_id.
func (c *Client) DeleteRecord(ctx context.Context, query url.Values) (Record, error) {
	return callEndpoint[Record](ctx, c, http.MethodDelete, "/v1/record", query, "")
}

func callEndpoint[T any](ctx context.Context, c *Client, method, path string, query url.Values, body string) (T, error) {
	index := c.baseIndex.Load()
	callCtx, stopWatching := c.watchNode(ctx, index)
	defer stopWatching()
	result, err := callNode[T](callCtx, c, &c.bases[index], method, path, query, body)
	if failure, found := errors.AsType[*Error](err); found && failure.IsRetryable() && (ctx.Err() == nil || hasTimedOut(ctx)) {
		c.baseIndex.CompareAndSwap(index, (index+1)%int32(len(c.bases)))
	}
	return result, err
}

func callNode[T any](ctx context.Context, c *Client, base *url.URL, method, path string, query url.Values, body string) (result T, err error) {
	var isConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) }})
	target := base.JoinPath(path)
	target.RawQuery = query.Encode()
	_, hasPayloads := any(&result).(payloadHolder)
	reply, err := c.sendRequest(ctx, method, target.String(), body, hasPayloads)
	if err != nil {
		if wrapper, found := errors.AsType[*url.Error](err); found {
			err = wrapper.Err // without the URL, which repeats the key
		}
		if !isConnected.Load() {
			return result, newError(CodeUnavailable, "cannot reach a node's HTTP port at %s: %v", base, err)
		}
		failure := newNoReplyError(base, method, err)
		failure.IsUnanswered = hasTimedOut(ctx)
		return result, failure
	}
	if reply.statusCode == http.StatusOK && decodeReply(reply.content, reply.contentType, &result) == nil {
		return result, nil
	}
	if failure := new(Error); json.Unmarshal(reply.content, failure) == nil && failure.Code != "" {
		return result, failure
	}
	switch reply.statusCode {
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return result, newNoReplyError(base, method, fmt.Errorf("a proxy answered HTTP %d: %.200q", reply.statusCode, reply.content))
	case http.StatusNotFound:
		return result, newError(CodeInternal, "unexpected reply from %s: HTTP 404 for %s; the node may run an earlier release than this command", base, path)
	}
	return result, newError(CodeInternal, "unexpected reply from %s: HTTP %d: %.200q", base, reply.statusCode, reply.content)
}

func newNoReplyError(base *url.URL, method string, cause error) *Error {
	if method != http.MethodGet {
		return newError(CodeOutcomeUnknown, "no reply from %s, so the request may have been applied: %v", base, cause)
	}
	return newError(CodeUnavailable, "no reply from %s: %v", base, cause)
}

type rawReply struct {
	statusCode  int
	contentType string
	content     []byte
}

func (c *Client) sendRequest(ctx context.Context, method, target, body string, acceptsPayloads bool) (rawReply, error) {
	request, err := http.NewRequestWithContext(ctx, method, target, strings.NewReader(body))
	if err != nil {
		return rawReply{}, err
	}
	if len(body) >= transferChunkBytes {
		request.Body = io.NopCloser(reportProgress(ctx, request.Body))
	}
	if maps.Copy(request.Header, c.header); acceptsPayloads {
		request.Header.Set("Accept", payloadsContentType)
	}
	if c.password != "" {
		request.SetBasicAuth(c.user, c.password)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return rawReply{}, err
	}
	defer response.Body.Close()
	content := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxResponseBytes)+bytes.MinRead))
	_, err = content.ReadFrom(io.LimitReader(reportProgress(ctx, response.Body), maxResponseBytes))
	return rawReply{response.StatusCode, response.Header.Get("Content-Type"), content.Bytes()}, err
}
