package knownissues

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// idleHandleCount handles take the sweep about two minutes after a rejoin (H14).
const idleHandleCount = 12_000

// acquireIdleHandles returns the client lease, the keys and their tokens.
func (c client) acquireIdleHandles(options ...any) (lease any, keys []string, tokens []any) {
	lease, keys = c.runCommand("ROAM.LEASE", 600_000), listKeys("device", idleHandleCount)
	return lease, keys, c.runForEach("ROAM.ACQUIRE", keys, append(options, "LEASE", lease)...)
}

func TestSlowReadsLeaveGracePeriod(t *testing.T) {
	const key, gracePeriod = "device", 12 * time.Second
	c := startCluster(t, clusterOptions{nodeCount: 6, serveFlags: []string{"--grace-period", gracePeriod.String(), "--timeout", "1s"}})
	_, voters := c.nodes[0].locateKey(key)
	others := c.listRunning(voters...)
	holder, successor := others[len(others)-1], others[0].connect()
	session := holder.connect()
	token := session.runCommand("ROAM.ACQUIRE", key, "ONLOSS", "will")
	session.runCommand("ROAM.FENCED", token, "HSET", key, "session", strings.Repeat("x", 16_000))
	for range 60 {
		session.runCommand("ROAM.FENCED", token, "HINCRBY", key, "messages", 1)
	}
	var repairs []func()
	for _, n := range voters {
		repairs = append(repairs, n.delayReads(time.Second))
	}
	holder.kill()

	var reply any
	attemptNumber, repairAt := 0, time.Now().Add(gracePeriod+4*time.Second)
	c.waitUntil("the continuation is answered", func() bool {
		for ; len(repairs) > 0 && time.Now().After(repairAt); repairs = repairs[1:] {
			repairs[0]()
		}
		attemptNumber++
		reply = successor.attemptCommand("ROAM.ACQUIRE", key, "IFTOKEN", token, "ATTEMPT", "front-end", attemptNumber, "ONLOSS", "will")
		return !isRetryable(reply)
	})
	require.NotContains(t, fmt.Sprint(reply), "expiry")
	require.False(t, isError(reply), reply)
}

func TestReleaseFindsIdleHandleAfterPause(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 4})
	holder := c.nodes[3].connect()
	_, keys, tokens := holder.acquireIdleHandles()
	c.pauseUntilExpelled(c.nodes[3])

	var deniedKeys []string
	for index := 0; index < len(keys); index += len(keys) / 10 {
		exitCode, _ := c.nodes[0].runProgram("release", keys[index])
		if exitCode == exitRefused && !isError(holder.runUntilAnswered(command{"ROAM.FENCED", tokens[index], "INCR", keys[index]})[0]) {
			deniedKeys = append(deniedKeys, keys[index])
		}
	}
	require.Empty(t, deniedKeys, "working handles that 'roamkv release' denied")
}

func TestDrainAfterPauseSpreadsHandles(t *testing.T) {
	const drainPeriod = 2 * time.Minute
	c := startCluster(t, clusterOptions{nodeCount: 4, serveFlags: []string{"--drain-period", drainPeriod.String()}})
	drained, holder := c.nodes[3], c.nodes[3].connect()
	lease, _, _ := holder.acquireIdleHandles()
	c.pauseUntilExpelled(drained)

	drained.sendSignal(syscall.SIGTERM)
	var cursor any = 0
	endedCount := 0
	pollUntil(drainPeriod/20, func() bool {
		var notices []command
		cursor, notices = holder.readPage("ROAM.NOTICES", lease, cursor, 200)
		endedCount += len(notices)
		return endedCount >= idleHandleCount/3
	})
	require.Less(t, endedCount, idleHandleCount/3, "handles that ended in a twentieth of the drain period")
}

func TestNoticesOutlastPauseOfTheirSource(t *testing.T) {
	c := startCluster(t, clusterOptions{nodeCount: 7})
	holder, writer := c.nodes[5], c.nodes[6]
	reader := holder.connect()
	lease, keys, _ := reader.acquireIdleHandles("CHANGES")
	holder.sendSignal(syscall.SIGSTOP)
	c.waitUntilExpelled(holder, c.nodes[0])
	missingKeys := map[any]bool{}
	for index := 0; index < len(keys); index += len(keys) / 20 {
		missingKeys[keys[index]] = true
		writer.connect().runCommand("ROAM.ENQUEUE", keys[index], "message")
	}
	c.pauseUntilExpelled(writer)
	holder.sendSignal(syscall.SIGCONT)
	c.waitUntilHealthy()

	var cursor any = 0
	pollUntil(15*time.Second, func() bool {
		var notices []command
		cursor, notices = reader.readPage("ROAM.NOTICES", lease, cursor, 200)
		for _, notice := range notices {
			delete(missingKeys, notice[0])
		}
		return len(missingKeys) == 0
	})
	require.Empty(t, missingKeys, "changed keys without a notice")
}
