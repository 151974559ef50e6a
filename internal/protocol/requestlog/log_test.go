package requestlog

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestLogFindsExactlyItsUnexpiredEntries(t *testing.T) {
	const entryCount, window = 1000, 100
	log := &Log{end: 1<<32 - 5000} // The index's offsets wrap around.
	for now := range int64(entryCount) {
		id := strconv.FormatInt(now, 10)
		log.dropOldest(now, 0)
		log.appendRequest(loggedRequest{id: computeIDDigest(id), expiresAt: now + window, outcome: id})
		if now%300 == 0 {
			log = Open(log.GetLatest())
		}
		for age := range min(now+1, 2*window) {
			id = strconv.FormatInt(now-age, 10)
			logged, _, found := log.findRequest(computeIDDigest(id))
			require.Equal(t, age < window, found)
			require.Equal(t, found, logged.outcome == id)
		}
	}
}
