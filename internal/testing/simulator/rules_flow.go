package simulator

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/health"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// flowRules checks when a process repeats a message, and when it holds one back
// (B4, B8).
type flowRules struct {
	*process
	links map[clustermap.Incarnation]*link
	// firstSteps has the step that first sent each request, by the hash of its frame.
	firstSteps map[uint64]int
	loads      map[keySequence]loadProgress
	// scanCount counts the scans that were served on arrival since the last tick.
	scanCount int
}

// link is the state of the pings to one peer. Its times are monotonic.
type link struct {
	lastPingAt, lastAnsweredPingAt time.Duration
	lastReplyStep                  int
}

func newFlowRules(p *process) *flowRules {
	return &flowRules{process: p, links: map[clustermap.Incarnation]*link{}, firstSteps: map[uint64]int{}, loads: map[keySequence]loadProgress{}}
}

func (r *flowRules) getLink(peer clustermap.Incarnation) *link {
	if r.links[peer] == nil {
		r.links[peer] = new(link)
	}
	return r.links[peer]
}

func (r *flowRules) checkStep(s *step) {
	if s.after.self != s.before.self {
		clear(r.links)
	}
	if reply, isPing := s.getReceived().(*health.Ping); isPing && reply.IsReply && reply.SentAt != 0 {
		state := r.getLink(s.received.getSender())
		state.lastAnsweredPingAt, state.lastReplyStep = max(state.lastAnsweredPingAt, reply.SentAt), s.index
	}
	r.checkLoads(s)
	for _, sent := range s.sent {
		r.checkFrame(s, sent)
	}
	r.checkScanBudget(s)
}

func (r *flowRules) checkFrame(s *step, sent *packet) {
	switch message := sent.message.(type) {
	case *health.Ping:
		if state := r.getLink(sent.getRecipient()); !message.IsReply && message.SentAt != 0 {
			state.lastPingAt = message.SentAt
		}
	case *replication.WriteRequest, *replication.ConfirmRequest, *lookup.Transfer:
		r.checkRetransmission(s, sent)
	}
}

func (r *flowRules) checkRetransmission(s *step, sent *packet) {
	firstStep := storeIfAbsent(r.firstSteps, xxh3.Hash(sent.frame), s.index)
	if s.isDataTick && firstStep < s.index && r.getLink(sent.getRecipient()).lastReplyStep < firstStep {
		r.failRule("B4", "repeated %s before %s answered a marker", getMessageName(sent.message), sent.toAddress)
	}
}

// checkScanBudget relies on each scan costing at least one unit of work (B8).
func (r *flowRules) checkScanBudget(s *step) {
	if s.isDataTick || s.installsMap() {
		r.scanCount = 0
	}
	if _, isScan := s.getHandled().(*replication.ScanRequest); !isScan {
		return
	}
	for _, reply := range listSent[*replication.ScanReply](s) {
		if r.scanCount += min(1, len(reply.Entries)); r.scanCount > r.cluster.settings.config.Replication.WorkPerTick {
			r.failRule("B8", "served %d scans in one tick", r.scanCount)
		}
	}
}
