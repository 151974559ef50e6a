package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// M6, M18: one running voter suffices for a learner while the third is suspended,
// because the other two cannot form a majority without it.
func TestLearnerRecoversFromOneRunningVoterDuringSuspension(t *testing.T) {
	c := startZonedCluster(t, "abc")
	suspended := c.nodes[0]
	c.stopAndSuspend(suspended)
	reporter, unread := c.findLeader(), c.listFollowers()[0]
	commitIndex := reporter.layer.coordinator.Log.Commit
	learner := c.addNode("a")
	// Without Raft's entries, the learner is not promoted.
	c.shouldDrop = func(sent *packet) bool {
		return sent.to == learner && (sent.from == unread || c.isRaftMessage(sent, raftpb.MsgApp, raftpb.MsgSnap))
	}
	learner.start()
	c.waitUntil("the node is a learner", func() bool { return learner.layer.coordinator != nil })
	c.run(100 * time.Millisecond)

	learner.restartWithDisk(learner.disk)
	require.True(t, learner.layer.coordinator.IsRecovering())
	c.waitUntil("the learner has recovered", func() bool { return !learner.layer.coordinator.IsRecovering() })

	require.GreaterOrEqual(t, learner.layer.coordinator.Log.Commit, commitIndex)
	reporter.crash()
	c.heal()
	suspended.start()
	c.run(3 * time.Second)
	require.True(t, suspended.layer.coordinator.IsRecovering())
	require.Nil(t, c.findLeader())
	c.startAll()
	c.waitUntilStable()
}
