package faulttest

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// shortGracePeriod leaves a loaded machine time to continue the sessions after an outage.
const shortGracePeriod = 8 * time.Second

// will is the event of a lost holder: its key, token, kind and data.
type will = [4]any

// willLedger has the last token that a client received for each key. Once all handles
// have ended without a release, exactly the wills of those tokens must arrive.
type willLedger map[string]will

// checkWills returns an error for the first will that is false or missing.
func (w willLedger) checkWills(received []will) error {
	for _, event := range received {
		if expected := w[event[0].(string)]; event != expected {
			return fmt.Errorf("the will %v is false, expected only %v", event, expected)
		}
	}
	for _, expected := range w {
		if !slices.Contains(received, expected) {
			return fmt.Errorf("the will %v is missing", expected)
		}
	}
	return nil
}

func TestCheckerRejectsFalseAndMissingWills(t *testing.T) {
	last, unreturned := will{"key", "1", "lost", "first"}, will{"key", "2", "lost", "second"}
	w := willLedger{"key": last}

	require.NoError(t, w.checkWills([]will{last}))
	require.ErrorContains(t, w.checkWills([]will{last, unreturned}), "false")
	require.ErrorContains(t, w.checkWills(nil), "missing")
}

// buildAcquire returns a command with a unique will.
func buildAcquire(key string, options ...any) []any {
	return append([]any{"ROAM.ACQUIRE", key, "ONLOSS", fmt.Sprint(newID()), "GRACE", shortGracePeriod.Milliseconds()}, options...)
}

func (w willLedger) runAcquires(n *node, commands [][]any) {
	for index, token := range n.runCommands(commands...) {
		w[commands[index][1].(string)] = will{commands[index][1], token, "lost", commands[index][3]}
	}
}

func (w willLedger) openSessions(n *node, name string, options ...any) (keys []string) {
	const sessionCount = 60
	var commands [][]any
	for index := range sessionCount {
		keys = append(keys, newKey(name))
		commands = append(commands, buildAcquire(keys[index], options...))
	}
	w.runAcquires(n, commands)
	return keys
}

// continueSessions fails the test if a token is refused.
func (w willLedger) continueSessions(n *node, keys []string) {
	var commands [][]any
	for _, key := range keys {
		commands = append(commands, buildAcquire(key, "IFTOKEN", w[key][1], "ATTEMPT", newID(), new(attemptNumber(1))))
	}
	w.runAcquires(n, commands)
}

// runForEach runs the command that build returns for each key and its token.
func (w willLedger) runForEach(n *node, keys []string, build func(key string, token any) []any) {
	var commands [][]any
	for _, key := range keys {
		commands = append(commands, build(key, w[key][1]))
	}
	n.runCommands(commands...)
}

func buildDetach(key string, token any) []any { return []any{"ROAM.RELEASE", key, token, "DETACH"} }

// requireWills subscribes only now, but events are stored until then. So it also gets those that came early.
func (w willLedger) requireWills(subscriber *node, periodStart time.Time) {
	w.requireWillsAfter(subscriber, func(string) time.Time { return periodStart })
}

// requireWillsAfter is requireWills for grace periods that start at different times.
func (w willLedger) requireWillsAfter(subscriber *node, getPeriodStart func(key string) time.Time) {
	c, received := subscriber.cluster, new(eventLog)
	stop := sync.OnceFunc(received.startSubscriber(subscriber, true))
	defer stop()
	for deadline := time.Now().Add(waitTimeout); received.countEvents() < len(w) && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	time.Sleep(faultDuration)
	stop()
	require.NoError(c.t, w.checkWills(slices.Collect(maps.Keys(received.arrivedAt))))
	for event, arrivedAt := range received.arrivedAt {
		require.Greater(c.t, arrivedAt.Sub(getPeriodStart(event[0].(string))), shortGracePeriod*19/20, "%v is early, although cluster time is at most 5%% fast", event)
	}
}

// attemptTakeovers sends one acquire for each key, every second one without a will. It
// releases the handles that it gets, and returns the keys of the acquires that failed.
func (w willLedger) attemptTakeovers(n *node, keys []string, repair func()) (failedKeys []string) {
	ctx, pipeline := n.cluster.t.Context(), n.getRedisClient().Pipeline()
	for index, key := range keys {
		command := buildAcquire(key)
		if index%2 == 0 {
			command = command[:2]
		}
		pipeline.Do(ctx, command...)
	}
	commands, _ := pipeline.Exec(ctx) // each command has its own error
	repair()
	for index, command := range commands {
		if token, err := command.(*redis.Cmd).Result(); err == nil {
			n.runCommand("ROAM.RELEASE", keys[index], token)
			delete(w, keys[index])
		} else {
			require.True(n.cluster.t, call.Reply{Outcome: classifyRedisError(err)}.IsRetryable(), command)
			failedKeys = append(failedKeys, keys[index])
		}
	}
	return failedKeys
}

// listUnfenced returns the keys whose tokens still work on n.
func (w willLedger) listUnfenced(n *node, keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) (isFenced bool) {
		n.cluster.waitUntil("a handle answers", func() bool {
			err := n.getRedisClient().Do(n.cluster.t.Context(), "ROAM.FENCED", w[key][1], "SET", key, "value").Err()
			isFenced = err != nil && classifyRedisError(err) == call.Fenced
			return isFenced || err == nil
		})
		return isFenced
	})
}

// A failed acquire either leaves the session, or ends it and causes its will.
func TestFailedAcquiresLeaveSessionsOrCauseTheirWills(t *testing.T) {
	runScenario(t, clusterOptions{pinsLayout: true}, func(c *cluster) {
		w, nodes := willLedger{}, c.listRedisNodes()
		holder, rival := nodes[0], nodes[1]
		keys := w.openSessions(holder, "contested")
		// With these paused, a record whose home is the holder or the rival moves, but cannot commit.
		for _, n := range excludeNodes(c.nodes, holder, rival) {
			n.pause()
		}
		c.unpinLayout()
		attemptedAt := time.Now()
		keys = w.attemptTakeovers(rival, keys, c.repairAll)
		require.GreaterOrEqual(t, len(keys), 3)
		kept := w.listUnfenced(holder, keys)
		require.Less(t, len(kept), len(keys), "no failed acquire has committed")
		require.GreaterOrEqual(t, len(kept), 2, "too few sessions remain to be continued and lost")
		continued, lost := kept[:len(kept)/2], kept[len(kept)/2:]

		w.continueSessions(rival, continued)

		c.logEvent("%d of %d failed acquires have left their sessions", len(kept), len(keys))
		detachedAt := time.Now()
		w.runForEach(holder, lost, buildDetach)
		w.runForEach(rival, continued, buildDetach)
		w.requireWillsAfter(holder, func(key string) time.Time {
			if slices.Contains(kept, key) {
				return detachedAt
			}
			return attemptedAt
		})
	})
}

// While the others are paused, a record whose home is the holder or the successor moves, but
// commits only after its acquire has timed out. The retry then meets the token of that attempt.
func TestSessionsContinueAfterUnknownOutcomes(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		w, nodes := willLedger{}, c.listRedisNodes()
		holder, successor := nodes[0], nodes[1]
		keys := w.openSessions(holder, "continued")
		for _, n := range excludeNodes(c.nodes, holder, successor) {
			n.pause()
			defer time.AfterFunc(2*faultDuration, n.resume).Stop()
		}

		w.continueSessions(successor, keys)

		c.repairAll()
		detachedAt := time.Now()
		w.runForEach(successor, keys, buildDetach)
		w.requireWills(holder, detachedAt)
	})
}

// The paused node reads the pipeline only after its client has retried elsewhere. The acquires
// are more than a connection runs at once, so they hide the end of the input.
func TestAcquiresThatWaitedInPausedNodeFenceNoRetry(t *testing.T) {
	const acquireCount = 1200
	runScenario(t, clusterOptions{}, func(c *cluster) {
		w, nodes := willLedger{}, c.listRedisNodes()
		paused, successor := nodes[0], nodes[1]
		abandoned := redis.NewClient(&redis.Options{Addr: paused.getRedisClient().Options().Addr, MaxRetries: -1, ReadTimeout: faultDuration})
		defer abandoned.Close()
		require.NoError(t, abandoned.Ping(t.Context()).Err())
		pipeline, prefix := abandoned.Pipeline(), newKey("late")
		var keys []string
		var commands [][]any
		for index := range acquireCount {
			keys = append(keys, fmt.Sprint(prefix, ":", index))
			commands = append(commands, buildAcquire(keys[index]))
			pipeline.Do(t.Context(), "ROAM.ACQUIRE", keys[index])
		}
		paused.pause()
		_, err := pipeline.Exec(t.Context())
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		w.runAcquires(successor, commands)

		c.repairAll()
		time.Sleep(faultDuration)

		w.runForEach(successor, keys, func(key string, token any) []any { return []any{"ROAM.FENCED", token, "SET", key, "value"} })
	})
}

func TestGracePeriodsOutlastOutageOfAllNodes(t *testing.T) {
	t.Parallel()
	for _, outage := range []fault{{"drain", (*node).beginDrain}, {"kill", (*node).kill}, {"pause", (*node).pause}} {
		t.Run(outage.name, func(t *testing.T) {
			runScenario(t, clusterOptions{}, func(c *cluster) {
				w, nodes := willLedger{}, c.listRedisNodes()
				groups := w.startGracePeriods(nodes[0], nodes[1])
				for _, n := range c.listRunning() {
					outage.inject(n)
				}
				time.Sleep(shortGracePeriod + faultDuration)
				outageEnd := time.Now()
				c.endFaults()

				var continued []string
				for _, keys := range groups {
					continued = append(continued, keys[:len(keys)/2]...)
				}
				successor := c.listRedisNodes()[1]
				w.continueSessions(successor, continued)
				c.waitUntilHealthy()
				c.killTogether(nodes[0])
				w.runForEach(successor, continued, buildDetach)
				w.requireWills(successor, outageEnd)
			})
		})
	}
}

// startGracePeriods returns groups of sessions that have lost their handles in different ways,
// and one that holder still has.
func (w willLedger) startGracePeriods(holder, crashed *node) [][]string {
	held, orphaned := w.openSessions(holder, "held"), w.openSessions(crashed, "crashed")
	detached, idle := w.openSessions(holder, "detached"), w.openSessions(holder, "idle")
	w.runForEach(holder, idle, func(key string, _ any) []any { return []any{"ROAM.SETIDLE", key, shortGracePeriod.Milliseconds()} })
	leased := w.openSessions(holder, "leased", "LEASE", holder.runCommand("ROAM.LEASE", faultDuration.Milliseconds()))
	crashed.kill()
	time.Sleep(faultDuration)
	w.runForEach(holder, slices.Concat(detached, idle), buildDetach)
	return [][]string{held, orphaned, detached, idle, leased}
}
