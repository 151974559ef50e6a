package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

const (
	// maxRememberedExpulsions covers the loss of a zone of the largest cluster.
	maxRememberedExpulsions = 1024
	maxStatusExpulsions     = 64
)

// ListExpulsions returns the recent removals that followed epoch, oldest first.
func (l *Layer) ListExpulsions(epoch uint64) []clustermap.Expulsion {
	if first := slices.IndexFunc(l.expulsions, func(e clustermap.Expulsion) bool { return e.Epoch > epoch }); first >= 0 {
		return slices.Clone(l.expulsions[first:])
	}
	return nil
}

// recordExpulsions notes the members of the current map that next lacks. change has
// the reasons, if they are known.
func (l *Layer) recordExpulsions(next *clustermap.Map, change *mapChange) {
	if l.maps.current == nil {
		return
	}
	for _, member := range l.maps.current.Members {
		if next.IsMember(member.Incarnation) {
			continue
		}
		removal := clustermap.Expulsion{Member: member, Epoch: next.Epoch, Time: time.Unix(0, int64(l.now.Wall))}
		if index := slices.Index(change.Delta.Removed, member.Incarnation); index >= 0 {
			removal.Reason = change.Reasons[index]
		}
		if removal.Reason != 0 && removal.Reason != clustermap.ReasonLeft {
			l.stats.Expulsions++
		}
		l.expulsions = append(l.expulsions, removal)
	}
	l.expulsions = slices.Delete(l.expulsions, 0, max(0, len(l.expulsions)-maxRememberedExpulsions))
}
