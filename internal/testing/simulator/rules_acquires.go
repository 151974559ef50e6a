package simulator

import "github.com/roamkv/roamkv/internal/protocol/replication"

// acquireRules asserts that an acquire whose token has been sent ends no later than its
// incarnation, so that the next one cannot run it again (H8).
type acquireRules struct {
	*process
	keys map[string]acquireState
}

// acquireState covers the acquires of one key in one incarnation.
type acquireState struct {
	sentToken, returnedToken uint64
	// hasFailure is set if an acquire has failed, which may be that of sentToken.
	hasFailure bool
}

func newAcquireRules(p *process) *acquireRules {
	return &acquireRules{process: p, keys: map[string]acquireState{}}
}

func (r *acquireRules) checkStep(s *step) {
	for _, completed := range s.completed {
		if o := completed.operation; o.action == actionAcquire {
			state := r.keys[o.key]
			if handle := completed.request.GetHandle(); completed.request.Err == nil && handle != nil {
				state.returnedToken = max(state.returnedToken, handle.Token())
			} else {
				state.hasFailure = true
			}
			r.keys[o.key] = state
		}
	}
	hasEnded := s.after.self != s.before.self
	for _, waiting := range r.attempts {
		if waiting.operation.action != actionAcquire {
			continue
		}
		if !hasEnded {
			r.recordSentToken(s, waiting.operation.key)
		} else if state := r.keys[waiting.operation.key]; state.sentToken > state.returnedToken && !state.hasFailure {
			r.failRule("H8", "keeps %v for its next incarnation, although it has sent the token %#x", waiting.operation, state.sentToken)
		}
	}
	if hasEnded {
		clear(r.keys)
	}
}

func (r *acquireRules) recordSentToken(s *step, key string) {
	for _, sent := range s.sent {
		write, isWrite := sent.message.(*replication.WriteRequest)
		if !isWrite || write.Key != key {
			continue
		}
		// Only an acquire makes the owner's sequence the token (H2).
		if token := (&recordVersion{Copy: write.Copy}).getLiveToken(); token == write.Copy.Version.Sequence {
			state := r.keys[key]
			state.sentToken = max(state.sentToken, token)
			r.keys[key] = state
		}
	}
}
