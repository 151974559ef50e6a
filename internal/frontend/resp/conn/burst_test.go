package conn

import (
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/testing/knownissue"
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
	})
}

// K1181: the first piece has the size of an earlier pipeline of the connection.
func TestSlowPipelineIsHeldAfterWholeOneOfItsPieceSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceCommandCount, pieceCount = minSplitBytes / 32, 35
		store := &virtualStore{timeout: defaultNodeTimeout}
		client := connectInVirtualTime(t, store, "go-redis(,go1.26)")
		client.SendRaw(encodeProbes(t, pieceCommandCount, 32))
		client.ReceiveElements(pieceCommandCount)
		replies := make(chan []any, 1)
		go func() { replies <- client.ReceiveElements(pieceCount * pieceCommandCount) }() // Virtual time stops while the socket is full.

		sendInPieces(client, encodeProbes(t, pieceCount*pieceCommandCount, 32), minSplitBytes, 100*time.Millisecond)

		<-replies
		require.EqualValues(t, pieceCommandCount, store.probeCount.Load())
	})
}

// discardingConn keeps only its first output, because virtual time stops while a socket is full.
type discardingConn struct {
	net.Conn
	firstOutput *atomic.Pointer[string]
}

func (c discardingConn) Write(data []byte) (int, error) {
	c.firstOutput.CompareAndSwap(nil, new(string(data)))
	return len(data), nil
}

func discardOutput(c *Conn) (firstOutput *atomic.Pointer[string]) {
	firstOutput = new(atomic.Pointer[string])
	c.stream = discardingConn{c.stream, firstOutput}
	return firstOutput
}

func TestPipelinePastItsLimitIsRefusedWhole(t *testing.T) {
	const maxCommandCount, largeCommandBytes = 20_000, 1 << 20
	for name, test := range map[string]struct {
		readTimeout, input string
		expectedCount      int64
	}{
		"at the limit":      {"200ms", encodeProbes(t, maxCommandCount, 32), maxCommandCount},
		"too many commands": {"200ms", encodeProbes(t, maxCommandCount+1, 32), 0},
		"too many bytes":    {"1h", strings.Repeat(resptest.EncodeCommand("set", probeKey, strings.Repeat("x", largeCommandBytes)), minBurstLimitBytes/largeCommandBytes+3), 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &virtualStore{timeout: defaultNodeTimeout}
			client := connectInVirtualTime(t, store, "go-redis(read_timeout="+test.readTimeout+",go1.26)")
			synctest.Wait()
			firstOutput := discardOutput(store.connection)

			sendInPieces(client, test.input, pieceBytes, 0)
			time.Sleep(time.Second)

			require.Equal(t, test.expectedCount, store.probeCount.Load(), name)
			require.Equal(t, test.expectedCount == 0, strings.HasPrefix(*firstOutput.Load(), "-ERR pipeline too large: "), name)
		})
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

func TestWholePipelineOfPieceSizeIsNotDelayed(t *testing.T) {
	delays := map[int]time.Duration{}
	const pieceCommandCount = minSplitBytes / 32
	for _, commandCount := range []int{pieceCommandCount - 1, pieceCommandCount} {
		synctest.Test(t, func(t *testing.T) {
			client, startedAt := connectInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout}, "go-redis(,go1.26)"), time.Now()
			client.SendRaw(encodeProbes(t, commandCount, 32))
			client.ReceiveElements(int64(commandCount))
			delays[commandCount] = time.Since(startedAt)
		})
	}
	knownissue.ExpectFailure(t, "K1597", func(t knownissue.T) {
		require.LessOrEqual(t, delays[pieceCommandCount], 2*delays[pieceCommandCount-1])
	})
}
