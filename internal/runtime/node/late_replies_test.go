package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/internal/runtime/node"
	"github.com/roamkv/roamkv/internal/testing/testcluster"
)

// On a saturated machine, each reply arrives after the end of its round (N9).
func TestLateRepliesOfMostMembersEndIsolation(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 7})
	running, stopped := separateMostCoordinators(t, c)
	for _, index := range running {
		c.Internal(index).DelayLivenessReplies(1300 * time.Millisecond)
	}
	for _, index := range stopped {
		c.Isolate(index)
	}
	waitUntil(t, func() bool { return node.LacksMembers(c.Internal(stopped[0])) })
	time.Sleep(monitor.ContactTimeout)

	require.Eventually(t, func() bool { return !node.LacksMembers(c.Internal(running[0])) }, testcluster.Timeout, testcluster.PollInterval)
}

// The coordinators on the other side could expel those members, and end their sessions (N9).
func TestMostMembersWithoutMostCoordinatorsAreIsolated(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 7})
	running, cutOff := separateMostCoordinators(t, c)
	for _, index := range cutOff {
		c.Isolate(index)
	}

	for _, index := range running {
		require.Eventually(t, func() bool { return c.Internal(index).CheckIsolation() != nil }, testcluster.Timeout, testcluster.PollInterval)
		require.ErrorIs(t, c.Internal(index).WaitForContact(t.Context()), node.ErrIsolated)
		waitUntil(t, func() bool { return errors.Is(c.Internal(index).CheckIsolation(), node.ErrLacksCoordinators) })
	}
	c.Heal(cutOff[0])
	require.Eventually(t, func() bool { return c.Internal(running[0]).CheckIsolation() == nil }, testcluster.Timeout, testcluster.PollInterval)
}

// separateMostCoordinators returns the indexes of four nodes, and those of three of the five coordinators.
func separateMostCoordinators(t *testing.T, c *testcluster.Cluster) (others, coordinators []int) {
	isCoordinator := map[string]bool{}
	waitUntil(t, func() bool {
		clear(isCoordinator)
		for _, entry := range c.Internal(0).Status().Coordinators {
			if entry.IsRaftVoter {
				isCoordinator[entry.Name] = true
			}
		}
		return len(isCoordinator) == 5
	})
	for index := range c.Len() {
		if isCoordinator[c.Internal(index).Name()] && len(coordinators) < 3 {
			coordinators = append(coordinators, index)
		} else {
			others = append(others, index)
		}
	}
	return others, coordinators
}
