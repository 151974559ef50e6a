package faulttest

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv"
	"github.com/roamkv/roamkv/internal/frontend/admin"
	"github.com/roamkv/roamkv/internal/runtime/monitor"
	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// requireNoExpulsion requires every node but faulty to have the incarnation that it had in before.
func (c *cluster) requireNoExpulsion(before admin.Status, faulty ...*node) {
	after := c.waitUntilHealthy()
	for _, n := range excludeNodes(c.listRunning(), faulty...) {
		c.requireUnlessStalled(getIncarnation(after, n) == getIncarnation(before, n), getDepartureInterval(after.Departures, n),
			fmt.Sprintf("%s is not expelled, but the departures are %v", n, after.Departures), faulty...)
	}
}

// On resuming, the leader finds that every lease has expired by its own clock.
func TestStalledLeaderExpelsNobody(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for _, duration := range []time.Duration{350 * time.Millisecond, 600 * time.Millisecond, faultDuration} {
			c.network.resetSilence()
			before := c.waitUntilHealthy()
			leader := c.findNode(before.Leader)
			leader.pause()
			time.Sleep(duration)
			leader.resume()
			time.Sleep(faultDuration)
			c.requireNoExpulsion(before, leader)
		}
	})
}

func TestShortPauseExpelsNobody(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		for _, n := range c.nodes {
			c.network.resetSilence()
			before := c.waitUntilHealthy()
			n.pause()
			time.Sleep(toleratedPause)
			n.resume()
			time.Sleep(faultDuration / 2)
			c.requireNoExpulsion(before)
		}
	})
}

func TestHandleOutlastsHomeAndVoter(t *testing.T) {
	t.Parallel()
	for _, f := range faults[:2] {
		t.Run(f.name, func(t *testing.T) {
			runScenario(t, clusterOptions{timeout: retryWindow / 2}, func(c *cluster) {
				for _, isHome := range []bool{true, false} {
					c.network.resetSilence()
					succeededAt := time.Now()
					r := c.assignRoles()
					faultyNode := r.home
					if !isHome {
						faultyNode = pickOne(excludeNodes(r.voters, r.owner))
					}
					useHandle := func() {
						for _, action := range []call.Action{call.Increment, call.Get} {
							reply := r.session.execute(action)
							c.requireUnlessStalled(reply.Outcome == call.Succeeded, newIntervalSince(succeededAt),
								fmt.Sprintf("%s through the handle succeeds, but: %+v", action, reply), faultyNode)
							if reply.Outcome == call.Succeeded {
								succeededAt = time.Now()
							}
						}
					}
					f.inject(faultyNode)
					c.waitUntil(faultyNode.name+" is expelled", func() bool {
						useHandle()
						status := r.owner.getStatus()
						return status.Self.IsReady && getIncarnation(status, faultyNode) == 0
					})
					useHandle()
					c.repairAll()
					useHandle()
				}
			})
		})
	}
}

// The cluster shrinks to three nodes, by the loss of its leader each time.
func TestDeadCoordinatorsAreReplaced(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 6}, func(c *cluster) {
		for range 3 {
			leader := c.findLeader()
			leader.isRetired = true
			leader.kill()
			c.waitUntil("the live nodes are the coordinators", func() bool { return len(c.listCoordinators(c.waitUntilHealthy())) == len(c.listRunning()) })
			c.waitForProgress()
		}
	})
}

func TestMajorityOfCoordinatorsDown(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 8, pinsLayout: true}, func(c *cluster) {
		before := c.waitUntilBalanced()
		c.network.resetSilence()
		coordinators := c.listCoordinators(before)
		dead, owner, locations := coordinators[:len(coordinators)/2+1], c.pickNode(coordinators...), map[session]location{}
		for range 32 {
			opened := owner.openSession(newKey("targeted"))
			locations[opened] = c.locateKey(opened.key)
		}
		requester := c.pickNode(append([]*node{owner}, dead...)...)
		if !c.killCoordinators(before, dead) {
			return
		}

		hasLog, requesterHasLog := c.hasRunningHolders(before, owner), c.hasRunningHolders(before, requester)
		var probes sync.WaitGroup
		for opened, located := range locations {
			probes.Go(func() { probeWithoutCoordinators(opened, located, requester, hasLog, requesterHasLog) })
		}
		probes.Wait()
		require.NotEqual(t, admin.StateHealthy, owner.getStatus().State)
		c.waitUntil("the status names the dead coordinators", func() bool {
			status := owner.getStatus()
			return status.State == admin.StateUnavailable && len(status.Absent) == len(dead) &&
				!slices.ContainsFunc(dead, func(n *node) bool { return !slices.Contains(status.Problems[0].Nodes, n.name) })
		})
	})
}

// killCoordinators kills dead, a majority, and reports whether the members and their roles are still those of before.
func (c *cluster) killCoordinators(before admin.Status, dead []*node) (isUnchanged bool) {
	// Between the kills, a majority would remove dead[0] upon its exit notice (M13).
	c.network.setLinks(dead[1:], excludeNodes(c.listCoordinators(before), dead...), linkDropping)
	for _, n := range dead {
		n.kill()
	}
	c.network.healLinks()
	time.Sleep(faultDuration)
	// The epoch may rise, because a periodic repair (R9) reconfigures partitions without moving them.
	after := c.pickNode().getStatus()
	isUnchanged = slices.EqualFunc(after.Nodes, before.Nodes, func(member, expected admin.Member) bool {
		member.ClockOffsetSeconds = expected.ClockOffsetSeconds
		return reflect.DeepEqual(member, expected)
	})
	// Any stall since network.resetSilence can have changed a role.
	c.requireUnlessStalled(isUnchanged, newIntervalSince(time.Time{}),
		fmt.Sprintf("the members keep their roles, so the records' locations are known, but %+v became %+v", before.Nodes, after.Nodes), dead...)
	return isUnchanged
}

// probeWithoutCoordinators requires reads and writes to work if and only if all voters
// are alive, and a move if the home is too. If all holders of the owner's log are alive,
// reads and writes need no voter.
func probeWithoutCoordinators(opened session, located location, requester *node, hasLog, requesterHasLog bool) {
	hasVoters := !slices.ContainsFunc(located.voters, func(n *node) bool { return !n.isRunning() })
	checkCall := func(n *node, request call.Request, isPossible bool) {
		execute := n.execute
		if isPossible {
			execute = n.executeUntilAnswered
		}
		if reply := execute(request); isPossible && reply.Outcome != call.Succeeded || !isPossible && !reply.IsRetryable() {
			n.cluster.t.Errorf("%+v on %s returned %+v, with home %s and voters %v", request, n, reply, located.home, located.voters)
		}
	}
	checkCall(opened.node, opened.newRequest(call.Get), hasVoters || hasLog)
	checkCall(opened.node, opened.newRequest(call.Increment), hasVoters || hasLog)
	acquire := call.Request{Action: call.Acquire, Key: opened.key}
	if !hasVoters && !hasLog && requesterHasLog && located.home.isRunning() {
		// If neither call began (B5), the owner can hand the record over, and the acquire commits in a log.
		requester.execute(acquire)
		return
	}
	checkCall(requester, acquire, hasVoters && located.home.isRunning())
}

// Of three coordinators, one that restarts needs the logs of both others, or a declaration (M19).
func TestDeclarationEndsOutageOfThreeNodes(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 3, durability: roamkv.DiskDurability, pinsLayout: true}, func(c *cluster) {
		c.waitUntilBalanced()
		lost := c.pickNode()
		c.killTogether(c.nodes...)
		lost.isRetired = true
		c.startStopped()
		c.waitUntil("the status advises a declaration for "+lost.name, func() bool {
			return slices.ContainsFunc(c.pickNode().getStatus().Problems, func(problem monitor.Problem) bool {
				return slices.Equal(problem.Nodes, []string{lost.name}) && strings.Contains(problem.Repair, "--disk-lost")
			})
		})
		c.removeNode(lost, "--disk-lost")
		c.waitForProgress()
		lost.wipeDisk()
		lost.isRetired = false
	})
}
