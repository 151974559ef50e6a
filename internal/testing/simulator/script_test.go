package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
	"github.com/roamkv/roamkv/internal/protocol/core"
)

// script drives a cluster by hand, under the same checks as a random schedule.
type script struct {
	*workload
	t *testing.T
}

// runScript runs steps on nodes that have not started.
func runScript(t *testing.T, chosen settings, steps func(s *script)) {
	t.Helper()
	t.Parallel()
	c := newCluster(1, nil)
	require.NoError(t, c.catchFailure(func() {
		c.configure(chosen)
		s := &script{newWorkload(c), t}
		steps(s)
		s.history.check()
	}))
}

// runOnHealthyCluster runs steps once the cluster has formed.
func runOnHealthyCluster(t *testing.T, chosen settings, steps func(s *script)) {
	t.Helper()
	runScript(t, chosen, func(s *script) {
		s.startNodes()
		s.awaitHealth()
		steps(s)
	})
}

// newStaticSettings returns a cluster that moves a home only if it must.
func newStaticSettings(nodeCount int) settings {
	chosen := newQuietSettings(nodeCount)
	chosen.config.Membership.Placement.RebalanceDelay = time.Hour
	return chosen
}

func (s *script) getPartition(key string) *clustermap.Partition {
	newest := s.invariants.newest
	return newest.Partitions[newest.HashKey(key)]
}

func (s *script) getHome(key string) *node { return s.findNode(s.getPartition(key).Home) }

// findKey returns a key whose home is not the Raft leader.
func (s *script) findKey() string {
	return s.findKeyWhere(func(partition *clustermap.Partition) bool { return s.findNode(partition.Home) != s.findLeader() })
}

func (s *script) findKeyWhere(matches func(*clustermap.Partition) bool) string {
	for index := range 100 {
		if key := fmt.Sprint("key", index); matches(s.getPartition(key)) {
			return key
		}
	}
	require.FailNow(s.t, "no partition matches")
	return ""
}

// listOthers returns the nodes other than the Raft leader and excluded.
func (s *script) listOthers(excluded ...*node) []*node {
	excluded = append(excluded, s.findLeader())
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

// startOperation submits o without waiting for it.
func (s *script) startOperation(n *node, o *operation) *attempt {
	s.history.recordCall(o)
	return s.history.submit(n.process, o, 10*time.Second, func() {})
}

func (s *script) await(description string, condition func() bool) {
	s.waitUntil(convergenceTimeout, func() error {
		if condition() {
			return nil
		}
		return fmt.Errorf("still waiting for %s", description)
	})
}

func (s *script) awaitResult(pending *attempt) error {
	s.await("the result of "+pending.operation.String(), func() bool { return pending.isDone })
	return pending.operation.err
}

// acquireAndIncrement takes key to n, and returns the token.
func (s *script) acquireAndIncrement(n *node, key string) uint64 {
	token := s.execute(n.process, &operation{key: key, action: actionAcquire}).token
	s.execute(n.process, &operation{key: key, action: actionIncrement, token: token})
	return token
}

func (s *script) readValue(n *node, key string) int64 {
	return s.execute(n.process, &operation{key: key}).observed.value
}

// holdMessages takes the messages of one type, such as "lookup.Answer", off
// the network until the next call or releaseMessages.
func (s *script) holdMessages(name string) *[]*packet {
	held := new([]*packet)
	s.network.intercept = func(sent *packet) bool {
		_, message, err := core.DecodeFrame(sent.frame)
		require.NoError(s.t, err)
		if getMessageName(message) != name {
			return false
		}
		*held = append(*held, sent)
		return true
	}
	return held
}

func (s *script) releaseMessages(held *[]*packet) {
	s.network.intercept = nil
	for _, sent := range *held {
		s.network.deliver(sent)
	}
}

// cutBothWays returns the function that ends the cut.
func (s *script) cutBothWays(first, second []*node) func() {
	removeForward := s.network.addCut(&cut{sources: first, targets: second})
	removeBackward := s.network.addCut(&cut{sources: second, targets: first})
	return func() {
		removeForward()
		removeBackward()
	}
}
