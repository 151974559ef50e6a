package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// reconnectResult describes the acquires of all devices after a power loss.
type reconnectResult struct {
	// promptTimes and slowTimes are when each device of the prompt sets, and of the slow set, had its record, in order.
	promptTimes, slowTimes []time.Duration
	// readCount counts the values that the slow set has read, for copies too.
	readCount, retransmissionCount int
}

// reconnectAfterPowerLoss restarts all nodes but one of a set, whose other two it passes to slowDown. Each device then acquires its record,
// and tries again after a timeout of 2 s.
func (s *script) reconnectAfterPowerLoss(keyCount int, slowDown func(*node)) (result reconnectResult) {
	const timeout, maxDuration = 2 * time.Second, 90 * time.Second
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("device", index))
	}
	for batch := range slices.Chunk(keys, 500) {
		var attempts []*attempt
		for _, key := range batch {
			attempts = append(attempts, s.startOperation(drawOne(s.random, s.nodes...), &operation{key: key, action: actionIncrement}))
		}
		s.await("the writes", func() bool { return !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.isDone }) })
	}
	s.runFor(5 * time.Second)
	slowNodes, isSlowKey := s.listVoterNodes(keys[0]), map[string]bool{}
	for _, key := range keys {
		isSlowKey[key] = slices.Contains(s.listVoterNodes(key), slowNodes[0])
	}
	for _, n := range s.nodes {
		s.stopNode(n, true)
	}
	// Its substitute must copy from the two others, so their set stays closed.
	running := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == slowNodes[2] })
	for _, n := range running {
		if s.startNode(n); slices.Contains(slowNodes, n) {
			slowDown(n)
		}
	}
	s.await("the leases", func() bool {
		return !slices.ContainsFunc(running, func(n *node) bool { return !n.process.core.HasLease() })
	})
	s.runFor(3 * time.Second)

	startedAt, remainingCount := s.now, keyCount
	for index, queue := range slices.Collect(slices.Chunk(keys, keyCount/len(running)+1)) {
		var acquireNext func()
		acquireNext = func() {
			if len(queue) == 0 || s.now-startedAt > maxDuration {
				return
			}
			o := &operation{key: queue[0], action: actionAcquire}
			queue = queue[1:]
			s.history.recordCall(o)
			s.history.submit(running[index].process, o, timeout, func() {
				switch {
				case o.err != nil:
					queue = append(queue, o.key)
				case isSlowKey[o.key]:
					result.slowTimes, remainingCount = append(result.slowTimes, s.now-startedAt), remainingCount-1
				default:
					result.promptTimes, remainingCount = append(result.promptTimes, s.now-startedAt), remainingCount-1
				}
				s.schedule(time.Millisecond, acquireNext)
			})
		}
		for range len(queue) {
			acquireNext()
		}
	}
	for remainingCount > 0 && s.now-startedAt < maxDuration {
		s.runFor(100 * time.Millisecond)
	}
	for _, n := range running {
		result.retransmissionCount += int(n.process.core.Stats().Client.Retransmissions)
		if slices.Contains(slowNodes, n) {
			result.readCount += n.process.readers.startedCount
		}
	}
	require.Zero(s.t, remainingCount)
	for _, times := range [][]time.Duration{result.promptTimes, result.slowTimes} {
		s.t.Logf("%d devices: half after %v, 90%% after %v, all after %v", len(times), times[len(times)/2], times[len(times)*9/10], times[len(times)-1])
	}
	s.t.Logf("%d reads, %d retransmissions", result.readCount, result.retransmissionCount)
	return result
}

func runOnTriples(t *testing.T, run func(*script)) {
	if testing.Short() {
		t.Skip("is slow under the race detector")
	}
	chosen := newProductionSettings(18)
	chosen.zoneCount, chosen.partitionCount, chosen.nodesPerVoter, chosen.skipsRules = fullCopyCount, 64, 2, true
	// The windows are as small in proportion as the number of records.
	chosen.config.Ownership.MaxLookups, chosen.config.Replication.InitialLoadWindow = 8, 8
	chosen.config.Replication.MinLoadWindow = 1
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.network.lastArrivalTimes = map[connection]time.Duration{} // A lookup that another overtakes is lost (O10).
		run(s)
	})
}

// K1310, B18, R22
func TestSlowSetDelaysNoOtherAfterPowerLoss(t *testing.T) {
	runOnTriples(t, func(s *script) {
		result := s.reconnectAfterPowerLoss(1700, func(n *node) { n.process.readers.addedTime = 20 * time.Millisecond })
		require.Less(t, slices.Max(result.promptTimes), 70*time.Millisecond, "simulated time")
		require.Less(t, result.retransmissionCount, 2*len(result.slowTimes))
	})
}

// K1568, B18. The delay is that of a saturated node, which fewer loads would not shorten.
func TestDelayOfSourcesDoesNotCloseTheirWindow(t *testing.T) {
	runOnTriples(t, func(s *script) {
		var slowNodes []*node
		s.network.intercept = func(sent *packet) bool {
			isDelayed := sent.getKind() == replication.KindLoadReply && slices.Contains(slowNodes, sent.source)
			if isDelayed {
				s.schedule(150*time.Millisecond, func() { s.network.deliver(sent) })
			}
			return isDelayed
		}
		result := s.reconnectAfterPowerLoss(2550, func(n *node) { slowNodes = append(slowNodes, n) })
		require.Less(t, slices.Max(result.slowTimes), 1500*time.Millisecond, "simulated time")
	})
}
