package node

import (
	"context"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// UpdateParameters changes the parameters that are set in changes, and returns once
// this node's map has them (M11).
func (n *Node) UpdateParameters(ctx context.Context, changes clustermap.Parameters) error {
	if changes == (clustermap.Parameters{}) {
		return nil
	}
	if err := ctx.Err(); err != nil {
		return WrapUnavailable(err)
	}
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	var firstEpoch uint64
	var validationErr error
	err := n.waitUntil(ctx, func() bool {
		current := n.core.Map()
		if current == nil || current.Epoch == 0 || n.core.HasUninstalledMap() {
			return false
		}
		settings := &current.Settings
		if firstEpoch == 0 {
			firstEpoch = current.Epoch
		}
		isApplied := settings.ConfiguredEpoch > firstEpoch && changes.WithDefaults(settings.Configured) == settings.Configured
		if validationErr = changes.ValidateChange(settings.GetParameters()); isApplied || validationErr != nil {
			return true
		}
		n.requestSettings(membership.SettingsRequest{Parameters: changes, Epoch: current.Epoch})
		return false
	})
	switch {
	case validationErr != nil:
		return NewOptionError(validationErr)
	case err != nil && firstEpoch != 0:
		err = fmt.Errorf("%w: the leader did not confirm the new settings; a majority of the coordinators must be running", clientapi.ErrOutcomeUnknown)
		if ctx.Err() != nil {
			return clientapi.JoinCause(err, ctx.Err())
		}
	}
	return err
}

func (n *Node) requestSettings(request membership.SettingsRequest) {
	n.core.RequestSettings(request)
	n.flushOutput()
}
