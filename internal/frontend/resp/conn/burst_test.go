package conn

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// encodeProbes returns count writes of probeKey that have commandBytes each.
func encodeProbes(t *testing.T, count, commandBytes int) string {
	for valueBytes := range commandBytes {
		if command := resptest.EncodeCommand("set", probeKey, strings.Repeat("x", valueBytes)); len(command) == commandBytes {
			return strings.Repeat(command, count)
		}
	}
	require.FailNow(t, "no command has the size", commandBytes)
	return ""
}

func sendInPieces(c *resptest.Client, input string, pieceBytes int, interval time.Duration) {
	for piece := range slices.Chunk([]byte(input), pieceBytes) {
		time.Sleep(interval)
		c.SendRaw(string(piece))
	}
}

func TestSlowPipelineRunsWholeOrNotAtAll(t *testing.T) {
	// With commands of 32 bytes, each piece of go-redis ends between two of them.
	for _, commandBytes := range []int{32, 33, 1001} {
		for _, pieceBytes := range []int{minSplitBytes, 1500} {
			for pieceCount, isInTime := range map[int]bool{10: true, 35: false, 100: false} {
				synctest.Test(t, func(t *testing.T) {
					store, count := &virtualStore{timeout: defaultNodeTimeout}, pieceCount*pieceBytes/commandBytes
					client := connectInVirtualTime(t, store, "go-redis(,go1.26)")
					replies := make(chan []any, 1)
					go func() { replies <- client.ReceiveElements(int64(count)) }() // Virtual time stops while the socket is full.

					sendInPieces(client, encodeProbes(t, count, commandBytes), pieceBytes, 100*time.Millisecond)

					require.Zero(t, store.probeCount.Load())
					for _, reply := range <-replies {
						if !isInTime {
							resptest.RequireErrorReply(t, reply, codec.RetryPrefix)
						}
					}
					require.Equal(t, isInTime, store.probeCount.Load() > 0)
					require.Equal(t, isInTime, store.probeCount.Load() == int64(count))
					time.Sleep(version8ReadTimeout)
					client.RequireReply("incr counter", int64(0))
				})
			}
		}
	}
}

func TestPipelineThatArrivesAtOnceIsNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectUnnamedInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout})
		measurePipeline := func(count int) time.Duration {
			startedAt := time.Now()
			client.SendRaw(encodeProbes(t, count, 32))
			client.ReceiveElements(int64(count))
			return time.Since(startedAt)
		}

		for _, count := range []int{1, 10, 100, 1000} {
			require.Zero(t, measurePipeline(count), count)
		}
		require.Equal(t, version8ReadTimeout/12, measurePipeline(minSplitBytes/32))
		require.Zero(t, measurePipeline(minSplitBytes/32))
	})
}

func TestPipelinePastItsLimitIsRefusedWhole(t *testing.T) {
	const maxCommandCount = 20_000
	server := startSingleNode(t, Config{})
	for name, test := range map[string]struct {
		readTimeout, command string
		count                int
	}{
		"commands": {"200ms", resptest.EncodeCommand("incr", "counter"), maxCommandCount + 1},
		"bytes":    {"1h", resptest.EncodeCommand("append", "counter", strings.Repeat("1", 1<<19)), 2*minBurstLimitBytes>>20 + 4},
	} {
		client := resptest.ConnectClient(t, server)
		client.RequireReply("CLIENT SETINFO LIB-NAME go-redis(read_timeout="+test.readTimeout+",go1.26)", resptest.OKReply)

		client.SendRaw(strings.Repeat(test.command, test.count))

		// On a slow machine, the time of 200 ms runs out first.
		for _, reply := range client.ReceiveElements(int64(test.count)) {
			require.Regexp(t, "^(ERR pipeline too large|TRYAGAIN)", reply, name)
		}
		resptest.ConnectClient(t, server).RequireReply("EXISTS counter", int64(0))
	}
}

func TestWaitEndsWithBudgetOnlyInPipelineWithWrite(t *testing.T) {
	const wait = "roam.events 10000"
	for pipeline, expectedTime := range map[string]time.Duration{
		"incr counter," + wait: 2160 * time.Millisecond, wait + ",incr counter": 2160 * time.Millisecond, "get counter," + wait: 10 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			client := connectUnnamedInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout})
			client.RequireReply("incr counter", int64(0))
			startedAt := time.Now()

			client.SendCommands(strings.Split(pipeline, ",")...)

			client.ReceiveElements(2)
			require.Equal(t, expectedTime, time.Since(startedAt), pipeline)
		})
	}
}
