package conn

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/resptest"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// deadlineRecorder reports the time that remains until the Deadline of each request.
type deadlineRecorder struct {
	*node.Node
	remainingTimes chan time.Duration
}

func (deadlineRecorder) ReadMonotonicTime() time.Duration { return time.Hour }

func (s deadlineRecorder) Submit(request *node.Request) {
	s.remainingTimes <- request.Deadline - s.ReadMonotonicTime()
	request.Deadline = 0
	s.Node.Submit(request)
}

func TestRequestOfGoRedisHasDeadlineWithinItsBudget(t *testing.T) {
	t.Parallel()
	store := deadlineRecorder{testcluster.Start(t, testcluster.Options{Nodes: 1}).Internal(0), make(chan time.Duration, 1)}
	client := resptest.ConnectClient(t, serveStore(t, store))
	client.RequireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout=100m,go1.26)", resptest.OKReply)

	client.RequireReply("SET key value", resptest.OKReply)

	require.InDelta(t, 72, (<-store.remainingTimes).Minutes(), 5)
}

func TestRefusedLibraryNameStillIdentifiesGoRedis(t *testing.T) {
	const maxLibraryNameBytes = 256
	for suffix, expectedTimeout := range map[string]time.Duration{
		"my app":                  3600 * time.Millisecond,
		"my app read_timeout=10s": 7200 * time.Millisecond,
		"caf\u00e9":               3600 * time.Millisecond,
		strings.Repeat("x", maxLibraryNameBytes-len("go-redis(read_timeout=1000m")) + "read_timeout=1000ms": 3600 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			client := connectInVirtualTime(t, &virtualStore{timeout: time.Minute}, "unknown")
			client.SendRaw(resptest.EncodeCommand("CLIENT", "SETINFO", "LIB-NAME", "go-redis("+suffix+",go1.26)"))
			resptest.RequireErrorReply(t, client.ReceiveReply(), "ERR lib-name cannot")
			client.RequireReply("CLIENT SETINFO LIB-VER 9.24.0", resptest.OKReply)
			startedAt := time.Now()

			client.RequireReply("INCR "+blockedKey, resptest.ErrorReply(codec.RetryPrefix))

			require.Equal(t, expectedTimeout, time.Since(startedAt), suffix)
		})
	}
}
