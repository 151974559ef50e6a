package presence

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

const maxExitCount = 256

// Exits has the latest processes that have ended (M13) or left (M9), oldest first. It is immutable.
type Exits []clustermap.Incarnation

// Code implements wire.Codable.
func (e *Exits) Code(c *wire.Codec) { wire.Slice(c, (*[]clustermap.Incarnation)(e), wire.Uint) }

// WithRemoval returns the exits after the removal of a member of process. Any other reason
// cancels an earlier exit, because a process rejoins after a false exit notice.
func (e Exits) WithRemoval(process clustermap.Incarnation, reason clustermap.Reason) Exits {
	if reason == clustermap.ReasonExited || reason == clustermap.ReasonLeft {
		return e.merge(Exits{process})
	}
	return e.exclude(Exits{process})
}

func (e Exits) merge(later Exits) Exits {
	merged := append(e.exclude(later), later...)
	return merged[max(0, len(merged)-maxExitCount):]
}

func (e Exits) exclude(excluded Exits) Exits {
	return slices.DeleteFunc(slices.Clone(e), func(process clustermap.Incarnation) bool { return slices.Contains(excluded, process) })
}
