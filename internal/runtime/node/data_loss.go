package node

import (
	"context"
	"fmt"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// DeclarationRisk is the result of AssessDeclaration.
type DeclarationRisk = membership.DeclarationRisk

// AssessDeclaration returns the risk of declaring the disk of the named node lost.
func (n *Node) AssessDeclaration(name string) DeclarationRisk { return n.core.AssessDeclaration(name) }

// AcknowledgeDataLoss removes the loss that the node's map records, and returns it. One that is recorded meanwhile stays (M22).
func (n *Node) AcknowledgeDataLoss(ctx context.Context) (clustermap.DataLoss, error) {
	if !n.core.HasLease() {
		return clustermap.DataLoss{}, fmt.Errorf("%w: the node has no lease, so its map may be outdated", clientapi.ErrUnavailable)
	}
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	loss := n.core.Map().Settings.DataLoss
	err := n.waitUntil(ctx, func() bool {
		if loss.IsZero() || n.core.Map().Settings.DataLoss.Epoch != loss.Epoch {
			return true
		}
		n.requestSettings(membership.SettingsRequest{AcknowledgedLossEpoch: loss.Epoch})
		return false
	})
	if err != nil {
		return loss, fmt.Errorf("%w: the leader did not confirm the acknowledgement", clientapi.ErrOutcomeUnknown)
	}
	return loss, nil
}
