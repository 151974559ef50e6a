package ownership

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/wire"
)

// format2Request is a request id as data directory format 2 stored it: in the
// metadata, without a fingerprint, and also for a refusal. None is written now.
type format2Request struct {
	ID        string
	ExpiresAt int64
	Outcome   string
}

func (r *format2Request) Code(c *wire.Codec) {
	wire.String(c, &r.ID)
	wire.Int(c, &r.ExpiresAt)
	wire.String(c, &r.Outcome)
}

// findFormat2Results returns the first results of requestID. They are empty if they
// cannot belong to operations.
func (s *state) findFormat2Results(requestID string, operations []record.Operation, now int64) (results []record.Result, found bool) {
	if s.decoded == nil && !hasFormat2Requests(s.metadata) {
		return nil, false
	}
	stored := s.getMetadata().Requests
	// Each attempt of an Update had an id of its own, and the next followed a conflict.
	isUpdate := len(operations) > 0 && operations[len(operations)-1].Kind == record.KindReplace
	for attempt := 0; attempt == 0 || isUpdate && len(stored) > 0; attempt++ {
		id := requestID
		if isUpdate {
			digest := sha256.Sum256(fmt.Appendf(nil, "update %d %s", attempt, requestID))
			id = string(digest[:])
		}
		index := slices.IndexFunc(stored, func(r format2Request) bool { return r.ID == id && r.ExpiresAt > now })
		// The entries of earlier attempts expire first.
		const maxExpiredAttempts = 8
		if index < 0 && attempt >= maxExpiredAttempts {
			break
		}
		if index < 0 {
			continue
		}
		if first := mustDecodeOutcome(stored[index].Outcome); first.Status == statusApplied && !record.HasFailedGuard(first.Results) {
			return keepIfReadsAreValid(first.Results, operations), true
		}
	}
	return nil, false
}

// hasFormat2Requests reports whether the fourth varint of metadata, which counts
// recordMetadata.Requests, is not 0.
func hasFormat2Requests(metadata string) bool {
	const precedingFieldCount, continuationBit = 3, 0x80
	fieldCount := 0
	for _, current := range []byte(metadata) {
		if fieldCount == precedingFieldCount {
			return current != 0
		}
		if current < continuationBit {
			fieldCount++
		}
	}
	return false
}

// keepIfReadsAreValid keeps the result of another command from being decoded as a record.
func keepIfReadsAreValid(results []record.Result, operations []record.Operation) []record.Result {
	for index := range min(len(results), len(operations)) {
		if operations[index].Kind == record.KindRead && results[index].Record().Validate() != nil {
			return nil
		}
	}
	return results
}
