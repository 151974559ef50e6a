package membership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// startDuplicate starts a second process with the name of original.
func (c *cluster) startDuplicate(original *testNode, address string, disk [][]byte) *testNode {
	duplicate := c.addNode(original.zone)
	duplicate.name, duplicate.address = original.name, address
	duplicate.restartWithDisk(disk)
	return duplicate
}

func (n *testNode) isRefusedAsDuplicate() bool {
	return errors.Is(n.layer.Status().JoinError, ErrNameInUse)
}

func TestCopyOfRunningNodeDisturbsNobody(t *testing.T) {
	t.Parallel()
	forEachSeed(t, func(t *testing.T, c *cluster) {
		for _, original := range slices.Clone(c.nodes) {
			for _, address := range []string{"lower:1", "upper:1"} {
				duplicate := c.startDuplicate(original, address, original.disk)
				c.requireNoChange(3 * time.Second)
				require.True(t, duplicate.isRefusedAsDuplicate())
				duplicate.crash()
			}
		}
	})
}

func TestDuplicateDoesNotTakeRaftIDDuringElection(t *testing.T) {
	t.Parallel()
	for _, hasCopiedDisk := range []bool{false, true} {
		for _, injectFault := range []func(*cluster){
			func(c *cluster) { c.findLeader().crash() },
			func(c *cluster) { c.findLeader().pause(time.Second) },
			func(c *cluster) {
				leader, follower := c.findLeader(), c.listFollowers()[1]
				c.shouldDrop = func(sent *packet) bool { return sent.from == leader && sent.to == follower }
			},
		} {
			forEachSeed(t, func(t *testing.T, c *cluster) {
				original := c.listFollowers()[0]
				id, incarnation := original.layer.coordinator.Identity.ID, original.self
				start := original.layer.coordinator.Identity.Starts.GetStart(id)
				var disk [][]byte
				if hasCopiedDisk {
					disk = original.disk
				}
				injectFault(c)
				c.run(300 * time.Millisecond)
				duplicate := c.startDuplicate(original, "duplicate:1", disk)
				c.run(250 * time.Millisecond)
				c.heal()
				c.run(3 * time.Second)
				c.requireNoChange(5 * time.Second)
				require.True(t, duplicate.isRefusedAsDuplicate())
				require.Equal(t, start, original.layer.coordinator.Identity.Starts.GetStart(id))
				require.Equal(t, incarnation, original.self)
			})
		}
	}
}

// The copy is then a restart at another address, and the original returns afterwards.
func TestOneProcessPrevailsIfCopyStartsDuringPause(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{650 * time.Millisecond, time.Second, 3 * time.Second} {
		forEachSeed(t, func(t *testing.T, c *cluster) {
			original := c.findLeader()
			original.pause(pause)
			duplicate := c.startDuplicate(original, "duplicate:1", original.disk)
			c.run(pause + 4*time.Second)
			c.requireNoChange(5 * time.Second)
			require.NotEqual(t, original.isRefusedAsDuplicate(), duplicate.isRefusedAsDuplicate())
		})
	}
}

func TestOneProcessPrevailsIfTwoFirstCoordinatorsShareName(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newCluster(t, seed, 3, nil)
		c.startAll()
		duplicate := c.startDuplicate(c.nodes[1], []string{"lower:1", "upper:1"}[seed%2], nil)
		c.run(6 * time.Second)
		c.requireNoChange(5 * time.Second)
		require.NotEqual(t, c.nodes[1].isRefusedAsDuplicate(), duplicate.isRefusedAsDuplicate())
	}
}

func TestJoinWaitsForHolderOfAddress(t *testing.T) {
	c := startCluster(t, 4)
	sender := c.addNode("zone4")
	for range 20 {
		sender.Send(c.findLeader().address, &messages.JoinRequest{Token: 1, Name: sender.name, Zone: sender.zone, Address: c.nodes[3].address, MaxFormatVersion: wire.Version})
		c.run(100 * time.Millisecond)
		require.Nil(t, c.latestMap.FindMemberByName(sender.name))
	}
}
