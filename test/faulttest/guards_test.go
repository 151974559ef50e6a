package faulttest

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/frontend/admin"
)

// safetyTimeout exceeds a round of reports, and ends the question to a paused node.
const safetyTimeout = 5 * time.Second

// Whatever 'roamkv safe-to-stop' or 'roamkv drain' approves in the middle of an operation must leave every key writable.
func TestStopsThatAreCalledSafe(t *testing.T) {
	t.Parallel()
	const zoneCount = 3
	listZone := func(c *cluster) (zone []*node) {
		for index := rand.IntN(zoneCount); index < len(c.nodes); index += zoneCount {
			zone = append(zone, c.nodes[index])
		}
		return zone
	}
	for name, beginOperation := range map[string]func(*cluster){
		"drain": func(c *cluster) { c.beginDrains(c.pickNode()) },
		"roll":  func(c *cluster) { c.beginDrains(listZone(c)...) },
		"pause": func(c *cluster) { c.pickNode().pause() },
		"replacement": func(c *cluster) {
			replaced := c.pickNode()
			replaced.kill()
			replaced.wipeDisk()
			replaced.start()
		},
		"zone_return": func(c *cluster) {
			zone := listZone(c)
			c.killTogether(zone...)
			time.Sleep(faultDuration)
			c.startStopped()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, clusterOptions{nodeCount: 2 * zoneCount, zoneCount: zoneCount}, func(c *cluster) {
				for _, stopNodes := range []func() []*node{c.killNodesCalledSafe, c.killNodesCalledSafe, c.decommissionNodes} {
					beginOperation(c)
					time.Sleep(rand.N(faultDuration))
					stopped := stopNodes()
					c.waitForProgress()
					for _, n := range stopped {
						n.start()
					}
					c.repairAll()
				}
			})
		})
	}
}

// beginDrains returns once each of nodes has handled its signal.
func (c *cluster) beginDrains(nodes ...*node) {
	for _, n := range nodes {
		n.beginDrain()
	}
	for _, n := range nodes {
		c.waitUntil(n.name+" drains", func() bool { return !n.getStatus().Self.IsReady })
	}
}

// killNodesCalledSafe asks each running node whether it can stop, and kills it if so.
func (c *cluster) killNodesCalledSafe() (killed []*node) {
	nodes := slices.Clone(c.listRunning())
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, n := range nodes {
		ctx, cancel := context.WithTimeout(c.t.Context(), safetyTimeout)
		safety, err := n.process.Load().admin.CheckSafeToStop(ctx, nil)
		cancel()
		c.logEvent("safe-to-stop %s: %+v, error: %v", n, safety, err)
		if err == nil && safety.IsSafe {
			n.kill()
			killed = append(killed, n)
		}
	}
	return killed
}

// decommissionNodes requests a drain without --force from each ready node. An accepted drain
// must finish, and one that succeeds must leave nothing that needs the node's disk.
func (c *cluster) decommissionNodes() (stopped []*node) {
	nodes := slices.Clone(c.listRunning())
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, n := range nodes {
		current := n.process.Load()
		if n.isEmbedded || current.isDraining.Load() || !n.getStatus().Self.IsReady {
			continue
		}
		current.isDraining.Store(true)
		ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
		result, err := current.admin.DrainNode(ctx, n.name, false)
		require.NoError(c.t, ctx.Err(), "the drain of %s did not finish", n)
		cancel()
		c.logEvent("drain %s: %+v, error: %v", n, result, err)
		if refusal, isReply := errors.AsType[*admin.Error](err); isReply && refusal.Code != admin.CodeOutcomeUnknown {
			current.isDraining.Store(false)
			continue
		}
		n.waitForExit()
		if err == nil {
			n.wipeDisk()
		}
		stopped = append(stopped, n)
	}
	return stopped
}
