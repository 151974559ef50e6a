package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

const shortRetryWindow = 8 * time.Second

// runWithShortRetryWindow runs steps on a cluster that has been available for longer than
// that window. The delay of purges shrinks in proportion.
func runWithShortRetryWindow(t *testing.T, steps func(s *script)) {
	t.Helper()
	chosen := newStaticSettings(7)
	chosen.partitionCount, chosen.nodesPerVoter, chosen.config.Membership.Placement.MinVoterNodeCount = 1, 4, fullCopyCount
	chosen.keepThreeCoordinators()
	chosen.config.Ownership.RetryWindow, chosen.config.Membership.Placement.RepairInterval = shortRetryWindow, 15*shortRetryWindow
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.runFor(2 * shortRetryWindow)
		steps(s)
	})
}

// repeatOperation submits another attempt of o, and returns its error.
func (s *script) repeatOperation(n *node, o *operation) error {
	pending := s.history.submit(n.process, o, time.Second, func() {})
	s.await("the repeat", func() bool { return pending.isDone })
	return pending.request.Err
}

// The simulator compares each repeat with the first result, which a client would have lost.
func TestRequestIDOutlastsOutage(t *testing.T) {
	const key = "retried"
	for name, listStopped := range map[string]func(*script) []*node{
		"all voters": func(s *script) []*node { return s.listVoters(key) },
		"all nodes":  func(s *script) []*node { return s.nodes },
	} {
		for _, write := range []action{actionIncrement, actionDelete} {
			t.Run(name+", "+actionNames[write], func(t *testing.T) {
				runWithShortRetryWindow(t, func(s *script) {
					first, stopped := &operation{key: key, action: write, hasID: true}, listStopped(s)
					s.execute(stopped[0].process, &operation{key: key, action: actionIncrement})
					s.execute(stopped[0].process, first)
					for range 2 {
						stopped = listStopped(s) // The voters may have changed.
						for _, n := range stopped {
							s.stopNode(n, false)
						}
						s.runFor(2 * shortRetryWindow)
						s.startNodes()
						s.awaitHealth()
						// Each new leader begins a repair, which purges.
						for purged := s.getPartition(key).PurgedConfigNumber; s.getPartition(key).PurgedConfigNumber == purged; s.runFor(s.settings.leaseDuration) {
							s.restartInTurn([]*node{s.findLeader()})
						}
						s.readValue(stopped[0], key)
					}

					require.NoError(t, s.repeatOperation(s.findLeader(), first))
				})
			})
		}
	}
}

func TestRequestIDOfIsolatedNodeIsNotAppliedAgain(t *testing.T) {
	for name, expected := range map[string]error{"idle record": nil, "busy record": clientapi.ErrRequestIDExpired} {
		t.Run(name, func(t *testing.T) {
			runWithShortRetryWindow(t, func(s *script) {
				isolated, other := s.nodes[len(s.nodes)-1], s.nodes[0]
				first := &operation{key: "key", action: actionIncrement, hasID: true}
				s.execute(isolated.process, first)
				heal := s.cutBothWays([]*node{isolated}, s.nodes[:len(s.nodes)-1])
				s.runFor(2 * s.settings.leaseDuration)
				for end := s.now + 2*shortRetryWindow; s.now < end; {
					require.Error(t, s.repeatOperation(isolated, first))
				}
				if expected != nil {
					s.execute(other.process, &operation{key: first.key, action: actionIncrement})
				}
				heal()
				s.awaitHealth()

				for range 2 {
					require.ErrorIs(t, s.repeatOperation(isolated, first), expected)
				}
			})
		})
	}
}
