package admin

import (
	"net/http"
	"time"

	"github.com/roamkv/roamkv/internal/ownership"
)

// Overview is everything that the status page shows.
type Overview struct {
	Status   Status   `json:"status"`
	Activity Activity `json:"activity"`
	HotKeys  []HotKey `json:"hot_keys"`
	// Recoveries lists the recent ones that this node saw, oldest first.
	Recoveries []Recovery `json:"recoveries"`
}

// Activity holds the answering node's counters. The page derives rates from
// successive samples of one incarnation.
type Activity struct {
	Time        time.Time `json:"time"`
	Incarnation uint64    `json:"incarnation"`
	Operations  uint64    `json:"operations"`
	Commits     uint64    `json:"commits"`
	MovesIn     uint64    `json:"moves_in"`
	MovesOut    uint64    `json:"moves_out"`
	// LatencyBounds are the upper bounds of all buckets but the last, in seconds.
	LatencyBounds  []float64 `json:"latency_bounds_s"`
	ExecuteLatency []uint64  `json:"execute_latency"`
	AcquireLatency []uint64  `json:"acquire_latency"`
}

func (s *Server) getOverview(*http.Request) (any, error) {
	stats := s.node.Stats()
	owner := &stats.Ownership
	activity := Activity{
		Time: time.Now(), Incarnation: uint64(s.node.Self()),
		Operations: owner.Operations, Commits: owner.Commits, MovesIn: owner.MovesIn, MovesOut: owner.MovesOut,
		ExecuteLatency: owner.ExecuteLatency.Counts[:], AcquireLatency: owner.AcquireLatency.Counts[:],
	}
	for index := range ownership.LatencyBoundCount {
		activity.LatencyBounds = append(activity.LatencyBounds, ownership.GetLatencyBound(index).Seconds())
	}
	return Overview{s.buildStatus(stats), activity, s.findHotKeys(DefaultHotKeyCount), s.recoveries.listRecent()}, nil
}
