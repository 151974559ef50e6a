package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// resumingStore imitates a pause between the arrival of each command and its processing.
type resumingStore struct {
	Store
	pauseDuration time.Duration
}

func (s resumingStore) HasJustResumed(minPause time.Duration) bool {
	if minPause == minCountedPause {
		time.Sleep(s.pauseDuration)
	}
	return minPause == minCountedPause
}

func TestBudgetOfGoRedisPipelineIncludesPauseBeforeItsRead(t *testing.T) {
	t.Parallel()
	server := serveStore(t, resumingStore{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), time.Second})
	client := connectClient(t, server)
	client.requireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=1s,go1.26)", okReply)
	time.Sleep(time.Second) // lets the server find the socket empty

	client.requireReply("INCR counter", errorReply(retryPrefix))

	require.Nil(t, connectClient(t, server).callCommand("GET counter"))
}
