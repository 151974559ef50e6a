package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/placement"
)

// logScript has three groups of three nodes, each of which holds the logs of its members.
// The first group has all other roles, so a failure in the others affects only logs.
type logScript struct {
	*script
	lease time.Duration
	// The home of key is not the leader.
	key string
	// holders are owner and its two partners.
	voters, holders, partners, successors []*node
	owner                                 *node
}

// newLogSettings delays flushes and hints, so that a script can act before them.
func newLogSettings() settings {
	chosen := newStaticSettings(fullCopyCount)
	chosen.keepThreeCoordinators()
	chosen.nodesPerVoter = 4
	chosen.config.Membership.Placement.MinLogMemberCount, chosen.config.Membership.Placement.MinVoterNodeCount = fullCopyCount, fullCopyCount
	chosen.config.OwnerLog.FlushInterval = 10 * chosen.leaseDuration
	return chosen
}

// newPurgingLogSettings also purges a tombstone within a few leases.
func newPurgingLogSettings() settings {
	chosen := newLogSettings()
	chosen.config.Membership.Placement.RepairInterval, chosen.config.Ownership.BatchWindow = 4*chosen.leaseDuration, chosen.leaseDuration
	return chosen
}

func runLogScript(t *testing.T, chosen settings, steps func(s *logScript)) {
	t.Helper()
	runOnHealthyCluster(t, chosen, func(base *script) {
		s := &logScript{script: base, lease: chosen.leaseDuration, voters: slices.Clone(base.nodes)}
		s.awaitGroup(s.voters)
		s.holders, s.successors = s.addGroup(), s.addGroup()
		s.owner, s.partners, s.key = s.holders[0], s.holders[1:], s.findKey()
		require.ElementsMatch(t, s.voters, s.listVoters(s.key))
		require.Contains(t, s.voters, s.getHome(s.key))
		steps(s)
	})
}

func (s *logScript) addGroup() []*node {
	group := []*node{s.addNode(), s.addNode(), s.addNode()}
	s.startNodes()
	s.awaitGroup(group)
	return group
}

func (s *logScript) awaitGroup(group []*node) {
	s.awaitHealth()
	for _, n := range group {
		s.await("the log of "+n.name, func() bool {
			logs := s.listLogs(n)
			return len(logs) == 1 && !slices.ContainsFunc(group, func(holder *node) bool { return logs[0].FindHolder(holder.name) == nil })
		})
	}
	s.runFor(s.lease)
}

func (s *script) listLogs(n *node) []clustermap.Log {
	return s.invariants.newest.ListLogs(n.process.core.Self())
}

// acquirePadded gives n the key with the value 1, in a record that is large enough for patches.
func (s *logScript) acquirePadded(n *node) (token uint64) {
	token = s.acquireAndIncrement(n, s.key)
	s.execute(n.process, &operation{key: s.key, action: actionLock, token: token, holderWidth: 120, timeToLive: time.Hour})
	return token
}

// writeDirtyRecord leaves the value 1 on the voters, and a patch to 2 in the log of s.owner.
func (s *logScript) writeDirtyRecord() (token uint64) {
	token = s.acquirePadded(s.owner)
	s.awaitTruncation()
	s.incrementValue(s.owner)
	require.True(s.t, s.isDirty())
	return token
}

func (s *logScript) incrementValue(n *node) {
	s.execute(n.process, &operation{key: s.key, action: actionIncrement})
}

func (s *logScript) isDirty() bool {
	return !s.appends.isFlushed(s.key, s.invariants.commits[s.key].Version)
}

func (s *logScript) isPurged() bool {
	return !slices.ContainsFunc(s.listVoters(s.key), func(n *node) bool {
		_, found := n.disk.replicas.GetHeader(uint32(s.invariants.newest.HashKey(s.key)), s.key)
		return found
	})
}

func (s *logScript) dropMessagesTo(kind wire.Kind, targets ...*node) (end func()) {
	return s.network.addCut(&cut{sources: s.nodes, targets: targets, kind: kind})
}

func (s *logScript) delayMessagesTo(kind wire.Kind, targets ...*node) (end func()) {
	return s.network.addCut(&cut{sources: s.nodes, targets: targets, kind: kind, isDelay: true})
}

func (s *script) cutPower(nodes ...*node) {
	for _, n := range nodes {
		s.stopNode(n, true)
	}
}

func (s *script) awaitExpulsion(n *node) {
	s.await("the expulsion of "+n.name, func() bool { return s.invariants.newest.FindMemberByName(n.name) == nil })
}

// requireValue reads through a node that no script uses otherwise.
func (s *logScript) requireValue(expected int64) {
	s.t.Helper()
	require.Equal(s.t, expected, s.readValue(s.successors[2], s.key))
}

// startBlockedRead returns a function that requires the read to end with the value 2.
func (s *logScript) startBlockedRead() (finish func()) {
	s.t.Helper()
	read := s.startOperation(s.successors[2], &operation{key: s.key})
	s.runFor(10 * s.lease)
	require.False(s.t, read.isDone, "the grant must wait for the tail")
	return func() {
		require.NoError(s.t, s.awaitResult(read))
		require.EqualValues(s.t, 2, read.operation.result.observed.value)
	}
}

func (s *logScript) countBlockedLogs() int {
	return placement.Diagnose(s.invariants.newest).BlockedLogs
}

// startBarrier returns a function that reports whether a scan by n may begin.
func (s *script) startBarrier(n *node) (hasPassed func() bool) {
	isDone, p := false, n.process
	p.runStep(func() {
		p.core.BeginScan(time.Minute, func(err error) {
			require.NoError(s.t, err)
			isDone = true
		})
	})
	return func() bool { return isDone }
}
