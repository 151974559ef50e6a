package node

import (
	"context"
	"time"

	"github.com/roamkv/roamkv/internal/runtime/query"
)

// RemovalTopic names a node that an operator has removed. Every node handles it, because
// the map does not record a removal, and any member may become the leader (M12).
const RemovalTopic query.Topic = "removal"

// removalMapTimeout limits the wait for the map that expels a removed node, which the message can overtake.
// It is below the sender's timeout for the reply.
const removalMapTimeout = time.Second

// ReportAbsences is membership.Layer.ReportAbsences.
func (n *Node) ReportAbsences(absentSince map[string]time.Time) { n.core.ReportAbsences(absentSince) }

// ReportRemoval is membership.Layer.ReportRemoval, but ignores a member: it has
// rejoined, or it runs on an empty disk that was declared lost. It blocks for up to removalMapTimeout.
func (n *Node) ReportRemoval(name string) (isRecorded bool) {
	ctx, cancel := context.WithTimeout(context.Background(), removalMapTimeout)
	defer cancel()
	isAbsent := func() bool {
		current := n.core.Map()
		return current != nil && current.FindMemberByName(name) == nil
	}
	if n.waitUntil(ctx, isAbsent) != nil && !isAbsent() {
		return false
	}
	n.core.ReportRemoval(name)
	return true
}
