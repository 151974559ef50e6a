package resp

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

func (s resumingStore) GetRecentPauseAge() time.Duration { return s.pauseDuration }

func TestBudgetOfGoRedisPipelineIncludesPauseBeforeItsRead(t *testing.T) {
	t.Parallel()
	server := serveStore(t, resumingStore{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), time.Second})
	client := connectClient(t, server)
	client.requireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=1s,go1.26)", okReply)
	time.Sleep(time.Second) // lets the server find the socket empty

	client.requireReply("INCR counter", errorReply(retryPrefix))

	require.Nil(t, connectClient(t, server).callCommand("GET counter"))
}

func TestBudgetOnUnixSocketIncludesPauseBeforeItsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout, pauseAge: time.Minute}, "go-redis(,go1.26)")
		time.Sleep(time.Minute)

		client.requireReply("INCR counter", errorReply(retryPrefix))
		client.requireReply("INCR counter", int64(0))
	})
}

func TestBudgetOfLargePipelineIncludesPauseDespiteRecentInput(t *testing.T) {
	t.Parallel()
	client := connectClient(t, serveStore(t, &virtualStore{timeout: defaultNodeTimeout, pauseAge: time.Minute}))
	client.requireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=1s,go1.26)", okReply)
	time.Sleep(time.Second)

	client.requireReply("SET key "+strings.Repeat("x", minSplitBytes), errorReply(retryPrefix))
}

// repeatedPauseStore reports only a short pause that has followed the one of resumingStore.
type repeatedPauseStore struct{ resumingStore }

func (repeatedPauseStore) GetRecentPauseAge() time.Duration { return minCountedPause }

func TestBudgetOfLargePipelineIncludesPauseBeforeLatestOne(t *testing.T) {
	t.Parallel()
	store := repeatedPauseStore{resumingStore{&virtualStore{timeout: defaultNodeTimeout}, 2 * time.Second}}
	client := connectClient(t, serveStore(t, store))
	client.requireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=1s,go1.26)", okReply)
	time.Sleep(time.Second) // lets the server find the socket empty

	client.requireReply("SET key "+strings.Repeat("x", minSplitBytes), errorReply(retryPrefix))
}

// starvedStore delays one read before its budget starts, and detects no pause.
type starvedStore struct {
	*virtualStore
	nextDelay atomic.Int64
}

func (s *starvedStore) CountPauses() uint64 {
	time.Sleep(time.Duration(s.nextDelay.Swap(0)))
	return 0
}

func TestBudgetIncludesInputAgeWithoutDetectedPause(t *testing.T) {
	t.Parallel()
	store := &starvedStore{virtualStore: &virtualStore{timeout: defaultNodeTimeout}}
	client := connectClient(t, serveStore(t, store))
	client.requireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=1s,go1.26)", okReply)
	time.Sleep(time.Second) // lets the server find the socket empty
	store.nextDelay.Store(int64(2 * time.Second))

	client.requireReply("INCR counter", errorReply(retryPrefix))
}
