package roamkv

import (
	"context"

	"github.com/roamkv/roamkv/internal/ownership"
)

// HolderLoss reports a session that has ended without a release or a successor:
// its grace period or idle timeout passed, or a change of a later
// [Node.AcquireAndApply] failed. The token will never work again.
type HolderLoss struct {
	Key   string
	Token uint64
}

// WithHolderLossEvent asks for a [HolderLoss] if the session ends that way, for
// example to publish a device's last will after its server has crashed.
func WithHolderLossEvent() AcquireOption { return AcquireOption{reportsLoss: true} }

// ReceiveHolderLosses waits until ctx ends for events, and returns up to 1,024 in
// no order. An event appears on whichever node owns its record, so call this on
// every node.
//
// An event is repeated about every 15 seconds, for an hour, until
// [Node.AcknowledgeHolderLoss]. A record keeps its 16 latest events.
func (n *Node) ReceiveHolderLosses(ctx context.Context) ([]HolderLoss, error) {
	received, err := n.internal.ReceiveHolderLosses(ctx)
	var losses []HolderLoss
	for _, loss := range received {
		losses = append(losses, HolderLoss(loss))
	}
	return losses, err
}

// AcknowledgeHolderLoss ends the repetition of an event. It works on any node,
// and may be repeated.
func (n *Node) AcknowledgeHolderLoss(ctx context.Context, loss HolderLoss) error {
	return n.internal.Execute(ctx, &ownership.Request{Key: loss.Key, AcknowledgedToken: loss.Token})
}
