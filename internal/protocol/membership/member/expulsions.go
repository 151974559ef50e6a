package member

import (
	"cmp"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

const (
	// maxRememberedExpulsions covers the loss of a zone of the largest cluster.
	maxRememberedExpulsions = 1024
	maxStatusExpulsions     = 64
)

// expulsionLog has the recent removals of members, oldest first.
type expulsionLog struct {
	entries []clustermap.Expulsion
	// stableEntries has those of stable members, which the churn of ephemeral ones must not displace (M28).
	stableEntries []clustermap.Expulsion
	// firstEpoch is that of the process's first map. No removal after completeAfter is missing.
	firstEpoch, completeAfter uint64
	// skips has the maps between which some of entries happened, at an unknown epoch.
	skips []epochRange
}

type epochRange struct{ previous, next uint64 }

// ListExpulsions returns the removals that followed epoch. 0 stands for the process's first map.
func (m *Member) ListExpulsions(epoch uint64) clustermap.ExpulsionPage {
	if m.maps.current == nil {
		return clustermap.ExpulsionPage{HasGap: epoch != 0}
	}
	log, page := &m.expulsions, clustermap.ExpulsionPage{Epoch: m.maps.current.Epoch}
	epoch = cmp.Or(epoch, log.firstEpoch)
	page.HasGap = epoch < log.completeAfter || epoch > page.Epoch
	for _, skip := range log.skips {
		// Those removals may precede the cursor.
		if skip.previous < epoch && epoch < skip.next {
			page.HasGap, epoch = true, skip.next
		}
	}
	if first := slices.IndexFunc(log.entries, func(e clustermap.Expulsion) bool { return e.Epoch > epoch }); first >= 0 {
		page.Expulsions = slices.Clone(log.entries[first:])
	}
	return page
}

// listLatest returns the removals for the status: the latest of all members, after earlier ones of stable members.
func (e *expulsionLog) listLatest() []clustermap.Expulsion {
	latest, stable := e.entries[max(0, len(e.entries)-maxStatusExpulsions):], e.stableEntries[max(0, len(e.stableEntries)-maxStatusExpulsions):]
	earlier := slices.DeleteFunc(slices.Clone(stable), func(removal clustermap.Expulsion) bool { return slices.Contains(latest, removal) })
	return append(earlier, latest...)
}

// recordExpulsions notes the members of the current map that next lacks. change has
// the reasons, if they are known.
func (m *Member) recordExpulsions(next *clustermap.Map, change *messages.MapChange) {
	log := &m.expulsions
	if m.maps.current == nil {
		log.firstEpoch, log.completeAfter = next.Epoch, next.Epoch
		return
	}
	if hasUnseenIncarnations(m.maps.current, next) {
		log.completeAfter = next.Epoch
	}
	countBefore := len(log.entries)
	for _, member := range m.maps.current.Members {
		if next.IsMember(member.Incarnation) {
			continue
		}
		removal := clustermap.Expulsion{Member: member, Epoch: next.Epoch, Time: time.Unix(0, int64(m.Now.Wall))}
		if index := slices.Index(change.Delta.Removed, member.Incarnation); index >= 0 {
			removal.Reason = change.Reasons[index]
		}
		if removal.Reason != 0 && removal.Reason != clustermap.ReasonLeft {
			m.Counters.Expulsions++
		}
		if log.entries = append(log.entries, removal); member.IsStable() {
			log.stableEntries = append(log.stableEntries, removal)
		}
	}
	log.stableEntries = slices.Delete(log.stableEntries, 0, max(0, len(log.stableEntries)-maxRememberedExpulsions))
	if len(log.entries) > countBefore && next.Epoch > m.maps.current.Epoch+1 {
		log.skips = append(log.skips, epochRange{m.maps.current.Epoch, next.Epoch})
	}
	if excessCount := len(log.entries) - maxRememberedExpulsions; excessCount > 0 {
		log.completeAfter = max(log.completeAfter, log.entries[excessCount-1].Epoch)
		log.entries = slices.Delete(log.entries, 0, excessCount)
		log.skips = slices.DeleteFunc(log.skips, func(skip epochRange) bool { return skip.next < log.entries[0].Epoch })
	}
}

// hasUnseenIncarnations reports whether a member both joined and left between two maps.
func hasUnseenIncarnations(previous, next *clustermap.Map) bool {
	unseenCount := next.LastIncarnation - previous.LastIncarnation
	for _, member := range next.Members {
		if member.Incarnation > previous.LastIncarnation {
			unseenCount--
		}
	}
	return unseenCount > 0
}
