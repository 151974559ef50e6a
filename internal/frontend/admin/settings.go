package admin

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/runtime/node"
)

// Settings is roamkv.ClusterSettings in JSON.
type Settings struct {
	MaxKeyBytes          int     `json:"max_key_bytes"`
	MaxRecordBytes       int     `json:"max_record_bytes"`
	LeaseDurationSeconds float64 `json:"lease_duration_s"`
}

func describeSettings(current *clustermap.Map) Settings {
	parameters := current.Settings.GetParameters()
	return Settings{parameters.MaxKeyBytes, parameters.MaxRecordBytes, parameters.LeaseDuration.Seconds()}
}

func (s *Server) updateSettings(request *http.Request) (any, error) {
	query := request.URL.Query()
	var changes roamkv.ClusterSettings
	var errs [3]error
	changes.MaxKeyBytes, errs[0] = parseParameter(query, "max_key_bytes", 0, strconv.Atoi)
	changes.MaxRecordBytes, errs[1] = parseParameter(query, "max_record_bytes", 0, strconv.Atoi)
	changes.LeaseDuration, errs[2] = parseParameter(query, "lease_duration", 0, time.ParseDuration)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	if changes == (roamkv.ClusterSettings{}) {
		return nil, newError(CodeInvalid, "one of the parameters max_key_bytes, max_record_bytes and lease_duration must be positive")
	}
	s.config.Logger.Info("an operator requested new settings", "changes", changes, "remote_address", request.RemoteAddr)
	err := s.public.UpdateClusterSettings(request.Context(), changes)
	if errors.As(err, new(node.OptionError)) {
		return nil, newError(CodeInvalid, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return describeSettings(s.node.Map()), nil
}

// UpdateSettings changes the cluster's settings that are not zero in changes.
func (c *Client) UpdateSettings(ctx context.Context, changes roamkv.ClusterSettings) (Settings, error) {
	query := url.Values{
		"max_key_bytes":    {strconv.Itoa(changes.MaxKeyBytes)},
		"max_record_bytes": {strconv.Itoa(changes.MaxRecordBytes)},
		"lease_duration":   {changes.LeaseDuration.String()},
	}
	return callEndpoint[Settings](ctx, c, http.MethodPost, "/v1/settings", query, "")
}
