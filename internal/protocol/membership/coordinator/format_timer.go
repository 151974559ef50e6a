package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// This file decides when the cluster may adopt a newer format (M12).

// formatCheckInterval is how often a coordinator finds the common format of an unchanged map.
const formatCheckInterval = time.Second

// formatTimer runs on every coordinator, so that an election does not restart it.
type formatTimer struct {
	// version is the newest format that all nodes support, and elapsed for how long they have done so under a leader.
	version             uint32
	elapsed             time.Duration
	checkedMap          *clustermap.Map
	checkedAt, tickedAt time.Duration
}

func (c *Coordinator) advanceFormatTimer() {
	t, current, now := &c.formatTimer, c.State.Map, c.member.Now.Monotonic
	if c.HasLeader() {
		t.elapsed += min(now-t.tickedAt, c.member.Config.ElectionTimeout)
	}
	if t.tickedAt = now; current == nil || current == t.checkedMap && now-t.checkedAt < formatCheckInterval {
		return
	}
	version := FindCommonVersion(current.Members)
	if slices.ContainsFunc(current.Members, mayBeGoingBack) {
		version = min(version, current.GetFormatVersion())
	}
	if version > current.GetFormatVersion() {
		version = min(version, FindCommonVersion(c.member.ListAbsentNodes(c.State.Map)))
	}
	if t.checkedMap, t.checkedAt = current, now; version != t.version {
		t.version, t.elapsed = version, 0
	}
}

// mayBeGoingBack reports whether member is stopping, and may return with the former release and its disk.
func mayBeGoingBack(member clustermap.Member) bool {
	return !member.Ephemeral && member.Draining && !member.Decommissioning
}

// GetCommonFormat returns the newest format that all nodes support, and whether they have done so for FormatRaiseDelay.
func (c *Coordinator) GetCommonFormat() (version uint32, isDue bool) {
	t, config := &c.formatTimer, &c.member.Config
	return t.version, t.elapsed >= config.FormatRaiseDelay && t.checkedMap == c.State.Map
}

// FindCommonVersion returns the newest format that all of members support.
func FindCommonVersion(members []clustermap.Member) uint32 {
	version := uint32(math.MaxUint32)
	for index := range members {
		version = min(version, members[index].MaxFormatVersion)
	}
	return version
}
