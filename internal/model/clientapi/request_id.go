package clientapi

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// timedIDPrefix starts a request id that carries the time of its first use (O22).
const timedIDPrefix = "once@"

// FormatTimedRequestID returns the timed request id for a write that is first sent at createdAt.
func FormatTimedRequestID(createdAt time.Time, uniqueText string) string {
	return timedIDPrefix + strconv.FormatInt(createdAt.UnixMilli(), 10) + ":" + uniqueText
}

// ParseRequestIDTime returns the time of a timed request id in Unix milliseconds, or 0 for a plain id.
func ParseRequestIDTime(requestID string) (createdAt int64, err error) {
	rest, isTimed := strings.CutPrefix(requestID, timedIDPrefix)
	if !isTimed {
		return 0, nil
	}
	// 48 bits last for 8,900 years, and reject a time in microseconds.
	const timeBits = 48
	digits, uniqueText, _ := strings.Cut(rest, ":")
	parsed, err := strconv.ParseUint(digits, 10, timeBits)
	if err != nil || parsed == 0 || uniqueText == "" {
		return 0, fmt.Errorf("%w: got %q, expected %sUNIX_MILLISECONDS:UNIQUE_TEXT", ErrInvalidRequestID, requestID, timedIDPrefix)
	}
	return int64(parsed), nil
}
