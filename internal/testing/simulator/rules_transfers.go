package simulator

import (
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/protocol/lookup"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// transferRules checks when and how an owner gives up a record (O2 to O12, H3, H4).
type transferRules struct {
	*process
	transfers map[keySequence]*receivedTransfer
	// written has the last version of each key that the process has sent as its owner. A load has the counter 0.
	written map[string]versioned.Version
	// contendedAt has the monotonic time at which each contended record arrived.
	contendedAt map[keySequence]time.Duration
}

type keySequence struct {
	key      string
	sequence uint64
}

type receivedTransfer struct {
	*lookup.Transfer
	receivedAt time.Duration
	// wasHeld is set if the record had a handle at receivedAt.
	wasHeld, wasRefused bool
}

func newTransferRules(p *process) *transferRules {
	return &transferRules{p, map[keySequence]*receivedTransfer{}, map[string]versioned.Version{}, map[keySequence]time.Duration{}}
}

func (r *transferRules) checkStep(s *step) {
	switch message := s.getReceived().(type) {
	case *lookup.Transfer:
		owned, _ := s.before.findOwned(message.Claim.Key)
		storeIfAbsent(r.transfers, keySequence{message.Claim.Key, message.NewSequence}, &receivedTransfer{Transfer: message, receivedAt: s.now.Monotonic, wasHeld: owned.Token != 0})
	case *lookup.Handover:
		isAccepted := s.getHandled() != nil && !s.before.hasSequence(message.Key, message.Sequence) && s.after.hasSequence(message.Key, message.Sequence)
		if isAccepted && message.RecentMoves >= r.cluster.settings.config.Ownership.Damping.FreeMoves {
			r.contendedAt[keySequence{message.Key, message.Sequence}] = s.now.Monotonic
		}
	}
	for _, sent := range s.sent {
		switch message := sent.message.(type) {
		case *replication.WriteRequest:
			r.written[message.Key] = message.Copy.Version
		case *replication.LoadRequest:
			r.written[message.Key] = versioned.Version{Sequence: message.Sequence}
		case *lookup.Handover:
			r.checkHandover(s, message)
		case *lookup.TransferAnswer:
			r.checkTransferAnswer(s, message)
		case *lookup.Answer:
			r.checkOffer(s, message)
		case *lookup.ReportAck:
			for _, page := range message.Pages {
				if term := s.after.installed.Partitions[page.Partition].HomeTerm; page.Term != term {
					r.failRule("O8", "accepted the report %+v in home term %d", page, term)
				}
			}
		}
	}
}

func (r *transferRules) checkHandover(s *step, message *lookup.Handover) {
	switch term := s.after.getPartition(message.Key).HomeTerm; {
	case s.after.installed.Settings.GetTerm(message.Sequence) != term:
		r.failRule("O8", "handed over %q under sequence %#x in home term %d", message.Key, message.Sequence, term)
	case r.transfers[keySequence{message.Key, message.Sequence}].wasRefused:
		r.failRule("O2", "handed over %q under sequence %#x, which it had refused", message.Key, message.Sequence)
	case message.Copy.Version.Compare(r.written[message.Key]) < 0:
		r.failRule("O4", "handed over %+v of %q after it wrote %+v", message.Copy.Version, message.Key, r.written[message.Key])
	}
	// A transfer stops waiting for an acquire (O5), which can still commit before a dirty record leaves (L5).
	transfer := r.transfers[keySequence{message.Key, message.Sequence}]
	hasTimedOut := !transfer.wasHeld && s.now.Monotonic-transfer.receivedAt >= r.cluster.settings.config.Ownership.DeferredTransferTimeout
	if owned, _ := s.before.findOwned(message.Key); owned.Token != 0 && !r.core.IsDraining() && !hasTimedOut {
		r.checkHeldHandover(transfer.Transfer, owner.DecodeMetadata(message.Copy.Metadata))
	}
}

// checkHeldHandover asserts that only an acquire that can succeed takes a record from its handle (O2, O12, H3).
func (r *transferRules) checkHeldHandover(transfer *lookup.Transfer, metadata *owner.Metadata) {
	switch condition := transfer.Condition; {
	case transfer.Purpose == lookup.PurposeMove:
		r.failRule("O12", "handed over the held record %q for an operation by key", transfer.Claim.Key)
	case transfer.Generation != 0 && transfer.Generation < metadata.Generation:
		r.failRule("O2", "handed over %q for the generation %d, although it has %d", transfer.Claim.Key, transfer.Generation, metadata.Generation)
	case condition.Token != 0 && condition.Token != metadata.Token.Token && condition.ClientID == "":
		r.failRule("H3", "handed over %q for %+v, although its token is %#x", transfer.Claim.Key, condition, metadata.Token.Token)
	}
}

func (r *transferRules) checkTransferAnswer(s *step, answer *lookup.TransferAnswer) {
	transfer := r.transfers[keySequence{answer.Key, answer.NewSequence}]
	switch {
	case s.installsMap():
	case answer.Result == lookup.TransferReleased:
		r.checkRelease(s, answer, s.now.Monotonic-transfer.receivedAt)
	case answer.Refusal.Cause == lookup.RefusedForToken && !transfer.wasRefused:
		r.checkRefusal(s, answer.Key, transfer.Condition)
	}
	transfer.wasRefused = transfer.wasRefused || answer.Result == lookup.TransferRefused
}

// checkRelease asserts that a transfer has waited for the owner's load (O5) and writes (O4).
func (r *transferRules) checkRelease(s *step, answer *lookup.TransferAnswer, waitTime time.Duration) {
	owned, wasOwned := s.before.findOwned(answer.Key)
	if !wasOwned || owned.IsIdle || owned.Sequence >= answer.NewSequence || r.core.IsDraining() {
		return
	}
	config := &r.cluster.settings.config.Ownership
	timeout := config.DeferredTransferTimeout
	if owned.Committed != (versioned.Header{}) {
		timeout = min(timeout, config.HandoverTimeout)
	} else if r.written[answer.Key].Sequence != owned.Sequence {
		return // A load that has not begun is dropped once no request needs it.
	}
	if waitTime < timeout {
		r.failRule("O4", "gave up the busy record %q after %v, expected %v", answer.Key, waitTime, timeout)
	}
}

// checkRefusal asserts that the committed token justifies a refusal (H3, H4).
func (r *transferRules) checkRefusal(s *step, key string, condition clientapi.Condition) {
	owned, _ := s.after.findOwned(key)
	committed := r.cluster.invariants.findVersion(key, owned.Committed.Version)
	if committed == nil {
		return
	}
	if token := committed.getMetadata().Token; committed.getLiveToken() == condition.Token || token.Token < condition.Token && !r.core.HasLease() {
		r.failRule("H4", "refused %+v for %q, whose committed token is %+v", condition, key, token)
	}
}

func (r *transferRules) checkOffer(s *step, answer *lookup.Answer) {
	owned, _ := s.before.findOwned(answer.Key)
	arrivedAt, isContended := r.contendedAt[keySequence{answer.Key, owned.Sequence}]
	holdTime := s.now.Monotonic - arrivedAt
	if after, _ := s.after.findOwned(answer.Key); answer.AnswerKind == lookup.AnswerOffered && owned.Token != 0 && after.Token == owned.Token {
		r.failRule("O12", "offered the held record %q", answer.Key)
	}
	if answer.AnswerKind == lookup.AnswerOffered && isContended && !s.installsMap() && holdTime < r.cluster.settings.config.Ownership.Damping.MinHoldTime {
		r.failRule("O12", "offered the contended record %q after %v", answer.Key, holdTime)
	}
}
