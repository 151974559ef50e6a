package clientapi

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// timedIDPrefix starts every request id, and precedes the time of its first use (O22).
const timedIDPrefix = "once@"

// FormatTimedRequestID returns the request id for a write that is first sent at createdAt.
func FormatTimedRequestID(createdAt time.Time, uniqueText string) string {
	return timedIDPrefix + strconv.FormatInt(createdAt.UnixMilli(), 10) + ":" + uniqueText
}

// ParseRequestIDTime returns the time of requestID in Unix milliseconds. It fails with
// ErrInvalidRequestID, or with ErrTooLarge above MaxRequestIDBytes.
func ParseRequestIDTime(requestID string) (createdAt int64, err error) {
	if len(requestID) > MaxRequestIDBytes {
		return 0, fmt.Errorf("%w: the request id has %d bytes, and the limit is %d", ErrTooLarge, len(requestID), MaxRequestIDBytes)
	}
	// 48 bits last for 8,900 years, and reject a time in microseconds.
	const timeBits = 48
	rest, hasPrefix := strings.CutPrefix(requestID, timedIDPrefix)
	digits, uniqueText, _ := strings.Cut(rest, ":")
	parsed, err := strconv.ParseUint(digits, 10, timeBits)
	if !hasPrefix || err != nil || parsed == 0 || uniqueText == "" {
		return 0, fmt.Errorf("%w: got %q, expected %sUNIX_MILLISECONDS:UNIQUE_TEXT with the time of the first attempt", ErrInvalidRequestID, requestID, timedIDPrefix)
	}
	return int64(parsed), nil
}
