package conn

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/resp/codec"
	"github.com/roamkv/roamkv/internal/testing/resptest"
)

// version8ReadTimeout is the default ReadTimeout of go-redis 8.
const version8ReadTimeout = 3 * time.Second

// encodeSlowPipeline returns commands that take 9 s in all without a stall, because each WATCH holds up the commands behind it.
func encodeSlowPipeline(spell func(string) string) (input string, commandCount int64) {
	const roundCount = 100
	round := resptest.EncodeCommand(spell("watch"), slowKey) + resptest.EncodeCommand(spell("unwatch")) +
		resptest.EncodeCommand(spell("incr"), strings.Repeat("x", 500))
	return strings.Repeat(round, roundCount), 3 * roundCount
}

func TestHealthyPipelineWithoutHandshakeIsAnsweredBeforeResend(t *testing.T) {
	for _, spell := range []func(string) string{strings.ToLower, strings.ToUpper} {
		synctest.Test(t, func(t *testing.T) {
			client := connectUnnamedInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout})
			input, commandCount := encodeSlowPipeline(spell)
			startedAt := time.Now()

			client.SendRaw(input)

			replies := client.ReceiveElements(commandCount)
			require.Less(t, time.Since(startedAt), version8ReadTimeout)
			require.Equal(t, int64(0), replies[2])
			require.Regexp(t, "^TRYAGAIN .*CLIENT SETINFO LIB-NAME", replies[commandCount-1])
		})
	}
}

func TestBulkLoadThatIsNotGoRedisHasNoBudget(t *testing.T) {
	for name, test := range map[string]struct{ prefix, suffix string }{
		"redis-cli --pipe": {suffix: "\r\n" + resptest.EncodeCommand("ECHO", strings.Repeat("x", 20))},
		"empty line":       {prefix: "\n"},
		"name":             {prefix: resptest.EncodeCommand("client", "setinfo", "lib-name", "loader")},
	} {
		for _, spell := range []func(string) string{strings.ToLower, strings.ToUpper} {
			synctest.Test(t, func(t *testing.T) {
				client := connectUnnamedInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout})
				input, commandCount := encodeSlowPipeline(spell)
				startedAt := time.Now()

				client.SendRaw(test.prefix + input + test.suffix)

				for _, reply := range client.ReceiveElements(commandCount) {
					require.Contains(t, []any{resptest.OKReply, int64(0)}, reply, name)
				}
				require.Greater(t, time.Since(startedAt), 2*version8ReadTimeout)
			})
		}
	}
}

func TestMultiplexedClientWithoutHandshakeHasNoBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectUnnamedInVirtualTime(t, &virtualStore{timeout: defaultNodeTimeout})
		client.SendCommands("INCR " + slowKey)
		for startedAt := time.Now(); time.Since(startedAt) < 2*version8ReadTimeout; {
			time.Sleep(virtualLatency / 2)
			client.SendCommands("INCR " + slowKey)
			require.Equal(t, int64(0), client.ReceiveReply())
		}
	})
}

// A Unix socket does not report the age of its input.
func TestBudgetOnUnixSocketIncludesDelayBeforeRead(t *testing.T) {
	for _, command := range []string{"incr", "INCR"} {
		for delay, expectedTimeout := range map[time.Duration]time.Duration{
			0: 2160 * time.Millisecond, 2 * time.Second: 560 * time.Millisecond, time.Minute: 0,
		} {
			synctest.Test(t, func(t *testing.T) {
				store := &virtualStore{timeout: defaultNodeTimeout}
				client := connectUnnamedInVirtualTime(t, store)
				require.Equal(t, "unix", store.connection.socket.LocalAddr().Network())
				time.Sleep(time.Minute)

				sendAndDelayRead(client, delay, command+" "+blockedKey)

				readAt := time.Now()
				resptest.RequireErrorReply(t, client.ReceiveReply(), codec.RetryPrefix)
				require.InDelta(t, expectedTimeout, time.Since(readAt), float64(2*pollInterval))
				client.RequireReply(command+" counter", int64(0))
			})
		}
	}
}
