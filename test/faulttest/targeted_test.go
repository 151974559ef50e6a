package faulttest

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/test/faulttest/internal/call"
)

// fault lasts until repairAll.
type fault struct {
	name   string
	inject func(*node)
}

var faults = []fault{
	{"kill", (*node).kill},
	{"pause", (*node).pause},
	{"isolate", func(n *node) { n.cluster.network.isolateNodes(pickOne([]linkState{linkDropping, linkDelaying}), n) }},
}

// roles names the nodes that matter to one record.
type roles struct {
	location
	session                         session
	owner, requester, voter, leader *node
}

// assignRoles writes a new record on a node other than its home, so that every
// message of a move crosses the network.
func (c *cluster) assignRoles() roles {
	key := newKey("targeted")
	r := roles{leader: c.findLeader(), location: c.locateKey(key)}
	r.owner = c.pickNode(r.home)
	r.requester = c.pickNode(r.home, r.owner)
	r.voter = pickOne(excludeNodes(r.voters, r.home))
	r.session = r.owner.openSession(key)
	return r
}

// faultTarget selects the node of a fault, given the message that triggers it.
type faultTarget struct {
	name       string
	selectNode func(roles, message) *node
}

var (
	ownerTarget     = faultTarget{"owner", func(r roles, _ message) *node { return r.owner }}
	homeTarget      = faultTarget{"home", func(r roles, _ message) *node { return r.home }}
	voterTarget     = faultTarget{"voter", func(r roles, _ message) *node { return r.voter }}
	leaderTarget    = faultTarget{"leader", func(r roles, _ message) *node { return r.leader }}
	requesterTarget = faultTarget{"requester", func(r roles, _ message) *node { return r.requester }}
	senderTarget    = faultTarget{"sender", func(_ roles, m message) *node { return m.from }}
	recipientTarget = faultTarget{"recipient", func(_ roles, m message) *node { return m.to }}
)

// probeRecord uses the old handle, moves the record, and uses both handles. Any
// call may fail; the history check decides whether the replies are consistent.
func (r roles) probeRecord() {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() { r.session.execute(call.Increment) })
	acquire := r.requester.varyAcquire(call.Request{Action: call.Acquire, Key: r.session.key})
	if reply := r.requester.execute(acquire); reply.Outcome == call.Succeeded {
		session{r.requester, r.session.key, reply.Token}.execute(call.Increment)
	}
	probes.Go(func() { r.session.execute(call.Get) })
	probes.Go(func() { r.session.execute(call.Increment) })
}

// One fault must never stop the cluster, so every shared key makes progress before the repair.
func TestFaultDuringHandover(t *testing.T) {
	t.Parallel()
	for _, durability := range durabilities {
		for _, f := range faults {
			t.Run(fmt.Sprint(durability, "/", f.name), func(t *testing.T) {
				runScenario(t, clusterOptions{durability: durability}, func(c *cluster) {
					for _, target := range []faultTarget{ownerTarget, homeTarget, requesterTarget, voterTarget, leaderTarget} {
						c.interruptHandover(f, target)
					}
				})
			})
		}
	}
}

func (c *cluster) interruptHandover(f fault, target faultTarget) {
	messageType := pickOne([]string{"lookup.Transfer", "lookup.Handover"})
	c.logEvent("%s the %s at a %s", f.name, target.name, messageType)
	r := c.assignRoles()
	faultyNode, key := target.selectNode(r, message{}), r.session.key
	hasFired := c.network.armTrigger(
		func(m message) bool { return bytes.Contains(m.frame, []byte(key)) && m.hasType(messageType) },
		func(message) { f.inject(faultyNode) })
	r.probeRecord()
	c.waitUntil("a move sends a "+messageType, func() bool {
		return hasFired() || c.pickNode().execute(call.Request{Action: call.Acquire, Key: key}).IsRetryable() && hasFired()
	})
	c.waitUntilExpelled(faultyNode)
	c.pickNode(faultyNode).openSession(key)
	c.waitForProgress()
	// The old handle is read at once, before a resumed owner can learn of its expulsion.
	faultyNode.resume()
	r.session.execute(call.Get)
	r.session.execute(call.Increment)
	c.repairAll()
}

// The first fault kills the home, and the second comes while the members report to its successor.
func TestFaultDuringRebuild(t *testing.T) {
	t.Parallel()
	targets := []faultTarget{ownerTarget, recipientTarget, voterTarget, leaderTarget}
	runInterruptions(t, "lookup.Report", targets, func(r roles, armTrigger func(isBegun func() bool)) {
		armTrigger(func() bool { return !r.home.isRunning() })
		r.home.kill()
	})
}

// A voter returns with an empty disk, and the second fault comes while it copies.
func TestFaultDuringCopy(t *testing.T) {
	t.Parallel()
	targets := []faultTarget{senderTarget, recipientTarget, ownerTarget, homeTarget, leaderTarget}
	runInterruptions(t, "replication.FetchReply", targets, func(r roles, armTrigger func(isBegun func() bool)) {
		c := r.voter.cluster
		r.voter.kill()
		r.voter.wipeDisk()
		c.waitUntilExpelled(r.voter)
		armTrigger(r.voter.isRunning)
		r.voter.start()
	})
}

// runInterruptions injects each fault at each target, at the first message of messageType
// once isBegun. begin arms the trigger before its last step, which may cause all of
// those messages within milliseconds.
func runInterruptions(t *testing.T, messageType string, targets []faultTarget, begin func(r roles, armTrigger func(isBegun func() bool))) {
	for _, f := range faults {
		for _, target := range targets {
			t.Run(f.name+"/"+target.name, func(t *testing.T) {
				runScenario(t, clusterOptions{pinsLayout: true}, func(c *cluster) {
					r := c.assignRoles()
					var hasFired func() bool
					begin(r, func(isBegun func() bool) {
						hasFired = c.network.armTrigger(
							func(m message) bool { return isBegun() && m.hasType(messageType) },
							func(m message) { f.inject(target.selectNode(r, m)) })
					})
					c.waitUntil("a node sends a "+messageType, hasFired)
					r.probeRecord()
					time.Sleep(faultDuration)
				})
			})
		}
	}
}

func TestTwoFaultsInQuickSuccession(t *testing.T) {
	t.Parallel()
	secondVoter := faultTarget{"voter", func(r roles, _ message) *node { return pickOne(excludeNodes(r.voters, r.voter)) }}
	pairs := [][2]faultTarget{
		{ownerTarget, homeTarget}, {ownerTarget, voterTarget}, {voterTarget, secondVoter},
		{leaderTarget, ownerTarget}, {homeTarget, leaderTarget},
	}
	for _, pair := range pairs {
		t.Run(pair[0].name+"+"+pair[1].name, func(t *testing.T) {
			runScenario(t, clusterOptions{}, func(c *cluster) {
				// The second fault comes before, at and after the first expulsion.
				for index, delay := range []time.Duration{0, 500 * time.Millisecond, 700 * time.Millisecond} {
					r := c.assignRoles()
					faults[index].inject(pair[0].selectNode(r, message{}))
					time.Sleep(delay)
					pickOne(faults).inject(pair[1].selectNode(r, message{}))
					r.probeRecord()
					time.Sleep(faultDuration)
					c.repairAll()
				}
			})
		})
	}
}

func TestCrashedVoterIsNotAwaitedAfterPauseOfAnother(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		key := newKey("targeted")
		voters := c.locateKey(key).voters
		kept := c.pickNode(voters...).openSession(key)
		voters[0].pause()
		voters[1].kill()
		time.Sleep(faultDuration)
		voters[0].resume()
		require.Equal(c.t, call.Succeeded, kept.executeUntilAnswered(call.Increment).Outcome)
	})
}

func TestThreeNodesTolerateCrashWhileOneIsFlapping(t *testing.T) {
	runScenario(t, clusterOptions{nodeCount: 3}, func(c *cluster) {
		flapping, crashed := c.nodes[0], c.nodes[1]
		kept := c.nodes[2].openSession(newKey("kept"))
		for range 2 {
			flapping.pause()
			c.waitUntilExpelled(flapping)
			time.Sleep(300 * time.Millisecond) // The removal of a Raft voter follows its expulsion.
			flapping.resume()
			c.waitUntil("it has rejoined", func() bool { return getIncarnation(crashed.getStatus(), flapping) != 0 })
			flapping.waitUntilReady()
			time.Sleep(time.Second)
		}
		crashed.kill()
		require.Equal(c.t, call.Succeeded, kept.executeUntilAnswered(call.Increment).Outcome)
	})
}

// A returns with a disk that lacks B's write, and must not serve the older value.
func TestKillWriteKillRestart(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: nodeCount}, func(c *cluster) {
				key := newKey("targeted")
				voters := c.locateKey(key).voters
				a, b := voters[0], voters[1]
				a.openSession(key)
				a.kill()
				b.openSession(key)
				b.kill()
				a.start()
				for deadline := time.Now().Add(2 * faultDuration); time.Now().Before(deadline); time.Sleep(pollInterval) {
					a.execute(call.Request{Action: call.Get, Key: key})
				}
			})
		})
	}
}

// The owner can still reach one copy, its own. That must not acknowledge a write.
func TestIsolatedOwnerIsVoter(t *testing.T) {
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) {
			runScenario(t, clusterOptions{durability: durability}, func(c *cluster) {
				key := newKey("targeted")
				owner := pickOne(c.locateKey(key).voters)
				stale := owner.openSession(key)
				c.network.isolateNodes(linkDropping, owner)
				stale.execute(call.Increment)
				c.pickNode(owner).openSession(key)
				stale.execute(call.Get)
				stale.execute(call.Increment)
			})
		})
	}
}

func TestPartitions(t *testing.T) {
	t.Parallel()
	partitions := map[string]func(c *cluster, side, others []*node){
		"split":    func(c *cluster, side, others []*node) { c.network.isolateNodes(linkDelaying, side[0], others[0]) },
		"outbound": func(c *cluster, side, others []*node) { c.network.setLinks(side, others, linkDropping) },
		"inbound":  func(c *cluster, side, others []*node) { c.network.setLinks(others, side, linkDropping) },
		"one link": func(c *cluster, side, others []*node) {
			c.network.setLinks(side, others[:1], linkDropping)
			c.network.setLinks(others[:1], side, linkDropping)
		},
	}
	// Each has a new cluster, because the expulsion of an unreachable node can commit after
	// the links have healed, and would then be a second fault.
	for name, cutLinks := range partitions {
		for _, target := range []faultTarget{ownerTarget, leaderTarget} {
			t.Run(name+"/"+target.name, func(t *testing.T) {
				runScenario(t, clusterOptions{durability: pickOne(durabilities)}, func(c *cluster) {
					r := c.assignRoles()
					faultyNode := target.selectNode(r, message{})
					cutLinks(c, []*node{faultyNode}, excludeNodes(c.nodes, faultyNode))
					r.probeRecord()
					time.Sleep(faultDuration)
					if name != "split" {
						c.waitForProgress()
					}
				})
			})
		}
	}
}

// The proxy holds all frames of the broken links, so their connections and dials time out too.
func TestBrokenLinksOfLeaderAreRelayedAndReported(t *testing.T) {
	runScenario(t, unloadedMachine, func(c *cluster) {
		leader := c.findLeader()
		others := excludeNodes(c.nodes, leader)
		kept, incarnation := others[0].openSession(newKey("kept")), getIncarnation(leader.getStatus(), others[0])
		c.network.setLinks([]*node{leader}, others[:2], linkDelaying)
		c.network.setLinks(others[:2], []*node{leader}, linkDelaying)
		c.waitUntil("the status names the links", func() bool {
			return strings.Contains(fmt.Sprint(leader.getStatus().Problems), "only through other nodes")
		})
		time.Sleep(4 * faultDuration)
		require.Equal(c.t, call.Succeeded, kept.executeUntilAnswered(call.Increment).Outcome)
		after := leader.getStatus()
		c.requireUnlessStalled(getIncarnation(after, others[0]) == incarnation, getDepartureInterval(after.Departures, others[0]),
			fmt.Sprintf("%s is not expelled, but the departures are %v", others[0], after.Departures))
	})
}

func TestNodeWithOneLinkStaysOutAndSaysWhy(t *testing.T) {
	runScenario(t, clusterOptions{}, func(c *cluster) {
		leader := c.findLeader()
		resigning := c.pickNode(leader)
		c.network.setLinks([]*node{resigning}, excludeNodes(c.nodes, resigning, leader), linkDropping)
		c.waitUntil("it has resigned", func() bool {
			return strings.Contains(fmt.Sprint(resigning.getStatus().Problems), "lacks a direct link to most members")
		})
		require.Never(c.t, func() bool { return getIncarnation(leader.getStatus(), resigning) != 0 }, 3*faultDuration, 100*time.Millisecond)
	})
}

// Every node creates the same new keys at once, while one of them fails.
func TestRaceForNewKeys(t *testing.T) {
	t.Parallel()
	for _, durability := range durabilities {
		t.Run(string(durability), func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: 8, durability: durability}, func(c *cluster) {
				const keyCount = 60
				for index := range keyCount {
					key := newKey("new")
					var racers sync.WaitGroup
					for _, n := range c.listRunning() {
						action := pickOne([]call.Action{call.Acquire, call.Increment, call.Lock})
						racers.Go(func() {
							reply := n.execute(call.Request{Action: action, Key: key, Value: newValue(), TimeToLive: time.Minute})
							session{n, key, reply.Token}.execute(call.Increment)
						})
					}
					if index == keyCount/2 {
						c.pickNode().kill()
					}
					racers.Wait()
				}
			})
		})
	}
}
