package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/membership/messages"
)

// startClusterWithoutQuorum returns six of eleven members, none of which is a coordinator.
func startClusterWithoutQuorum(t *testing.T) (*cluster, []*testNode) {
	c := startSynchronizedCluster(t, 11)
	for _, node := range append(c.listFollowers(), c.findLeader()) {
		node.crash()
	}
	c.run(3 * time.Second)
	return c, c.listRunning()
}

func TestClockStepWithoutQuorumEndsWithTimeOfPeers(t *testing.T) {
	for _, wallError := range []time.Duration{2 * time.Second, -2 * time.Second, time.Hour, -time.Hour} {
		for _, stepCount := range []int{1, 6} {
			c, members := startClusterWithoutQuorum(t)
			for repeat := range time.Duration(2) {
				setWallErrors(members[:stepCount], (repeat+1)*wallError)
				c.runWithTimeError(2*time.Second, 0, timeTolerance)
			}
			require.True(t, members[0].layer.HasContact(members[0].self, members[0].Now()))
		}
	}
}

// T5: only one member has the right time, and its answers are slow.
func TestRaceMostMembersAreSuspendedWithoutQuorum(t *testing.T) {
	const duration = 10 * time.Second
	c := startSynchronizedCluster(t, 13)
	for _, node := range append(c.listFollowers(), c.findLeader()) {
		node.crash()
	}
	members := c.listRunning()
	c.shouldDrop = func(sent *packet) bool {
		if sent.from == members[0] {
			c.deliver(sent, c.now+200*time.Millisecond)
		}
		return sent.from == members[0]
	}
	for _, node := range members[1:] {
		node.suspend(duration)
	}
	c.runWithTimeError(duration+3*time.Second, 0, 250*time.Millisecond)
}

// T5: the answers have waited for the node during its second suspend.
func TestRaceSuspendDuringPollOfPeers(t *testing.T) {
	c, members := startClusterWithoutQuorum(t)
	members[0].wallError = time.Minute
	c.shouldDrop = func(sent *packet) bool {
		if sent.to == members[0] && sent.kind == messages.ContactKind && sent.decode(t).(*messages.ContactMessage).IsReply {
			members[0].suspend(5 * time.Second)
			c.heal()
		}
		return false
	}
	c.runWithTimeError(10*time.Second, 0, timeTolerance)
}
