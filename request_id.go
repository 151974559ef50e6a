package roamkv

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// RequestID names one write, for [WithRequestID]. It carries the time of the write's first
// attempt, so a repeat never applies the write twice, however late it arrives. Ids are
// comparable, and can be stored as text.
//
// Only [Node.NewRequestID] and [ParseRequestID] return valid ids. A write under
// the zero RequestID fails with [ErrInvalidRequestID].
type RequestID struct {
	text string
}

var errZeroRequestID = fmt.Errorf("%w: got the zero RequestID, expected a result of Node.NewRequestID or ParseRequestID", ErrInvalidRequestID)

// NewRequestID returns an id for one write. Call it just before the first attempt.
func (n *Node) NewRequestID() RequestID {
	now, isSynchronized := n.internal.GetClusterTime()
	if !isSynchronized {
		now = time.Now()
	}
	return RequestID{clientapi.FormatTimedRequestID(now, rand.Text())}
}

// ParseRequestID accepts "once@UNIX_MILLISECONDS:UNIQUE_TEXT", which is what [RequestID.String]
// returns. So a device can make its own ids, if its clock is within 10 seconds of cluster time.
// It fails with [ErrInvalidRequestID], or above 128 bytes with [ErrTooLarge].
func ParseRequestID(text string) (RequestID, error) {
	if _, err := clientapi.ParseRequestIDTime(text); err != nil {
		return RequestID{}, err
	}
	return RequestID{text}, nil
}

// String returns the id as the Redis protocol has it, or "" for the zero RequestID.
func (id RequestID) String() string { return id.text }

// MarshalText returns [RequestID.String].
func (id RequestID) MarshalText() ([]byte, error) { return []byte(id.text), nil }

// UnmarshalText is [ParseRequestID], except that an empty text gives the zero RequestID.
func (id *RequestID) UnmarshalText(text []byte) error {
	parsed, err := ParseRequestID(string(text))
	if err != nil && len(text) > 0 {
		return err
	}
	*id = parsed
	return nil
}
