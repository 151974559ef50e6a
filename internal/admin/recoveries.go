package admin

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/clustermap"
	"github.com/roamkv/roamkv/internal/placement"
)

const (
	recoveryPollInterval = 250 * time.Millisecond
	maxRecoveryCount     = 20
	maxRecoveryNodeCount = 1000
)

// Recovery is the period from an expulsion until every copy is back, as one node saw it.
type Recovery struct {
	StartedAt time.Time `json:"started_at"`
	// EndedAt is zero while the recovery lasts.
	EndedAt time.Time `json:"ended_at,omitzero"`
	// Nodes names the expelled members. It is empty if the recovery predates this node's start.
	Nodes                     []string `json:"nodes"`
	PeakDegradedPartitions    int      `json:"peak_degraded_partitions"`
	PeakUnavailablePartitions int      `json:"peak_unavailable_partitions"`
}

// recoveryLog derives recoveries from successive maps. It is safe for concurrent use.
type recoveryLog struct {
	mutex    sync.Mutex
	previous *clustermap.Map
	recent   []Recovery
	// expectedVoterCount is the sum of all partitions' voters before the latest recovery.
	expectedVoterCount int
}

// watchRecoveries runs until the server stops. Polling keeps it off the node's paths.
func (s *Server) watchRecoveries() {
	ticker := time.NewTicker(recoveryPollInterval)
	defer ticker.Stop()
	for {
		s.recoveries.observeMap(s.node.Map(), time.Now())
		select {
		case <-ticker.C:
		case <-s.stopped:
			return
		}
	}
}

func (l *recoveryLog) observeMap(current *clustermap.Map, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.previous
	if current == nil || current == previous {
		return
	}
	l.previous = current
	health := placement.Diagnose(current)
	if !health.IsPlaced {
		return
	}
	// A short recovery can end between two polls, so the loss is taken from the previous map.
	lostNames, affectedCount := findLostVoters(previous, current)
	degradedCount := max(health.DegradedPartitions, affectedCount)
	if len(l.recent) == 0 || !l.recent[len(l.recent)-1].EndedAt.IsZero() {
		if degradedCount == 0 || previous != nil && affectedCount == 0 {
			return
		}
		l.recent = append(l.recent, Recovery{StartedAt: now, Nodes: []string{}})
		l.recent = slices.Delete(l.recent, 0, max(0, len(l.recent)-maxRecoveryCount))
		l.expectedVoterCount = countVoters(cmp.Or(previous, current))
	}
	recovery := &l.recent[len(l.recent)-1]
	recovery.PeakDegradedPartitions = max(recovery.PeakDegradedPartitions, degradedCount)
	recovery.PeakUnavailablePartitions = max(recovery.PeakUnavailablePartitions, health.UnavailablePartitions)
	for _, name := range lostNames {
		if len(recovery.Nodes) < maxRecoveryNodeCount && !slices.Contains(recovery.Nodes, name) {
			recovery.Nodes = append(recovery.Nodes, name)
		}
	}
	if health.DegradedPartitions == 0 && countVoters(current) >= l.expectedVoterCount {
		recovery.EndedAt = now
	}
}

// findLostVoters returns the sorted names of the voters that were members in
// previous but are not in current, and the number of their partitions.
func findLostVoters(previous, current *clustermap.Map) (names []string, partitionCount int) {
	if previous == nil {
		return nil, 0
	}
	isLost := map[clustermap.Incarnation]bool{}
	for _, member := range previous.Members {
		if !member.Draining && current.FindMember(member.Incarnation) == nil {
			isLost[member.Incarnation] = true
		}
	}
	for _, partition := range previous.Partitions {
		previousCount := len(names)
		for _, seat := range partition.Voters {
			if isLost[seat.Incarnation] {
				names = append(names, seat.Name)
			}
		}
		partitionCount += min(1, len(names)-previousCount)
	}
	slices.Sort(names)
	return slices.Compact(names), partitionCount
}

func countVoters(m *clustermap.Map) (count int) {
	for _, partition := range m.Partitions {
		count += len(partition.Voters)
	}
	return count
}

func (l *recoveryLog) listRecent() []Recovery {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return append([]Recovery{}, l.recent...)
}
