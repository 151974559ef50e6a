package membership

import (
	"slices"
	"time"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// This file keeps the home terms below their ceiling (M23), and renews those whose sequences run out (M24).

// termLimit is a lower bound of the ceiling that needs no wall clock. Every coordinator
// keeps one, so that a new leader can begin a term at once.
type termLimit struct {
	// term was within the ceiling at the monotonic time seenAt.
	term    uint64
	seenAt  time.Duration
	seenMap *clustermap.Map
}

func (c *coordinator) getMaxHomeTerm() uint64 {
	interval := time.Duration(float64(clustermap.TermInterval) * (1 + c.layer.config.MaxClockDrift))
	return c.termLimit.term + uint64((c.layer.now.Monotonic-c.termLimit.seenAt)/interval)
}

func (c *coordinator) advanceTermLimit() {
	limit, current := &c.termLimit, c.state.Map
	if current == nil || current == limit.seenMap {
		return
	}
	if term := max(current.FindHighestHomeTerm(), current.Settings.FirstHomeTerm-1); limit.seenMap == nil || term > c.getMaxHomeTerm() {
		limit.term, limit.seenAt = term, c.layer.now.Monotonic
	}
	limit.seenMap = current
}

// exceedsTermLimit reports whether delta must wait, which takes about clustermap.TermInterval at most.
func (c *coordinator) exceedsTermLimit(delta *clustermap.Delta) bool {
	c.advanceTermLimit()
	maxTerm := c.getMaxHomeTerm()
	return c.state.Map.Settings.HasTermCeiling() &&
		slices.ContainsFunc(delta.Partitions, func(change clustermap.PartitionChange) bool { return change.Partition.HomeTerm > maxTerm })
}

// termRequest asks the leader to end home terms. It has no reply.
type termRequest struct {
	Terms []clustermap.HomeTermID
}

func (*termRequest) Kind() wire.Kind { return termRequestKind }

func (m *termRequest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Terms, func(c *wire.Codec, id *clustermap.HomeTermID) {
		wire.Uint(c, &id.Partition)
		wire.Uint(c, &id.Term)
	})
}

// RequestNewTerms asks the leader for the terms that follow ending. The caller repeats it until the map has them.
func (l *Layer) RequestNewTerms(ending []clustermap.HomeTermID) {
	if l.now = l.host.Now(); l.discovery.leader.Term != 0 && l.now.Monotonic >= l.nextTermRequestAt {
		l.nextTermRequestAt = l.now.Monotonic + l.config.retryInterval()
		l.host.Send(l.discovery.leader.Address, &termRequest{Terms: ending})
	}
}

func (d *leader) handleTermRequest(request *termRequest) {
	for _, id := range request.Terms {
		if !slices.Contains(d.endingTerms, id) {
			d.endingTerms = append(d.endingTerms, id)
		}
	}
}

// takeEndingTerms returns the requests since the last call. A home repeats those that have no effect.
func (d *leader) takeEndingTerms() (ending []clustermap.HomeTermID) {
	ending, d.endingTerms = d.endingTerms, nil
	return ending
}
