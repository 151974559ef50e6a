package ownership

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// CountBlockedPartitions returns how many of the node's directories grant no record for lack of a tail (L10).
func (l *Layer) CountBlockedPartitions() (blockedCount int) {
	for _, d := range l.home.directories {
		if slices.ContainsFunc(d.unlistedOwners, func(owner clustermap.Incarnation) bool { return l.home.tails.AwaitsTail(owner, d.partition) }) {
			blockedCount++
		}
	}
	return blockedCount
}
