package leader

import (
	"slices"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/membership/member"
)

// stableNames has the names under which the map of epoch counts on a disk.
type stableNames struct {
	epoch  uint64
	isUsed map[string]bool
}

// isStableName reports whether name is that of a stable node which runs or may return. An ephemeral member
// of that name would stand for its disk, and keep the node from joining (M27).
func (l *Leader) isStableName(name string) bool {
	current := l.getMap()
	if cache := &l.stableNames; cache.isUsed == nil || cache.epoch != current.Epoch {
		cache.epoch, cache.isUsed = current.Epoch, collectStableNames(current)
	}
	hasName := func(absent clustermap.Member) bool { return absent.Name == name }
	coordinators := &l.coordinator.State.Coordinators
	return l.stableNames.isUsed[name] || coordinators.Current.FindByName(name) != nil || coordinators.Marked.Coordinators.FindByName(name) != nil ||
		slices.ContainsFunc(l.member.ListAbsentNodes(current), hasName)
}

func collectStableNames(current *clustermap.Map) map[string]bool {
	isUsed := map[string]bool{}
	for stable := range current.ListStableMembers() {
		isUsed[stable.Name] = true
	}
	for replica := range member.IterateReplicas(current) {
		isUsed[replica.Name] = true
	}
	for _, absent := range current.Settings.AbsentZones.List() {
		for _, name := range absent.ListNodes() {
			isUsed[name] = true
		}
	}
	return isUsed
}
