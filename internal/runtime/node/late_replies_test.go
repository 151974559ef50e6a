package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// On a saturated machine, each reply arrives after the end of its round (N9).
func TestLateRepliesOfMostMembersEndIsolation(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 7})
	isCoordinator := map[string]bool{}
	waitUntil(t, func() bool {
		clear(isCoordinator)
		for _, entry := range c.Internal(0).Status().Coordinators {
			isCoordinator[entry.Name] = entry.IsRaftVoter
		}
		return len(isCoordinator) == 5
	})
	var running, stopped []int
	for index := range c.Len() {
		if isCoordinator[c.Internal(index).Name()] && len(stopped) < 3 {
			stopped = append(stopped, index)
		} else {
			running = append(running, index)
			c.Internal(index).DelayLivenessReplies(1300 * time.Millisecond)
		}
	}
	for _, index := range stopped {
		c.Isolate(index)
	}
	waitUntil(t, func() bool { return c.Internal(stopped[0]).CheckIsolation() != nil })
	time.Sleep(monitor.ContactTimeout)

	require.Eventually(t, func() bool { return c.Internal(running[0]).CheckIsolation() == nil }, testcluster.Timeout, testcluster.PollInterval)
}
