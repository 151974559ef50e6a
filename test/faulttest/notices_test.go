package faulttest

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// listRedisNodes returns the running nodes that serve the Redis protocol.
func (c *cluster) listRedisNodes() []*node {
	nodes := slices.DeleteFunc(c.listRunning(), func(n *node) bool { return n.isEmbedded })
	c.waitUntil("the Redis clients are connected", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return n.getRedisClient() == nil })
	})
	return nodes
}

// attemptNumber is the argument n of ATTEMPT. runCommands raises it only after an unknown outcome,
// so the node reports it as repeated if a refused attempt has committed.
type attemptNumber int64

func (a *attemptNumber) MarshalBinary() ([]byte, error) { return fmt.Append(nil, *a), nil }

// prepareRetry requires that the failure of command is retryable.
func prepareRetry(t *testing.T, command *redis.Cmd) {
	outcome := classifyRedisError(command.Err())
	require.True(t, call.Reply{Outcome: outcome}.IsRetryable(), command)
	require.NotContains(t, command.Err().Error(), "has run already", "a refused attempt has committed: %v", command)
	for _, argument := range command.Args() {
		if number, isAttempt := argument.(*attemptNumber); isAttempt && outcome == call.Unknown {
			*number++
		}
	}
}

// runCommands pipelines commands, repeats those that fail retryably, and returns their replies.
func (n *node) runCommands(commands ...[]any) []any {
	t, replies := n.cluster.t, make([]any, len(commands))
	n.cluster.waitUntil("the commands succeed", func() bool {
		pipeline, sent := n.getRedisClient().Pipeline(), map[int]*redis.Cmd{}
		for index, command := range commands {
			if replies[index] == nil {
				sent[index] = pipeline.Do(t.Context(), command...)
			}
		}
		_, err := pipeline.Exec(t.Context())
		for index, command := range sent {
			if replies[index] = command.Val(); command.Err() != nil {
				prepareRetry(t, command)
			}
		}
		return err == nil
	})
	return replies
}

func (n *node) runCommand(arguments ...any) any { return n.runCommands(arguments)[0] }

// noticeReader is a holder that reads its counter only after a notice.
type noticeReader struct {
	node         *node
	key          string
	lease, token any
	cursor       int64
	isNotified   bool
	lastRead     atomic.Int64
}

func (r *noticeReader) readAfterNotice() {
	client, ctx := r.node.getRedisClient(), context.Background()
	if r.isNotified {
		if count, err := client.Do(ctx, "ROAM.FENCED", r.token, "GET", r.key).Int64(); err == nil {
			r.isNotified = false
			r.lastRead.Store(count)
		}
	} else if reply, err := client.Do(ctx, "ROAM.NOTICES", r.lease, r.cursor, 100).Slice(); err == nil {
		r.cursor, r.isNotified = reply[0].(int64), len(reply[1].([]any)) > 0
	}
}

func TestHolderLearnsOfLastWrite(t *testing.T) {
	const leaseDuration = 5 * time.Second
	runScenario(t, clusterOptions{}, func(c *cluster) {
		nodes := c.listRedisNodes()
		holder, writer := nodes[0], nodes[1]
		r := &noticeReader{node: holder, key: newKey("notified"), lease: holder.runCommand("ROAM.LEASE", leaseDuration.Milliseconds())}
		r.token = holder.runCommand("ROAM.ACQUIRE", r.key, "LEASE", r.lease, "CHANGES")
		defer repeatUntilStopped(r.readAfterNotice)()

		for _, inject := range []func(){
			c.pickNode(holder, writer).kill,
			func() { c.network.isolateNodes(linkDropping, holder) },
			func() { holder.pause(); time.Sleep(leaseDuration + time.Second) },
		} {
			inject()
			var count int64
			for range 20 {
				count = writer.runCommand("INCR", r.key).(int64)
			}
			c.repairAll()
			c.waitUntil("the holder has read the last write", func() bool { return r.lastRead.Load() >= count })
		}
	})
}

// eventLog records the first arrival of each event.
type eventLog struct {
	mutex     sync.Mutex
	arrivedAt map[[4]any]time.Time
}

func (l *eventLog) countEvents() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.arrivedAt)
}

// startSubscriber acknowledges events while it receives the next ones.
func (l *eventLog) startSubscriber(n *node, acknowledges bool) (stop func()) {
	client, ctx := n.getRedisClient(), context.Background()
	l.arrivedAt = map[[4]any]time.Time{}
	return repeatUntilStopped(func() {
		events, _ := client.Do(ctx, "ROAM.EVENTS", 100).Slice() // the events of a lost reply are repeated
		pipeline := client.Pipeline()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, fields := range events {
			event := [4]any(fields.([]any))
			if l.arrivedAt[event].IsZero() {
				l.arrivedAt[event] = time.Now()
			}
			pipeline.Do(ctx, "ROAM.ACK", event[0], event[1], event[2])
		}
		if acknowledges {
			n.cluster.goroutines.Go(func() { _, _ = pipeline.Exec(ctx) })
		}
	})
}

// acquireWithEvents returns the events that the loss of n must cause.
func (n *node) acquireWithEvents(count int, period time.Duration) (events [][4]any) {
	const batchSize = 500
	for prefix := newKey("will"); len(events) < count; {
		var commands [][]any
		for index := len(events); index < min(count, len(events)+batchSize); index++ {
			commands = append(commands, []any{"ROAM.ACQUIRE", fmt.Sprint(prefix, ":", index), "ONLOSS", fmt.Sprint(index), "GRACE", period.Milliseconds()})
		}
		for index, token := range n.runCommands(commands...) {
			events = append(events, [4]any{commands[index][1], token, "lost", commands[index][3]})
		}
	}
	return events
}

// TestCrashCausesEveryDueEvent also logs how late the events are.
func TestCrashCausesEveryDueEvent(t *testing.T) {
	const eventCount, period = 25_000, 5 * time.Second
	runScenario(t, clusterOptions{isSerial: true, bypassesProxies: true}, func(c *cluster) {
		nodes, received := c.listRedisNodes(), new(eventLog)
		subscriber, crashed := nodes[0], nodes[1]
		expected := crashed.acquireWithEvents(eventCount+2, period)
		crashed.runCommand("ROAM.RELEASE", expected[eventCount][0], expected[eventCount][1])
		subscriber.runCommand("ROAM.ACQUIRE", expected[eventCount+1][0])
		stop := sync.OnceFunc(received.startSubscriber(subscriber, true))
		defer stop()

		dueAt := time.Now().Add(period)
		crashed.kill()
		c.waitUntil("every event has arrived", func() bool { return received.countEvents() >= eventCount })
		stop()

		var delays []time.Duration
		for _, event := range expected[:eventCount] {
			require.False(t, received.arrivedAt[event].IsZero(), "no event is %v", event)
			delays = append(delays, received.arrivedAt[event].Sub(dueAt))
		}
		require.Equal(t, eventCount, received.countEvents())
		require.Greater(t, slices.Min(delays), -period/20, "cluster time is at most 5% fast")
		c.logEvent("the events arrived from %v to %v after the kill plus the grace period", slices.Min(delays), slices.Max(delays))
	})
}

func TestEventsOutlastCrashOfTheirSubscriber(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		nodes := c.listRedisNodes()
		expected := nodes[0].acquireWithEvents(100, faultDuration)
		for index, subscriber := range nodes[1:] {
			received := new(eventLog)
			stop := sync.OnceFunc(received.startSubscriber(subscriber, false))
			t.Cleanup(stop)
			nodes[index].kill()
			c.repairAll()
			c.waitUntil("every event has arrived", func() bool { return received.countEvents() >= len(expected) })
			stop()
			for _, event := range expected {
				require.Contains(t, received.arrivedAt, event)
			}
		}
	})
}

func findPythonWithRedis(t *testing.T) string {
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(python, "-c", "import redis").Run() == nil {
			return python
		}
	}
	require.NotEqual(t, "true", os.Getenv("CI"), "CI must install redis-py")
	t.Skip("redis-py is not installed")
	return ""
}

func TestPythonFrontEndFailsOver(t *testing.T) { runFailoverScript(t, 20, (*node).kill) }

func TestPythonFrontEndLeavesDrainingNode(t *testing.T) { runFailoverScript(t, 20, (*node).beginDrain) }

func TestPythonFrontEndFailsOverWithFullLoad(t *testing.T) {
	runFailoverScript(t, 25_000, (*node).kill)
}

// The node stays isolated, and its Redis port keeps answering.
func TestPythonFrontEndLeavesIsolatedNode(t *testing.T) {
	runFailoverScript(t, 20, func(n *node) { n.cluster.network.isolateNodes(linkDropping, n) })
}

func TestPauseCausesNoFailover(t *testing.T) {
	const pauseDuration = 6 * time.Second
	runScenario(t, clusterOptions{timeout: 2 * pauseDuration}, func(c *cluster) {
		paused := c.listRedisNodes()[0]
		lease, client := paused.runCommand("ROAM.LEASE", pauseDuration.Milliseconds()), paused.getRedisClient()
		paused.pause()
		time.Sleep(pauseDuration)
		c.repairAll()
		for end := time.Now().Add(faultDuration); time.Now().Before(end); {
			require.NoError(t, client.Do(t.Context(), "ROAM.NOTICES", lease, 0, 1).Err())
		}
	})
}

func runFailoverScript(t *testing.T, deviceCount int, injectFault func(*node)) {
	python := findPythonWithRedis(t)
	const maxSharedDeviceCount = 1000
	isLarge := deviceCount > maxSharedDeviceCount
	runScenario(t, clusterOptions{timeout: 9 * time.Second, isSerial: isLarge, bypassesProxies: isLarge}, func(c *cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		nodes := c.listRedisNodes()
		script := exec.CommandContext(ctx, python, "../../internal/frontend/resp/testdata/clients/failover.py",
			nodes[0].getRedisClient().Options().Addr, nodes[1].getRedisClient().Options().Addr, fmt.Sprint(deviceCount))
		script.Stderr = t.Output()
		input, err := script.StdinPipe()
		require.NoError(t, err)
		output, err := script.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, script.Start())

		var lines []string
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			if lines = append(lines, scanner.Text()); scanner.Text() == "kill" {
				injectFault(nodes[0])
				require.NoError(t, input.Close())
			}
		}
		require.NoError(t, script.Wait())
		require.Equal(t, []string{"kill", "passed"}, lines)
	})
}
