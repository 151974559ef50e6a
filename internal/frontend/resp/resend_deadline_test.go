package resp

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// deadlineRecorder reports the time that remains until the Deadline of each request.
type deadlineRecorder struct {
	Store
	remainingTimes chan time.Duration
}

func (deadlineRecorder) ReadMonotonicTime() time.Duration { return time.Hour }

func (s deadlineRecorder) Submit(request *node.Request) {
	s.remainingTimes <- request.Deadline - s.ReadMonotonicTime()
	request.Deadline = 0
	s.Store.Submit(request)
}

func TestRequestOfGoRedisHasDeadlineWithinItsBudget(t *testing.T) {
	t.Parallel()
	store := deadlineRecorder{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), make(chan time.Duration, 1)}
	client := connectClient(t, serveStore(t, store))
	client.requireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=100m,go1.26)", okReply)

	client.requireReply("SET key value", okReply)

	require.InDelta(t, 72, (<-store.remainingTimes).Minutes(), 5)
}

func TestRefusedLibraryNameStillIdentifiesGoRedis(t *testing.T) {
	for suffix, expectedTimeout := range map[string]time.Duration{
		"my app":                  3600 * time.Millisecond,
		"my app read_timeout=10s": 7200 * time.Millisecond,
		"caf\u00e9":               3600 * time.Millisecond,
		strings.Repeat("x", maxClientNameBytes-len("go-redis(read_timeout=1000m")) + "read_timeout=1000ms": 3600 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			client := connectInVirtualTime(t, &virtualStore{timeout: time.Minute}, "unknown")
			client.sendRaw(encodeCommand("CLIENT", "SETINFO", "LIB-NAME", "go-redis("+suffix+",go1.26)"))
			requireErrorReply(t, client.receiveReply(), "ERR lib-name cannot")
			client.requireReply("CLIENT SETINFO LIB-VER 9.24.0", okReply)
			startedAt := time.Now()

			client.requireReply("INCR "+blockedKey, errorReply(retryPrefix))

			require.Equal(t, expectedTimeout, time.Since(startedAt), suffix)
		})
	}
}
