package goredis

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const defaultNodeTimeout = 5 * time.Second

// startPipeline returns a client that has sent commands, which commas separate, in size bytes.
func startPipeline(t *testing.T, commands string, size int) *Client {
	c := NewGuard().NewClient("", nil, defaultNodeTimeout)
	c.RecordInput(Input{Size: size, SentAfter: time.Now(), FollowsIdleTime: true})
	for line := range strings.SplitSeq(commands, ",") {
		if name, isName := strings.CutPrefix(line, "name="); isName {
			require.NoError(t, c.SetLibraryName(name))
			require.NoError(t, c.SetLibraryVersion("9.24.0"))
			c.RecordInput(Input{Size: size, SentAfter: time.Now(), FollowsIdleTime: true})
		} else {
			c.RecordCommand(strings.Fields(line))
		}
	}
	return c
}

func TestFirstCommandsSelectTimeoutOfCall(t *testing.T) {
	for commands, expected := range map[string]time.Duration{
		"hello 3,name=go-redis":                     3600 * time.Millisecond,
		"hello 3,name=go-redis(read_timeout=200ms)": 144 * time.Millisecond,
		"hello 3,ROAM.ACQUIRE key":                  2160 * time.Millisecond,
		"auth secret,ROAM.ACQUIRE key":              2160 * time.Millisecond,
		"ROAM.ACQUIRE key,incr key":                 2160 * time.Millisecond,
		"incr key,INFO":                             2160 * time.Millisecond,
		"ROAM.ACQUIRE key":                          2160 * time.Millisecond,
		"AUTH secret,incr key":                      0,
		"COMMAND DOCS,incr key":                     0,
		"info,incr key":                             2160 * time.Millisecond,
		"CLIENT LIST,incr key":                      2160 * time.Millisecond,
		"CLIENT SETNAME name,incr key":              0,
		"hello 3,name=ioredis,incr key":             0,
	} {
		synctest.Test(t, func(t *testing.T) {
			timeout, err := startPipeline(t, commands, 1).GetCallTimeout(0)
			require.NoError(t, err)
			require.Equal(t, expected, timeout, commands)
		})
	}
}

func TestBudgetCountsWholeDurationOfPipeline(t *testing.T) {
	for commands, readTimeout := range map[string]time.Duration{"name=go-redis": defaultReadTimeout, "incr key": earlyReadTimeout} {
		for duration := time.Duration(0); duration < 2*readTimeout; duration += MinStallTime {
			synctest.Test(t, func(t *testing.T) {
				c := startPipeline(t, commands, 1)
				time.Sleep(duration)
				if timeout, err := c.GetCallTimeout(0); err == nil {
					require.Less(t, duration+timeout, readTimeout)
				}
			})
		}
	}
}

func TestHealthyPipelineOfUnnamedClientEndsBeforeReadTimeout(t *testing.T) {
	for _, commands := range []string{"incr key", "INCR key", "hello 3,incr key"} {
		for _, nodeTimeout := range []time.Duration{defaultNodeTimeout, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				c, startedAt := startPipeline(t, commands, minSplitBytes), time.Now()
				c.nodeTimeout = nodeTimeout
				for timeout, err := c.GetCallTimeout(0); err == nil; timeout, err = c.GetCallTimeout(0) {
					require.Positive(t, timeout, commands)
					require.Less(t, time.Since(startedAt)+timeout, earlyReadTimeout, commands)
					time.Sleep(MinStallTime)
					c.RecordInput(Input{Size: minSplitBytes, SentAfter: startedAt, OverlapsCalls: true})
				}
			})
		}
	}
}

func TestOnlyConsecutiveSmallOverlappingReadsLiftBudget(t *testing.T) {
	small, large := Input{Size: maxSmallReadBytes - 1, OverlapsCalls: true}, Input{Size: maxSmallReadBytes, OverlapsCalls: true}
	for name, test := range map[string]struct {
		commands              string
		inputs                []Input
		hasBudget, isVersion9 bool
	}{
		"multiplexed":       {"INCR key", []Input{small, small, small}, false, false},
		"AutoPipeline":      {"hello 3", []Input{small, small, small}, false, true},
		"named":             {"name=go-redis", []Input{small, small, small}, true, true},
		"tails of pieces":   {"incr key", []Input{large, small, large, small, large, small, small}, true, false},
		"separate commands": {"incr key", []Input{{Size: 1}, {Size: 1}, {Size: 1}, {Size: 1}}, true, false},
	} {
		c := startPipeline(t, test.commands, 1)
		for _, input := range test.inputs {
			c.RecordInput(input)
		}
		require.Equal(t, test.hasBudget, c.hasBudget(), name)
		require.Equal(t, test.isVersion9, c.OmitsRetryReason(), name)
	}
}

func TestUnreadInputEndsNoPipelineAtItsStart(t *testing.T) {
	const unreadBytes = 12 << 20
	c := startPipeline(t, "name=go-redis", 1)
	require.Equal(t, time.Second, c.getRefusalTime(unreadBytes))
	c.RecordTimeout()
	require.Greater(t, c.getRefusalTime(unreadBytes), defaultReadTimeout)
}

func TestInvalidDeclaredReadTimeoutKeepsDefault(t *testing.T) {
	for _, value := range []string{"", "60", "-1s", "10ms", "25h", "long"} {
		c := startPipeline(t, "name=go-redis", 1)
		require.ErrorContains(t, c.SetLibraryName("go-redis(read_timeout="+value+",go1.26)"), "read_timeout '"+value+"'")
		require.Equal(t, defaultReadTimeout, c.readTimeout)
	}
}

func TestOnlyLargePipelineWithTimeoutContinuesAfterItsReplies(t *testing.T) {
	mayContinue := func(inputBytes int, hasTimedOut bool, duration time.Duration) bool {
		c := &Client{readTimeout: time.Hour, budget: budget{startedAt: time.Now().Add(-duration), inputBytes: inputBytes}}
		if hasTimedOut {
			c.RecordTimeout()
		}
		return c.mayContinuePipeline()
	}
	require.True(t, mayContinue(minSplitBytes, true, 0))
	require.False(t, mayContinue(minSplitBytes-1, true, 0))
	require.False(t, mayContinue(minSplitBytes, false, 0))
	require.False(t, mayContinue(minSplitBytes, true, time.Hour))
}

func TestRefusalTimeCoversEveryCommandOfBurst(t *testing.T) {
	const commandBytes = 30
	c := NewGuard().NewClient("", nil, time.Minute)
	count := c.GetMaxBurstCommands()

	c.RecordEndOfBurst(Burst{Size: count * commandBytes, CommandCount: count, IsBetweenCommands: true})

	require.Equal(t, earlyReadTimeout/2, c.getRefusalTime(count*commandBytes))
	require.Equal(t, earlyReadTimeout/4, c.getRefusalTime(count*commandBytes/2))
}
