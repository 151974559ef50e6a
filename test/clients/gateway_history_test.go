package clients

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// deviceHistory is what one device has sent and received.
type deviceHistory struct {
	// requestCount counts the lines "count", and counts has their replies.
	requestCount int
	counts       []string
	// storedCount is the record's field after the last reply.
	storedCount int
	// enqueuedCount counts the messages of the back end, which are the numbers from 1.
	enqueuedCount int
	pushes        []string
	// closeCount counts the lines "closed". A device expects one for each "bye" and each takeover.
	closeCount, expectedCloseCount int
	hasWill, isAbandoned           bool
	errorLines                     []string
}

func isSequence(values []string, length int) bool {
	for index, value := range values {
		if value != strconv.Itoa(index+1) {
			return false
		}
	}
	return len(values) == length
}

func (h *deviceHistory) checkPromises() error {
	switch {
	case len(h.errorLines) > 0:
		return fmt.Errorf("errors: %q", h.errorLines)
	case !isSequence(h.counts, h.requestCount) || h.storedCount != h.requestCount:
		return fmt.Errorf("lost or doubled write: %d increments returned %v and left %d", h.requestCount, h.counts, h.storedCount)
	case !isSequence(h.pushes, h.enqueuedCount):
		return fmt.Errorf("lost or doubled push: %d messages arrived as %v", h.enqueuedCount, h.pushes)
	case h.closeCount != h.expectedCloseCount:
		return fmt.Errorf("wrong close: the session ended %d times instead of %d", h.closeCount, h.expectedCloseCount)
	case h.hasWill != h.isAbandoned:
		return fmt.Errorf("wrong will: published is %t, and abandoned is %t", h.hasWill, h.isAbandoned)
	}
	return nil
}

// checkHistories returns the violations of the first few devices that have any.
func checkHistories(histories map[string]*deviceHistory) error {
	const maxViolationCount = 10
	var violations []error
	for _, id := range slices.Sorted(maps.Keys(histories)) {
		if err := histories[id].checkPromises(); err != nil && len(violations) < maxViolationCount {
			violations = append(violations, fmt.Errorf("device %s: %w", id, err))
		}
	}
	return errors.Join(violations...)
}

func TestGatewayCheckerFindsEachViolation(t *testing.T) {
	createHistory := func() *deviceHistory {
		return &deviceHistory{requestCount: 2, counts: []string{"1", "2"}, storedCount: 2, enqueuedCount: 2, pushes: []string{"1", "2"}}
	}
	require.NoError(t, checkHistories(map[string]*deviceHistory{"1": createHistory()}))
	for _, violation := range []struct {
		expected string
		corrupt  func(*deviceHistory)
	}{
		{"errors", func(h *deviceHistory) { h.errorLines = []string{"error timeout"} }},
		{"doubled write", func(h *deviceHistory) { h.counts[1], h.storedCount = "3", 3 }},
		{"doubled write", func(h *deviceHistory) { h.storedCount = 3 }},
		{"lost or doubled write", func(h *deviceHistory) { h.counts[1] = "1" }},
		{"lost or doubled write", func(h *deviceHistory) { h.storedCount = 1 }},
		{"lost or doubled push", func(h *deviceHistory) { h.pushes = h.pushes[:1] }},
		{"doubled push", func(h *deviceHistory) { h.pushes = []string{"1", "1", "2"} }},
		{"wrong close", func(h *deviceHistory) { h.closeCount = 1 }},
		{"wrong close", func(h *deviceHistory) { h.expectedCloseCount = 1 }},
		{"wrong will", func(h *deviceHistory) { h.hasWill = true }},
		{"wrong will", func(h *deviceHistory) { h.isAbandoned = true }},
	} {
		history := createHistory()
		violation.corrupt(history)
		require.ErrorContains(t, checkHistories(map[string]*deviceHistory{"1": createHistory(), "2": history}), violation.expected)
	}
}
