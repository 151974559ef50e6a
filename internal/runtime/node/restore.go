package node

import (
	"context"
	"fmt"

	"github.com/roamkv/roamkv/internal/protocol/membership"
)

// EndRestore lets clients in, and returns once this node serves them (M10).
// Every record of the awaited backup must have committed.
func (n *Node) EndRestore(ctx context.Context) error {
	ctx, cancel := n.WithDefaultTimeout(ctx)
	defer cancel()
	err := n.waitUntil(ctx, func() bool {
		n.requestSettings(membership.SettingsRequest{EndsRestore: true})
		return n.core.ServesClients()
	})
	if err != nil {
		return fmt.Errorf("end the restore: %w", err)
	}
	return nil
}

// EvictRecords frees the memory of those of keys that the node owns and that
// nobody uses. Their copies remain on the voters.
func (n *Node) EvictRecords(keys []string) {
	n.core.EvictRecords(keys)
	n.Flush()
}
