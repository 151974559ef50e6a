package node

import (
	"time"

	"github.com/roamkv/roamkv/internal/runtime/query"
)

// RemovalTopic names a node that an operator has removed. Every node handles it, because
// the map does not record a removal, and any member may become the leader (M12).
const RemovalTopic query.Topic = "removal"

// ReportAbsences is membership.Layer.ReportAbsences.
func (n *Node) ReportAbsences(absentSince map[string]time.Time) { n.core.ReportAbsences(absentSince) }

// ReportRemoval is membership.Layer.ReportRemoval, but ignores a member: it has
// rejoined, or it runs on an empty disk that was declared lost.
func (n *Node) ReportRemoval(name string) (isRecorded bool) {
	if current := n.core.Map(); current == nil || current.FindMemberByName(name) != nil {
		return false
	}
	n.core.ReportRemoval(name)
	return true
}
