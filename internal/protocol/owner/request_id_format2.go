package owner

import (
	"crypto/sha256"
	"fmt"
	"slices"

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

// containsFormat2RequestID reports whether format 2 has stored requestID. Without a fingerprint,
// a repeat cannot be told from another write, so neither may succeed.
func (s *state) containsFormat2RequestID(requestID string, now int64) bool {
	if !hasFormat2Requests(s.metadata) {
		return false
	}
	// Each attempt of an Update had an id of its own. All but the first held a turn, and so rarely failed.
	const maxUpdateAttempts = 8
	ids := []string{requestID}
	for attempt := range maxUpdateAttempts {
		digest := sha256.Sum256(fmt.Appendf(nil, "update %d %s", attempt, requestID))
		ids = append(ids, string(digest[:]))
	}
	return slices.ContainsFunc(s.getMetadata().Requests, func(r format2Request) bool { return r.ExpiresAt > now && slices.Contains(ids, r.ID) })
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
