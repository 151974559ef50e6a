package simulator

import (
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// frameRules asserts that a frame that must be dropped or deferred has no effect.
type frameRules struct{ *process }

func (r frameRules) checkStep(s *step) {
	if s.received == nil || s.installsMap() || len(s.sent)+len(s.mutations)+len(s.completed) == 0 {
		return
	}
	if ruleID := findRejectingRule(s.received, &s.before); ruleID != "" {
		r.failRule(ruleID, "acted on %s with the header %+v", getMessageName(s.received.message), s.received.header)
	}
}

// getHandled returns the message of s if the step did nothing but handle it, or else nil.
func (s *step) getHandled() wire.Message {
	if s.received == nil || s.installsMap() || s.dropsData || findRejectingRule(s.received, &s.before) != "" {
		return nil
	}
	return s.received.message
}

// findRejectingRule returns the rule by which a process in state must not handle received, or "".
func findRejectingRule(received *packet, state *processState) string {
	if received.getKind() < wire.FirstReplicationKind {
		return ""
	}
	installed := state.installed
	if received.getRecipient() != state.self || received.header.Epoch > installed.Epoch || !installed.IsMember(received.getSender()) {
		return "M1"
	}
	checkExchange := func(exchange replication.Exchange) string {
		if exchange.ConfigNumber != installed.Partitions[exchange.Partition].ConfigNumber {
			return "R2"
		}
		return ""
	}
	switch message := received.message.(type) {
	case *replication.CompareReply:
		return checkExchange(message.Exchange)
	case *replication.FetchReply:
		return checkExchange(message.Exchange)
	}
	return ""
}
