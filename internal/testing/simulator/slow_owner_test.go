package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clustermap"
)

// D7. The node's renewals pass, while its data frames wait in a queue that grows up to delay.
func TestSlowOwnerIsExpelledWithinStatedTime(t *testing.T) {
	for name, delay := range map[string]time.Duration{"just too slow": 700 * time.Millisecond, "slower than the timeouts": 4 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
				const key = "device"
				slow, other := s.nodes[4], s.nodes[5]
				incarnation, epoch := slow.process.core.Self(), s.invariants.newest.Epoch
				s.takeOver(slow.process, key)
				s.startLookups(s.nodes)
				s.runFor(time.Second)
				const stepDelay = 700 * time.Millisecond
				for step := range delay / stepDelay {
					s.schedule(2*step*stepDelay, func() { slow.process.beginSlowLink(stepDelay) })
				}
				slowAt := s.now
				for len(other.process.core.ListExpulsions(epoch)) == 0 && s.now < slowAt+13*time.Second {
					s.runFor(tickInterval)
				}
				expulsions := other.process.core.ListExpulsions(epoch)
				require.Len(t, expulsions, 1)
				require.Equal(t, incarnation, expulsions[0].Incarnation)
				require.Equal(t, clustermap.ReasonSlow, expulsions[0].Reason)
				require.Greater(t, s.now-slowAt, 10*time.Second)
				startedAt := s.now
				s.takeOver(other.process, key)
				require.Less(t, s.now-startedAt, time.Second)
			})
		})
	}
}

// D7 and M8.
func TestOverloadOfAllNodesExpelsNobody(t *testing.T) {
	runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
		epoch := s.invariants.newest.Epoch
		s.startLookups(s.nodes)
		s.runFor(time.Second)
		for index, n := range s.nodes {
			n.process.beginSlowLink(time.Duration(index+1) * 300 * time.Millisecond)
		}
		s.runFor(30 * time.Second)
		require.Empty(t, s.nodes[0].process.core.ListExpulsions(epoch))
	})
}

// D7
func TestSlowOwnerIsNotExpelledInLoop(t *testing.T) {
	skipLongSchedule(t)
	runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
		slow, epoch := s.nodes[4], s.invariants.newest.Epoch
		s.takeOver(slow.process, "device")
		s.startLookups(s.nodes)
		s.runFor(time.Second)
		slow.process.beginSlowLink(700 * time.Millisecond)
		s.runFor(time.Minute)

		expulsions := s.nodes[5].process.core.ListExpulsions(epoch)
		require.Less(t, len(expulsions), 3)
	})
}

// D7. The node is too slow even for the limit of one that has rejoined.
func TestRepeatedExpulsionsOfSlowOwnerBackOff(t *testing.T) {
	skipLongSchedule(t)
	runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
		slow := s.nodes[4]
		s.startLookups(s.nodes)
		s.runFor(time.Second)
		for range 3 {
			slow.process.beginSlowLink(700 * time.Millisecond)
			s.runFor(1500 * time.Millisecond)
		}

		var absences []time.Duration
		for range 4 {
			s.await("an expulsion", func() bool { return s.invariants.newest.FindMemberByName(slow.name) == nil })
			expelledAt := s.now
			s.await("the rejoin", func() bool { return s.invariants.newest.FindMemberByName(slow.name) != nil })
			absences = append(absences, s.now-expelledAt)
		}
		require.Less(t, absences[0], time.Second)
		require.Greater(t, absences[3], 3*time.Second)
	})
}

// B22 and H27. The owner offers nine times what its link carries.
func TestOwnerOnNarrowLinkCompletesWhatItsLinkCarries(t *testing.T) {
	skipLongSchedule(t)
	const keyCount, keyBytes, frameBytes, writesPerTick, bytesPerSecond = 1000, 200, 290, 3, 30_000
	for name, isPaused := range map[string]bool{"member": false, "rejoined": true} {
		t.Run(name, func(t *testing.T) {
			runOnOrderedNetwork(t, newOrderedSettings(6, time.Millisecond), func(s *script) {
				slow := s.listOthers(s.findLeader())[0]
				var acquires []*attempt
				for index := range keyCount {
					acquires = append(acquires, s.startOperation(slow, &operation{key: fmt.Sprintf("%0*d", keyBytes, index), action: actionAcquire}))
				}
				s.await("the acquires", func() bool { return !slices.ContainsFunc(acquires, func(a *attempt) bool { return !a.isDone }) })
				writeCount := 0
				countCommits := func(duration time.Duration) (successCount int) {
					for range duration / tickInterval {
						for range writesPerTick {
							held := acquires[writeCount%keyCount].operation
							write := &operation{key: held.key, action: actionIncrement, token: held.token}
							s.history.recordCall(write)
							writeCount++
							s.history.submit(slow.process, write, 2*time.Second, func() {
								if write.err == nil {
									successCount++
								}
							})
						}
						s.runFor(tickInterval)
					}
					return successCount
				}
				slow.process.beginNarrowLink(bytesPerSecond)
				countCommits(8 * time.Second)
				if isPaused {
					resume := slow.process.beginStall(&slow.process.paused)
					s.awaitExpulsion(slow)
					resume()
				}
				epoch := s.invariants.newest.Epoch
				countCommits(22 * time.Second)

				const measuredSeconds = 10
				successCount := countCommits(measuredSeconds * time.Second)

				require.Empty(t, s.findLeader().process.core.ListExpulsions(epoch))
				// Resumes and padded pings take a part of the link.
				require.Greater(t, successCount, measuredSeconds*bytesPerSecond/(fullCopyCount*frameBytes)/4)
			})
		})
	}
}
