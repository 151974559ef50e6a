package ownership

import (
	"crypto/sha256"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
	"github.com/roamkv/roamkv/internal/model/record"
	"github.com/roamkv/roamkv/internal/model/versioned"
	"github.com/roamkv/roamkv/internal/model/wire"
)

func makeRequestWithID(id string, operations ...record.Operation) Request {
	return Request{RequestID: id, Operations: operations}
}

func TestRefusalIsNotStoredUnderRequestID(t *testing.T) {
	c := newTestCluster(t)
	request := makeRequestWithID("id", record.AcceptAnyRevision(), record.Increment(1))
	request.Token = clientapi.InvalidToken
	require.ErrorIs(t, c.call(nodeA, request).Err, clientapi.ErrFenced)
	conflict := c.requireSuccess(c.call(nodeA, makeRequestWithID("id", record.RejectAnyRevision(), record.Increment(1))))
	require.True(t, record.HasFailedGuard(conflict.Results))

	// The retry window starts with the run that was applied.
	request.Token = 0
	for range 2 {
		c.runFor(DefaultConfig().RetryWindow * 2 / 3)
		require.Equal(t, int64(1), c.requireSuccess(c.call(nodeB, request)).Results[1].Number)
	}
}

func TestRequestIDOfOtherOperationsIsRejected(t *testing.T) {
	c := newTestCluster(t)
	c.requireSuccess(c.call(nodeA, makeRequestWithID("id", record.Increment(1))))

	require.ErrorIs(t, c.call(nodeB, makeRequestWithID("id", record.Increment(2))).Err, clientapi.ErrRequestIDReused)

	require.Equal(t, "1", c.execute(nodeA, record.Get()).Value)
}

func TestRequestIDsOfFormat2AreHonoured(t *testing.T) {
	c := newTestCluster(t)
	var metadata recordMetadata
	addRequest := func(id []byte, stored outcome) {
		metadata.Requests = append(metadata.Requests, format2Request{string(id), c.now.UnixMilli() + 30_000, string(wire.Append(nil, &stored))})
	}
	firstAttempt, secondAttempt := sha256.Sum256([]byte("update 0 updated")), sha256.Sum256([]byte("update 1 updated"))
	addRequest(firstAttempt[:], outcome{Results: []record.Result{{Failure: record.FailureRevisionMismatch}, {}}})
	addRequest(secondAttempt[:], outcome{Results: []record.Result{{}, {Applied: true}}})
	addRequest([]byte("applied"), outcome{Results: []record.Result{{Applied: true, Number: 7}}})
	addRequest([]byte("fenced"), outcome{Status: statusFenced})
	c.stored[testKey] = versioned.Copy{Metadata: string(wire.Append(nil, &metadata))}

	update := makeRequestWithID("updated", record.RejectAnyRevision(), record.Replace(""))
	require.True(t, c.requireSuccess(c.call(nodeA, update)).Results[1].Applied)
	require.Equal(t, int64(7), c.requireSuccess(c.call(nodeA, makeRequestWithID("applied", record.Increment(1)))).Results[0].Number)
	require.Equal(t, int64(1), c.requireSuccess(c.call(nodeA, makeRequestWithID("fenced", record.Increment(1)))).Results[0].Number)
}

func TestRequestLogFindsExactlyItsUnexpiredEntries(t *testing.T) {
	const entryCount, window = 1000, 100
	log := &requestLog{end: 1<<32 - 5000} // The index's offsets wrap around.
	for now := range int64(entryCount) {
		id := strconv.FormatInt(now, 10)
		log.dropExpired(now)
		log.appendRequest(loggedRequest{id: computeIDDigest(id), expiresAt: now + window, outcome: id})
		if now%300 == 0 {
			log = openRequestLog(log.getLatest())
		}
		for age := range min(now+1, 2*window) {
			id = strconv.FormatInt(now-age, 10)
			logged, _, found := log.findRequest(computeIDDigest(id))
			require.Equal(t, age < window, found)
			require.Equal(t, found, logged.outcome == id)
		}
	}
}
