package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Release names the token that an operator has ended.
type Release struct {
	Key   Text   `json:"key"`
	Token uint64 `json:"token,string"`
}

// ReleaseHandle ends the token in query, or else the key's live one.
func (c *Client) ReleaseHandle(ctx context.Context, query url.Values) (Release, error) {
	return callEndpoint[Release](ctx, c, http.MethodPost, "/v1/release", query, "")
}

func (s *Server) releaseHandle(request *http.Request) (any, error) {
	key, query, err := parseKeyQuery(request)
	if err != nil {
		return nil, err
	}
	isAbandoned, err := parseParameter(query, "abandon", false, strconv.ParseBool)
	if err != nil {
		return nil, err
	}
	token, err := s.selectToken(request.Context(), key, query)
	if err != nil {
		return nil, err
	}
	err = s.store.Execute(request.Context(), &node.Request{Key: key, Payload: &node.Release{Token: token, IsAbandoned: isAbandoned}})
	if errors.Is(err, clientapi.ErrFenced) {
		return nil, newError(CodeRefused, "token %d of key %q is not current", token, key)
	}
	return Release{Text(key), token}, err
}

func (s *Server) selectToken(ctx context.Context, key string, query url.Values) (uint64, error) {
	if query.Has("token") {
		return parseParameter(query, "token", 0, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
	}
	if location, err := s.store.Locate(ctx, key); err != nil || location.Token != 0 {
		return location.Token, err
	}
	// A handle on a node outside the cluster can still resume. Its token is in the record, which an empty call gives an owner. A read may not (O17).
	if err := s.store.Execute(ctx, &node.Request{Key: key, Payload: &node.Execute{KeepsOwner: true}}); err != nil {
		return 0, err
	}
	locate := node.Request{Key: key, Payload: &node.Locate{}}
	if err := s.store.Execute(ctx, &locate); err != nil {
		return 0, err
	}
	location := locate.AsLocate().Location
	if token := cmp.Or(location.Token, location.LiveToken); token != 0 {
		return token, nil
	}
	if location.Owner == 0 {
		return 0, newError(CodeUnavailable, "the record of key %q has lost its owner meanwhile", key)
	}
	return 0, newError(CodeNotFound, "key %q has no current handle", key)
}
