package simulator

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// history records what clients send and get back.
type history struct {
	cluster    *cluster
	operations map[string][]*operation
	detached   map[keyToken]bool
	// isHash has the keys whose records are hashes with a queue.
	isHash map[string]bool
	// acknowledged has the events, without their data, whose acknowledgement was submitted.
	acknowledged map[clientapi.Event]bool
	// lastExpiryRequests has the newest token of each key that a commit shows to have asked for an expiry event.
	lastExpiryRequests map[string]uint64
	// reportedAt has lastIndex at the first event of each token.
	reportedAt map[keyToken]int64
	lastID     int64
	lastIndex  int64
}

func (h *history) recordCall(o *operation) {
	h.lastID++
	h.lastIndex++
	o.id, o.callIndex, o.calledAt = h.lastID, h.lastIndex, h.cluster.now
	o.isHash = h.isHash[o.key]
	if o.idTime.IsZero() {
		o.idTime = time.Unix(0, int64(wallOrigin+h.cluster.now))
	}
	h.operations[o.key] = append(h.operations[o.key], o)
}

// recordReturn records the end of the latest attempt of o.
func (h *history) recordReturn(o *operation) {
	h.lastIndex++
	o.returnIndex, o.returnedAt = h.lastIndex, h.cluster.now
}

// check asserts that each record's history is linearizable (P1 to P4).
func (h *history) check() {
	c := h.cluster
	model := specification{c.invariants.time.getDeadlineError()}.buildModel()
	for _, key := range slices.Sorted(maps.Keys(h.operations)) {
		operations := h.operations[key]
		firstAcquire := slices.IndexFunc(operations, func(o *operation) bool { return o.action == actionAcquire })
		for _, o := range operations {
			o.followsAcquire = firstAcquire >= 0 && (o.outcome == outcomeUnknown || operations[firstAcquire].callIndex < o.returnIndex)
		}
		operations = dropImpliedAbsences(operations)
		h.checkEndedTokens(operations)
		h.checkReportedTokens(operations)
		h.checkGenerations(operations)
		h.checkSubmissionOrder(operations)
		if !isLinearizable(model, operations) {
			c.fail("P3: the history of %q is not linearizable\n%s", key, describeHistory(model, operations))
		}
	}
}

// dropImpliedAbsences removes each absence that a scan saw if an earlier one lies within its
// interval. A burst of scans would otherwise make the search exponential.
func dropImpliedAbsences(operations []*operation) (kept []*operation) {
	var latestCallIndex int64
	for _, o := range operations {
		if o.isScan && o.result.observed.value == 0 {
			if o.callIndex <= latestCallIndex {
				continue
			}
			latestCallIndex = o.callIndex
		}
		kept = append(kept, o)
	}
	return kept
}

// searchTimeout counts as a violation. A search usually takes milliseconds.
const searchTimeout = time.Minute

// isLinearizable first leaves out the unknown writes that nobody saw, because
// they make the search exponential. That can only reject more histories. It
// wrongly rejects one in which such a write kept the record, and so its idle
// timeout, in existence until another unknown write replaced the value.
func isLinearizable(model porcupine.Model, operations []*operation) bool {
	converted, unseen := convertOperations(operations)
	if porcupine.CheckOperationsTimeout(model, converted, searchTimeout) == porcupine.Ok {
		return true
	}
	return slices.ContainsFunc(operations, func(o *operation) bool { return o.action == actionSetIdleTimeout }) &&
		porcupine.CheckOperationsTimeout(model, append(converted, unseen...), searchTimeout) == porcupine.Ok
}

// convertOperations keeps the operations that may have had an effect or that
// returned data. One with an unknown outcome never returns.
//
// Every successful operation reads the state that it replaces. So an unknown
// write of a unique value took effect before the first operation that saw it,
// or else is in unseen.
func convertOperations(operations []*operation) (converted, unseen []porcupine.Operation) {
	firstSeenAt := map[int64]int64{}
	for _, o := range operations {
		for _, id := range [...]int64{o.result.observed.value / valueSpacing, o.result.observed.lockHolder} {
			if earliest, isSeen := firstSeenAt[id]; o.outcome == outcomeSucceeded && (!isSeen || o.returnIndex < earliest) {
				firstSeenAt[id] = o.returnIndex
			}
		}
	}
	for _, o := range operations {
		if o.outcome == outcomeNotApplied || o.action == actionLocate {
			continue
		}
		returnIndex := o.returnIndex
		if o.outcome == outcomeUnknown {
			seenAt, isSeen := firstSeenAt[o.id]
			switch {
			case isSeen:
				returnIndex = max(seenAt, o.callIndex)
			case o.isIdentifiable():
				unseen = append(unseen, porcupine.Operation{Input: o, Call: o.callIndex, Return: math.MaxInt64})
				continue
			default:
				returnIndex = math.MaxInt64
			}
		}
		converted = append(converted, porcupine.Operation{Input: o, Call: o.callIndex, Return: returnIndex})
	}
	return converted, unseen
}

// checkGenerations asserts that only a higher generation makes one stale.
func (h *history) checkGenerations(operations []*operation) {
	for _, o := range operations {
		if errors.Is(o.err, clientapi.ErrStaleGeneration) && !slices.ContainsFunc(operations, func(other *operation) bool {
			return other.generation > o.generation && other.callIndex < o.returnIndex
		}) {
			h.cluster.fail("%v was refused, but no higher generation was in use", o)
		}
	}
}

// checkSubmissionOrder asserts that the requests of one process for one key run
// in order, as a pipelining client expects. A purged record has no revision.
func (h *history) checkSubmissionOrder(operations []*operation) {
	previous := map[*process]*operation{}
	for _, o := range operations {
		if o.process == nil || o.outcome != outcomeSucceeded || o.action >= actionAcquire {
			continue
		}
		if earlier := previous[o.process]; earlier != nil && o.result.revision.Sequence != 0 {
			if order := o.result.revision.Compare(earlier.result.revision); order < 0 || order == 0 && earlier.result.isApplied {
				h.cluster.fail("requests ran out of order: %v before %v", o, earlier)
			}
		}
		if !o.isUnordered {
			previous[o.process] = o
		}
	}
}

// describeHistory lists operations, and marks those that are missing from the
// longest linearizable prefix.
func describeHistory(model porcupine.Model, operations []*operation) string {
	converted, _ := convertOperations(operations)
	_, info := porcupine.CheckOperationsVerbose(model, converted, searchTimeout)
	var longest []porcupine.Operation
	for _, prefix := range info.PartialLinearizationsOperations()[0] {
		if len(prefix) > len(longest) {
			longest = prefix
		}
	}
	var text strings.Builder
	for _, o := range operations {
		mark := " "
		if o.outcome == outcomeSucceeded && o.action != actionLocate &&
			!slices.ContainsFunc(longest, func(entry porcupine.Operation) bool { return entry.Input == o }) {
			mark = "!"
		}
		fmt.Fprintf(&text, "%s %.6f-%.6f %v: %s\n", mark, o.calledAt.Seconds(), o.returnedAt.Seconds(), o, o.describeOutcome())
	}
	return text.String()
}
