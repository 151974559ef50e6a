package faulttest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// Other scenarios would make the cluster count as overloaded, which suspends demotions (D4).
var unloadedMachine = clusterOptions{isSerial: true}

func (c *cluster) waitForMember(target *node, description string, matches func(admin.Member) bool) {
	c.waitUntil(target.name+" "+description, func() bool {
		return slices.ContainsFunc(c.pickNode(target).getStatus().Nodes, func(member admin.Member) bool { return member.Name == target.name && matches(member) })
	})
}

func isDemotedWithoutRoles(member admin.Member) bool {
	return member.Demotion != "" && member.Homes == 0 && !member.IsCoordinator
}

func (n *node) startThrottling() (stop func()) {
	return repeatUntilStopped(func() {
		n.pause()
		time.Sleep(190 * time.Millisecond)
		n.resume()
		time.Sleep(10 * time.Millisecond)
	})
}

// The sixth node is the successor, without which one of five coordinators stays (M17).
func TestThrottledNodeLosesRolesAndKeepsHandles(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 6, isSerial: true}, func(c *cluster) {
		slow := c.findLeader()
		kept := slow.openSession(newKey("kept"))
		stop := slow.startThrottling()
		c.waitForMember(slow, "is demoted", isDemotedWithoutRoles)
		require.Equal(c.t, call.Succeeded, kept.executeUntilAnswered(call.Increment).Outcome)
		stop()
		c.waitForMember(slow, "regains its roles", func(member admin.Member) bool { return member.Homes > 0 && member.Replicas > 0 })
	})
}

// R20. Until the last node starts, the slow one is alone in its zone, and keeps its coordinator role (D1).
func TestStopBesideSlowVoterIsRefusedUntilItIsReplaced(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 4, unstartedCount: 1, zoneCount: 3, isSerial: true}, func(c *cluster) {
		slow, stopped, successor := c.nodes[1], c.nodes[2], c.nodes[4]
		runCommand := func(name string) error { return runBinary(name, "--address", stopped.process.Load().httpAddress) }
		c.waitUntilBalanced()
		defer slow.startThrottling()()
		c.waitUntil(stopped.name+" knows that "+slow.name+" is slow", func() bool {
			status := stopped.getStatus()
			member := status.FindMember(slow.name)
			return member != nil && strings.Contains(member.Demotion, "slow") && member.Homes == 0 && member.IsCoordinator
		})
		for _, name := range []string{"safe-to-stop", "drain"} {
			require.ErrorContains(t, runCommand(name), `would wait for node "node-1"`)
		}

		successor.isRetired = false
		successor.start()
		c.waitForMember(slow, "has lost its roles", func(member admin.Member) bool { return member.Replicas == 0 && isDemotedWithoutRoles(member) })
		c.waitUntil("the stop is safe", func() bool { return runCommand("safe-to-stop") == nil })
		stopped.kill()
		c.waitForProgress()
	})
}

func TestFlappingNodeRejoinsWithoutRoles(t *testing.T) {
	runScenario(t, unloadedMachine, func(c *cluster) {
		c.waitUntilHealthy()
		flapping := c.pickNode()
		stop := repeatUntilStopped(func() {
			flapping.pause()
			time.Sleep(time.Second)
			flapping.resume()
			time.Sleep(2 * time.Second)
		})
		c.waitForMember(flapping, "is demoted", func(member admin.Member) bool {
			return strings.Contains(member.Demotion, "flapping") && member.Replicas == 0 && isDemotedWithoutRoles(member)
		})
		stop()
		c.waitForMember(flapping, "regains its homes", func(member admin.Member) bool { return member.Homes > 0 })
	})
}
