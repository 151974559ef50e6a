package commit

import (
	"sync"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// Shared is what the Routers of one incarnation decide together (S4). It is safe for concurrent use, and its zero value is empty.
type Shared struct {
	overlaps   overlapDetector
	flushTimes flushTimes
}

// flushTimes makes the shards flush their records of one voter in the same tick, so that they share packets.
type flushTimes struct {
	mutex   sync.Mutex
	byVoter map[clustermap.Incarnation]time.Duration
}

// chooseTime returns when a new group of voter is due: with those of the other shards, or else at latest.
func (f *flushTimes) chooseTime(voter clustermap.Incarnation, latest time.Duration) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byVoter == nil {
		f.byVoter = map[clustermap.Incarnation]time.Duration{}
	}
	if f.byVoter[voter] == 0 {
		f.byVoter[voter] = latest
	}
	return f.byVoter[voter]
}

// recordFlush follows the flush of group.
func (f *flushTimes) recordFlush(group *flushGroup) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.byVoter[group.voter] == group.dueAt {
		delete(f.byVoter, group.voter)
	}
}
