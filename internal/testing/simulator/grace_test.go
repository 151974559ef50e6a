package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// loseHolder returns a token with a loss event whose grace period has just begun.
func (s *script) loseHolder(n *node, key string, isCrashed bool) keyToken {
	p := n.process
	token := s.execute(p, &operation{key: key, action: actionAcquire, options: clientapi.TokenOptions{ReportsLoss: true}}).token
	if incarnation := p.core.Self(); isCrashed {
		s.stopNode(n, false)
		s.await("the expulsion", func() bool { return !s.invariants.newest.IsMember(incarnation) })
	} else {
		s.history.detached[keyToken{key, token}] = true
		p.runStep(func() { p.core.Detach(key, token) })
	}
	return keyToken{key, token}
}

// awaitLoss returns the time of the event.
func (s *script) awaitLoss(lost keyToken) time.Duration {
	s.waitUntil(2*s.settings.config.Ownership.GracePeriod, func() error {
		if s.history.reportedAt[lost] == 0 {
			return fmt.Errorf("no event names %+v", lost)
		}
		return nil
	})
	return s.now
}

func (s *script) listVoterNodes(key string) (voters []*node) {
	for _, replica := range s.getPartition(key).Voters {
		voters = append(voters, s.findNode(replica.Incarnation))
	}
	return voters
}

func (s *script) restartInTurn(nodes []*node) {
	for _, n := range nodes {
		s.stopNode(n, false)
		s.startNode(n)
		s.awaitHealth()
	}
}

func TestGracePeriodsOutlastOutages(t *testing.T) {
	for name, listStopped := range map[string]func(*script) []*node{
		"all nodes":  func(s *script) []*node { return s.nodes },
		"all voters": func(s *script) []*node { return s.listVoterNodes("key") },
	} {
		for _, isCrashed := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runWithPlainVoters(t, newStaticSettings(9), func(s *script, _ string, _ []*node) {
					period, lease := s.settings.config.Ownership.GracePeriod, s.settings.leaseDuration
					lost := s.loseHolder(s.nodes[8], "key", isCrashed)
					s.startNode(s.nodes[8])
					s.runFor(period / 2)
					for _, n := range listStopped(s) {
						s.stopNode(n, false)
					}
					s.runFor(period)
					startedAt := s.now
					s.startNodes()
					s.awaitHealth()
					recoveredAt := s.now

					reportedAt := s.awaitLoss(lost)
					require.Greater(t, reportedAt, startedAt+period)
					require.Less(t, reportedAt, recoveredAt+period+2*lease)
				})
			})
		}
	}
}

// All partitions have their voters, but no client can acquire the record (L10).
func TestGracePeriodsOutlastBlockedLog(t *testing.T) {
	requirePeriodAfterBlock(t, func(s *logScript) *node { return s.owner })
}

// This owner sees the whole block, unlike one that restarts.
func TestEndOfBlockRestartsGracePeriods(t *testing.T) {
	requirePeriodAfterBlock(t, func(s *logScript) *node { return s.getHome(s.key) })
}

func requirePeriodAfterBlock(t *testing.T, selectHolder func(*logScript) *node) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		period := s.settings.config.Ownership.GracePeriod
		lost := s.loseHolder(selectHolder(s), s.key, false)
		s.runFor(s.lease)
		s.cutPower(s.holders...)
		s.runFor(period * 3 / 4)
		require.Positive(t, s.countBlockedLogs())
		startedAt := s.now
		s.startNodes()

		require.Greater(t, s.awaitLoss(lost), startedAt+period)
	})
}

// Neither an election nor the restart of a node is an outage.
func TestGracePeriodsEndOnTimeDuringRoll(t *testing.T) {
	for name, isCrashed := range map[string]bool{"detach": false, "crash": true} {
		t.Run(name, func(t *testing.T) {
			runOnHealthyCluster(t, newProductionSettings(4), func(s *script) {
				config, holder := &s.settings.config, s.listOthers(s.listVoterNodes("key")...)[0]
				lost := s.loseHolder(holder, "key", isCrashed)
				dueAt := s.now + config.Ownership.GracePeriod
				s.startNode(holder)
				s.runFor(config.Ownership.GracePeriod / 4)
				if isCrashed {
					s.restartInTurn([]*node{s.findLeader()})
				} else {
					s.restartInTurn(s.nodes)
				}

				reportedAt := s.awaitLoss(lost)
				require.GreaterOrEqual(t, reportedAt, dueAt)
				require.Less(t, reportedAt, dueAt+2*config.Replication.ExpiryInterval)
			})
		})
	}
}

func TestRaceVotersRestartDuringAbsence(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(4), func(s *script) {
		period, holder := s.settings.config.Ownership.GracePeriod, s.listOthers()[0]
		s.runFor(period)
		lost := s.loseHolder(holder, "key", true)
		expelledAt := s.now
		s.startNode(holder)
		s.awaitHealth()
		s.restartInTurn(s.listVoterNodes("key"))
		restartedAt := s.now

		reportedAt := s.awaitLoss(lost)
		require.GreaterOrEqual(t, reportedAt, expelledAt+period)
		require.Less(t, reportedAt, restartedAt+period+2*s.settings.leaseDuration)
	})
}

func TestBacklogOfWillsRestartsNoGracePeriod(t *testing.T) {
	const sessionCount = 300
	chosen := newStaticSettings(4)
	// The wills then take longer than MaxHintDelay, as 250,000 do with the production settings.
	chosen.config.Ownership.MaxHints, chosen.maxSyncTime, chosen.skipsRules = 1, 40*time.Millisecond, true
	chosen.config.Ownership.GracePeriod = 30 * time.Second
	runOnHealthyCluster(t, chosen, func(s *script) {
		holder := s.listOthers()[0]
		var sessions []keyToken
		for index := range sessionCount {
			key := fmt.Sprint("key", index)
			token := s.execute(holder.process, &operation{key: key, action: actionAcquire, options: clientapi.TokenOptions{ReportsLoss: true}}).token
			sessions = append(sessions, keyToken{key, token})
		}
		s.stopNode(holder, false)
		s.runFor(chosen.config.Ownership.GracePeriod * 19 / 10)

		lateCount := len(slices.DeleteFunc(sessions, func(lost keyToken) bool { return s.history.reportedAt[lost] != 0 }))
		require.Zero(t, lateCount, "wills that are missing after 1.9 grace periods")
	})
}

func TestBlockedLogPostponesNoOtherWill(t *testing.T) {
	for name, isCrashed := range map[string]bool{"detach": false, "crash": true} {
		t.Run(name, func(t *testing.T) {
			runLogScript(t, newLogSettings(), func(s *logScript) {
				s.cutPower(s.holders...)
				s.await("a blocked log", func() bool { return s.countBlockedLogs() > 0 })
				s.runFor(5 * s.lease)
				lost := s.loseHolder(s.successors[0], s.key, isCrashed)
				dueAt := s.now + s.settings.config.Ownership.GracePeriod

				require.InDelta(t, dueAt, s.awaitLoss(lost), float64(s.settings.config.Ownership.MaxHintDelay))
				require.Positive(t, s.countBlockedLogs())
				s.startNodes()
			})
		})
	}
}
