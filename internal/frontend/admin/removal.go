package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// DataLoss counts what declarations of lost disks may lose, or may have lost.
type DataLoss struct {
	Partitions int `json:"partitions"`
	Logs       int `json:"logs"`
	// HasCoordinatorLog means that the latest changes of the map are affected, and so writes of any partition.
	HasCoordinatorLog bool `json:"coordinator_log"`
	// Time is that of the latest such declaration.
	Time time.Time `json:"time,omitzero"`
}

func describeDataLoss(loss clustermap.DataLoss) DataLoss {
	described := DataLoss{Partitions: loss.CountPartitions(), Logs: int(loss.LogCount), HasCoordinatorLog: loss.HasCoordinatorLog}
	if loss.Time != 0 {
		described.Time = time.UnixMilli(loss.Time).UTC()
	}
	return described
}

// RemovalRisk says beforehand whether the declaration of a node's disk can lose writes.
type RemovalRisk struct {
	Node string `json:"node"`
	// DataLoss is absent unless the declaration needs accept_data_loss.
	DataLoss DataLoss `json:"data_loss,omitzero"`
	// IsUnknown is set if no loss is known because the node has no current map.
	IsUnknown bool `json:"unknown,omitempty"`
	// AssumedDisks names the other absent nodes on whose return the answer depends.
	AssumedDisks []string `json:"assumed_disks,omitempty"`
	Description  string   `json:"description"`
}

// RemoveNode removes a stopped node permanently.
func (c *Client) RemoveNode(ctx context.Context, name string, kind clientapi.RemovalKind) (Action, error) {
	query := url.Values{"node": {name}, "disk_lost": {strconv.FormatBool(kind != clientapi.RemoveOnly)}}
	if kind == clientapi.AcceptDataLoss {
		query.Set("accept_data_loss", "true")
	}
	return callEndpoint[Action](ctx, c, http.MethodPost, "/v1/remove", query, "")
}

// GetRemovalRisk changes nothing.
func (c *Client) GetRemovalRisk(ctx context.Context, name string) (RemovalRisk, error) {
	return callEndpoint[RemovalRisk](ctx, c, http.MethodGet, "/v1/removal-risk", url.Values{"node": {name}}, "")
}

// AcknowledgeDataLoss removes Status.DataLoss, and returns it.
func (c *Client) AcknowledgeDataLoss(ctx context.Context) (DataLoss, error) {
	return callEndpoint[DataLoss](ctx, c, http.MethodPost, "/v1/acknowledge-loss", nil, "")
}

// parseRemovedNode keeps a mistyped name from looking like a successful removal.
func (s *Server) parseRemovedNode(query url.Values) (string, error) {
	switch name := query.Get("node"); {
	case name == "":
		return "", newError(CodeInvalid, "the parameter node is required")
	case !s.isKnownNode(name):
		return "", newError(CodeNotFound, "the cluster has no member, coordinator, replica or recent departure named %q", name)
	default:
		return name, nil
	}
}

func parseRemovalKind(query url.Values) (clientapi.RemovalKind, error) {
	isDiskLost, err := parseParameter(query, "disk_lost", false, strconv.ParseBool)
	if err != nil {
		return 0, err
	}
	switch acceptsDataLoss, err := parseParameter(query, "accept_data_loss", false, strconv.ParseBool); {
	case err != nil:
		return 0, err
	case acceptsDataLoss && !isDiskLost:
		return 0, newError(CodeInvalid, "accept_data_loss needs disk_lost=true")
	case acceptsDataLoss:
		return clientapi.AcceptDataLoss, nil
	case isDiskLost:
		return clientapi.DeclareDiskLost, nil
	default:
		return clientapi.RemoveOnly, nil
	}
}

func (s *Server) getRemovalRisk(request *http.Request) (any, error) {
	name, err := s.parseRemovedNode(request.URL.Query())
	if err != nil {
		return nil, err
	}
	risk, names := RemovalRisk{Node: name}, []string{name}
	possible, effect := s.controller.AssessDeclaration(name).Possible, ""
	// The map alone may be outdated, and names dead nodes as members until a leader expels them.
	survey, surveyErr := s.surveyMembers(nil)
	if surveyErr == nil && possible.IsZero() {
		possible = survey.corrected.AssessDeclaration(names, clustermap.LossPossible)
	}
	switch {
	case !possible.IsZero():
		effect = fmt.Sprint("can lose ", possible)
	case surveyErr != nil:
		risk.IsUnknown = true
		effect = fmt.Sprintf("has an unknown risk, because %v. Keep that disk. A declaration lets the coordinators recover without it, "+
			"and one that can lose acknowledged writes then needs --accept-data-loss", surveyErr)
	default:
		effect, risk.AssumedDisks = "loses no acknowledged write", survey.corrected.ListAssumedDisks(names)
		if ifDiskIsOld := survey.corrected.AssessDeclaration(names, clustermap.LossIfDiskIsOld); !ifDiskIsOld.IsZero() {
			effect = fmt.Sprintf("leaves one disk for %d partitions and %d owner logs, and loses acknowledged writes only if that disk is an old copy or ignored fsync",
				ifDiskIsOld.CountPartitions(), ifDiskIsOld.LogCount)
		}
		effect += survey.corrected.DescribeAssumedDisks(names)
	}
	risk.DataLoss, risk.Description = describeDataLoss(possible), fmt.Sprintf("Declaring the disk of %s lost %s.", name, effect)
	return risk, nil
}

func (s *Server) acknowledgeDataLoss(request *http.Request) (any, error) {
	loss, err := s.controller.AcknowledgeDataLoss(request.Context())
	if err == nil && !loss.IsZero() {
		s.config.Logger.Warn("an operator acknowledged the loss of data", "loss", loss.String(), "remote_address", request.RemoteAddr)
	}
	return describeDataLoss(loss), err
}
