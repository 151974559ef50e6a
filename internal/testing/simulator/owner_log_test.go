package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/core"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// These scripts cover the writing of owner logs (L1 to L7) and their barriers (L13, L14).

func TestLogsBeginAndEndWithClusterSize(t *testing.T) {
	chosen := newQuietSettings(5)
	chosen.config.Membership.Placement.MinLogMemberCount, chosen.config.OwnerLog.FlushInterval = 6, time.Hour
	runOnHealthyCluster(t, chosen, func(s *script) {
		owner := s.nodes[0]
		writeAndCheckLog := func(isLogged bool) {
			s.awaitHealth()
			s.runFor(5 * chosen.leaseDuration)
			s.acquireAndIncrement(owner, "key")
			require.Equal(t, isLogged, s.appends.hasCommitted("key", s.invariants.commits["key"].Version), "%d members", s.countNodes())
			require.Equal(t, isLogged, s.invariants.newest.MayHaveLogs())
		}
		writeAndCheckLog(false)
		s.startNode(s.addNode())
		writeAndCheckLog(true)
		for _, n := range slices.Backward(s.nodes[3:]) {
			s.drainAndStop(n)
			writeAndCheckLog(s.countNodes() >= 4)
		}
		require.EqualValues(t, 5, s.readValue(s.nodes[1], "key"))
	})
}

func (s *script) drainAndStop(n *node) {
	p := n.process
	p.runStep(func() { p.core.Drain(0) })
	s.await("the end of the drain", p.core.HasLeft)
	s.stopNode(n, true)
	n.isRemoved = true
}

func TestDrainedNodeLeavesNoLog(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		drained, resumeFlushes := s.partners[0], s.dropMessagesTo(replication.KindWriteRequest, s.voters...)
		s.schedule(s.lease, resumeFlushes)
		s.drainAndStop(drained)
		for _, log := range s.invariants.newest.Logs {
			require.Nil(t, log.FindHolder(drained.name))
		}
		s.incrementValue(s.owner)
		require.True(t, s.isDirty())
		s.drainAndStop(s.owner)
		require.False(t, s.isDirty())
		s.awaitTruncation()
		s.requireValue(3)
	})
}

// L2: the first loader reads the only voter with a write, and the second reads the other two.
func TestRaceWriteBackOfUncommittedVersionIsLogged(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.acquirePadded(s.owner)
		s.awaitTruncation()
		s.dropMessagesTo(ownerlog.KindAppend, s.partners...)
		s.network.addCut(&cut{sources: s.holders, targets: s.voters[1:], kind: replication.KindWriteRequest})
		s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement})
		s.runFor(2 * s.lease)
		s.cutPower(s.owner)

		endCut := s.dropMessagesTo(replication.KindLoadRequest, s.voters[1:]...)
		s.execute(s.successors[0].process, &operation{key: s.key, action: actionAcquire})
		require.True(t, s.isDirty())
		s.cutPower(s.successors[0])
		endCut()
		s.dropMessagesTo(replication.KindLoadRequest, s.voters[0])
		s.requireValue(2)
	})
}

// L2: the voters no longer have the version that the write follows.
func TestRaceLoggedWriteFollowsPurgedTombstone(t *testing.T) {
	runLogScript(t, newPurgingLogSettings(), func(s *logScript) {
		s.incrementValue(s.owner)
		s.execute(s.owner.process, &operation{key: s.key, action: actionDelete})
		s.awaitTruncation()
		s.await("the purge", s.isPurged)
		s.incrementValue(s.owner)
		s.cutPower(s.owner)
		s.requireValue(1)
	})
}

// The request ids make the tombstone large enough for a patch.
func TestEntryAfterTombstoneIsWhole(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		isPatch := func(write action) bool {
			s.execute(s.owner.process, &operation{key: s.key, action: write, hasID: true})
			entries := s.appends.byKey[s.key]
			return !entries[len(entries)-1].Patch.IsZero()
		}
		for range 10 {
			isPatch(actionIncrement)
		}
		require.True(t, isPatch(actionDelete))
		require.False(t, isPatch(actionIncrement))
	})
}

func TestWritesBeyondLimitAreDirect(t *testing.T) {
	for name, setLimit := range map[string]func(*core.Config){
		"log":    func(config *core.Config) { config.OwnerLog.MaxLogBytes = 2 << 10 },
		"record": func(config *core.Config) { config.Commit.MaxRecordBytes = 2 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			const writeCount = 60
			chosen := newLogSettings()
			setLimit(&chosen.config)
			runLogScript(t, chosen, func(s *logScript) {
				for range writeCount {
					s.incrementValue(s.owner)
				}
				require.Less(t, len(s.appends.byKey[s.key]), writeCount)
				s.cutPower(s.owner)
				s.requireValue(writeCount)
			})
		})
	}
}

// L2: a sequential caller's writes are direct, except for a while after two writes overlap.
func TestUnbatchedWritesAreDirect(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Commit.OverlapTimeout = chosen.leaseDuration
	runLogScript(t, chosen, func(s *logScript) {
		s.acquireAndIncrement(s.owner, "other")
		s.acquirePadded(s.owner)
		s.incrementValue(s.owner)
		require.Zero(t, s.owner.process.core.Stats().OwnerLog.Entries)

		overlapping := s.startOperation(s.owner, &operation{key: "other", action: actionIncrement})
		s.incrementValue(s.owner)
		require.NoError(t, s.awaitResult(overlapping))
		s.incrementValue(s.owner)
		require.True(t, s.isDirty())

		s.runFor(2 * s.lease)
		s.incrementValue(s.owner)
		require.False(t, s.isDirty())
		s.cutPower(s.owner)
		s.requireValue(5)
	})
}

// requireReadThroughStall delays one holder's appends until the owner's read has stalled the log.
func (s *logScript) requireReadThroughStall(t *testing.T) {
	deliverAppends := s.delayMessagesTo(ownerlog.KindAppend, s.partners[0])
	read := s.startOperation(s.owner, &operation{key: s.key})
	s.await("a stall", func() bool { return !s.owner.process.core.Stats().OwnerLog.IsLogging })
	deliverAppends()
	require.NoError(t, s.awaitResult(read))
}

// L2, L3: most coordinators are down too, so nobody replaces the voters.
func TestLogServesOwnerWithoutLeaseAndVoters(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Membership.MaxFormatVersion = 5 // in which confirmations share batches
	chosen.config.Commit.OverlapTimeout = chosen.leaseDuration
	runLogScript(t, chosen, func(s *logScript) {
		s.acquirePadded(s.owner)
		s.cutPower(slices.Concat(s.voters, s.successors)...)
		s.runFor(3 * s.lease)
		require.False(t, s.owner.process.core.HasLease())
		s.requireReadThroughStall(t)
		s.runFor(s.lease)
		startedAt := s.now
		s.incrementValue(s.owner)
		require.Less(t, s.now-startedAt, 2*tickInterval, "the write must not wait for the voters before it is logged")
		for _, n := range slices.Concat(s.voters, s.successors) {
			s.startNode(n)
		}
		s.requireValue(2)
	})
}

// L3: the voters would refuse the stale confirmation after the record has left and returned.
func TestRaceLateBatchAnswersConfirmation(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.Membership.MaxFormatVersion = 5 // in which confirmations share batches
	chosen.config.Commit.OverlapTimeout = time.Hour
	runLogScript(t, chosen, func(s *logScript) {
		s.acquirePadded(s.owner)
		resumeRaft := s.dropMessagesTo(new(membership.CoordinatorMessage).Kind(), s.nodes...)
		s.runFor(2 * s.lease)
		resumeConfirmations := s.dropMessagesTo(replication.KindConfirmRequest, s.voters...)
		s.requireReadThroughStall(t)
		s.acquireAndIncrement(s.successors[0], s.key)
		s.acquireAndIncrement(s.owner, s.key)
		resumeConfirmations()
		s.runFor(5 * s.lease)
		s.cutPower(s.owner)
		resumeRaft()
		s.requireValue(3)
	})
}

// L3: only one holder knows of the expulsion, and its tail lacks the later batches.
func TestRaceAppendFollowsTailReport(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		token := s.writeDirtyRecord()
		uninformed, informed := s.holders[:2], s.holders[2]
		s.cutBothWays(uninformed, slices.Concat(s.voters, s.successors))
		deliverAppends := s.network.addCut(&cut{sources: uninformed, targets: []*node{informed}, isDelay: true})
		write := s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement, token: token})
		read := s.startOperation(s.owner, &operation{key: s.key, token: token, confirmRead: true})
		s.acquireAndIncrement(s.successors[0], s.key)
		deliverAppends()
		require.Error(t, s.awaitResult(write))
		require.Error(t, s.awaitResult(read))
	})
}

// L3: the restarted holder's copy is no longer complete, so its acknowledgement would prove nothing.
func TestRaceAppendFollowsRestartOfHolder(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		restarted, self := s.partners[0], s.partners[0].process.core.Self()
		s.dropMessagesTo(replication.KindWriteRequest, s.voters...)
		deliverAppends := s.delayMessagesTo(ownerlog.KindAppend, restarted)
		s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement})
		s.await("the append", func() bool { return len(s.appends.byKey[s.key]) > 0 })
		batch := s.appends.byKey[s.key][0].batch
		s.cutPower(restarted)
		s.startNode(restarted)
		s.await("the rejoin", func() bool { return restarted.process.core.Self() > self })
		deliverAppends()
		s.runFor(s.lease)
		require.NotNil(t, s.invariants.newest.FindLog(batch.log))
		require.False(t, restarted.process.holdsBatch(batch.logPosition))
		require.Len(t, batch.awaited, 1)
	})
}

func TestStalledLogWritesDirectlyUntilItsHolderAnswers(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		endCut, startedAt := s.dropMessagesTo(ownerlog.KindAppend, s.partners[0]), s.now
		for range 10 {
			s.incrementValue(s.owner)
			require.False(t, s.isDirty())
		}
		require.Less(t, s.now-startedAt, s.settings.config.OwnerLog.MaxTimeout)
		endCut()
		s.runFor(s.lease)
		require.True(t, s.owner.process.core.Stats().OwnerLog.IsLogging)
		s.incrementValue(s.owner)
		require.True(t, s.isDirty())
		s.cutPower(s.owner, s.partners[1])
		s.requireValue(13)
	})
}

// L3: in an overload the voters are as late as the holder, so a stall must not leave writes to them alone.
func TestStalledLogCommitsBeforeLateVoters(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		deliverAppends := s.delayMessagesTo(ownerlog.KindAppend, s.partners[0])
		s.incrementValue(s.owner)
		require.False(t, s.owner.process.core.Stats().OwnerLog.IsLogging)
		resumeFlushes := s.dropMessagesTo(replication.KindWriteRequest, s.voters...)
		write := s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement})
		s.runFor(s.lease / 4)
		deliverAppends()
		require.NoError(t, s.awaitResult(write))
		s.cutPower(s.owner)
		resumeFlushes()
		s.requireValue(4)
	})
}

// L4: the first flush does not cover the second write, and the second reaches one voter.
func TestRaceWriteCommitsDuringFlush(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		replies := s.holdMessages("replication.WriteReply")
		s.await("the flush", func() bool { return len(*replies) >= 2 })
		s.incrementValue(s.owner)
		s.network.addCut(&cut{sources: []*node{s.owner}, targets: s.voters[1:], kind: replication.KindWriteRequest})
		s.releaseMessages(replies)
		s.runFor(2 * s.settings.config.OwnerLog.FlushInterval)
		s.cutPower(s.owner)
		s.dropMessagesTo(replication.KindLoadRequest, s.voters[0])
		s.requireValue(3)
	})
}

// L4: a transfer makes a flush urgent while a direct delete is unanswered. It could arrive after the purge.
func TestRaceFlushFollowsDirectDelete(t *testing.T) {
	chosen := newPurgingLogSettings()
	chosen.config.OwnerLog.MaxLogBytes = 1 // The first write fills the log.
	runLogScript(t, chosen, func(s *logScript) {
		s.incrementValue(s.owner)
		require.True(t, s.isDirty())
		resumeReplies := s.dropMessagesTo(replication.KindWriteReply, s.owner)
		deletion := s.startOperation(s.owner, &operation{key: s.key, action: actionDelete})
		s.runFor(s.settings.config.OwnerLog.FlushInterval)
		acquire := s.startOperation(s.successors[0], &operation{key: s.key, action: actionAcquire})
		s.runFor(s.settings.config.Ownership.HandoverTimeout + s.lease)
		resumeReplies()
		require.NoError(t, s.awaitResult(deletion))
		require.NoError(t, s.awaitResult(acquire))
		s.execute(s.successors[0].process, &operation{key: s.key, action: actionRelease, token: acquire.operation.result.token})
		s.await("the purge", s.isPurged)
		s.requireValue(0)
	})
}

func TestRaceDirtyRecordIsAskedToLeave(t *testing.T) {
	for name, askToLeave := range map[string]func(s *logScript, token uint64){
		"handover": func(s *logScript, _ uint64) {
			s.startOperation(s.successors[0], &operation{key: s.key, action: actionAcquire})
		},
		"idle release": func(s *logScript, token uint64) {
			s.execute(s.owner.process, &operation{key: s.key, action: actionRelease, token: token})
		},
		"transfer during a write that times out": func(s *logScript, token uint64) {
			s.dropMessagesTo(ownerlog.KindAppend, s.partners...)
			s.startOperation(s.owner, &operation{key: s.key, action: actionRelease, token: token})
			s.startOperation(s.successors[0], &operation{key: s.key, action: actionAcquire})
		},
		"drain": func(s *logScript, _ uint64) { s.owner.process.runStep(func() { s.owner.process.core.Drain(s.lease) }) },
	} {
		t.Run(name, func(t *testing.T) {
			chosen := newLogSettings()
			chosen.config.Ownership.IdleTimeout = chosen.leaseDuration
			runLogScript(t, chosen, func(s *logScript) {
				token := s.writeDirtyRecord()
				resumeFlushes := s.dropMessagesTo(replication.KindWriteRequest, s.voters...)
				s.holdMessages("lookup.Handover")
				askToLeave(s, token)
				s.runFor(5 * s.lease)
				require.Len(t, s.owner.process.core.ListOwned(), 1)
				resumeFlushes()
				s.await("the record to leave", func() bool { return len(s.owner.process.core.ListOwned()) == 0 })
				s.network.intercept = nil
				s.requireValue(2)
			})
		})
	}
}

func TestUnavailableVotersDoNotFillLog(t *testing.T) {
	const writeCount = 400
	chosen := newLogSettings()
	chosen.config.OwnerLog.FlushInterval, chosen.config.OwnerLog.MaxLogBytes = chosen.leaseDuration/2, 8<<10
	runLogScript(t, chosen, func(s *logScript) {
		s.acquirePadded(s.owner)
		resumeFlushes := s.dropMessagesTo(replication.KindWriteRequest, s.voters...)
		for range writeCount {
			s.incrementValue(s.owner)
			s.runFor(2 * tickInterval)
		}
		s.cutPower(s.owner)
		s.runFor(tickInterval)
		resumeFlushes()
		s.requireValue(1 + writeCount)
	})
}

// L6 and L7: the entry in the closed log counts until its repetition has committed.
func TestRaceOwnerCrashesWhileChangingLogs(t *testing.T) {
	for name, precedeCrash := range map[string]func(s *logScript){
		"before the repetition": func(*logScript) {},
		"during the repetition": func(s *logScript) {
			s.network.addCut(&cut{sources: []*node{s.owner}, targets: s.nodes, kind: ownerlog.KindAppend})
			s.runFor(2 * s.settings.config.OwnerLog.FlushInterval)
			require.Len(s.t, s.listLogs(s.owner), 2)
		},
		"after the removal": func(s *logScript) {
			s.await("the removal of the closed log", func() bool { return len(s.listLogs(s.owner)) == 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runLogScript(t, newLogSettings(), func(s *logScript) {
				s.writeDirtyRecord()
				s.network.addCut(&cut{sources: []*node{s.owner}, targets: s.voters, kind: replication.KindWriteRequest})
				s.cutPower(s.partners[0])
				s.awaitExpulsion(s.partners[0])
				require.Len(t, s.listLogs(s.owner), 2)
				precedeCrash(s)
				s.cutPower(s.owner)
				s.requireValue(2)
			})
		})
	}
}

// L7: an entry that has not committed keeps its log too.
func TestRaceAppendToClosedLogIsAcknowledgedLate(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.network.addCut(&cut{sources: []*node{s.owner}, targets: s.voters, kind: replication.KindWriteRequest})
		deliverReplies := s.delayMessagesTo(ownerlog.KindAppendReply, s.owner)
		write := s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement})
		s.await("the append", func() bool { return len(s.appends.byKey[s.key]) > 0 })
		s.partners[0].process.core.Drain(time.Minute)
		s.await("a new log", func() bool { return len(s.listLogs(s.owner)) == 2 })
		s.runFor(3 * s.lease)
		require.Len(t, s.listLogs(s.owner), 2)
		deliverReplies()
		require.NoError(t, s.awaitResult(write))
		s.cutPower(s.owner)
		s.requireValue(1)
	})
}

func TestScanWaitsForLoggedWrite(t *testing.T) {
	for name, interfere := range map[string]func(s *logScript){
		"the entry is repeated": func(s *logScript) { s.runFor(6 * s.settings.config.OwnerLog.FlushInterval) },
		"the owner crashes": func(s *logScript) {
			s.cutPower(s.owner)
			s.startOperation(s.successors[0], &operation{key: s.key, action: actionAcquire})
			s.runFor(s.settings.config.OwnerLog.FlushInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runLogScript(t, newLogSettings(), func(s *logScript) {
				s.writeDirtyRecord()
				resumeFlushes, scanner := s.dropMessagesTo(replication.KindWriteRequest, s.voters...), s.successors[1]
				hasPassed := s.startBarrier(scanner)
				interfere(s)
				require.False(t, hasPassed())
				resumeFlushes()
				s.await("the barrier", hasPassed)
				require.EqualValues(t, 2, s.scanValue(scanner, s.key))
			})
		})
	}
}

func TestScanReturnsRecordWhoseExpiryIsRemovedInLog(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		scanner, persist := s.successors[0], &operation{key: s.key, action: actionSet}
		s.execute(s.owner.process, &operation{key: s.key, action: actionSetExpiring, timeToLive: 2 * s.lease})
		hasPassed := s.startBarrier(scanner)
		s.runFor(s.lease)
		require.True(t, hasPassed(), "a barrier must not wait for the flush interval")
		s.execute(s.owner.process, persist)
		s.runFor(2 * s.lease)
		require.True(t, s.isDirty())
		require.Equal(t, persist.getValue(), s.scanValue(scanner, s.key))
	})
}

// L14: the holders of the former owner never learn that its entries are obsolete.
func TestRacePurgeIsDueBeforeTruncation(t *testing.T) {
	runLogScript(t, newPurgingLogSettings(), func(s *logScript) {
		s.incrementValue(s.owner)
		resumeAppends := s.dropMessagesTo(ownerlog.KindAppend, s.partners...)
		s.acquireAndDelete(s.successors[0])
		s.runFor(30 * s.lease)
		require.False(t, s.isPurged())
		s.cutPower(s.owner)
		s.awaitExpulsion(s.owner)
		resumeAppends()
		s.await("the purge", s.isPurged)
		s.cutPower(s.successors[0])
		s.requireValue(0)
	})
}

func (s *logScript) acquireAndDelete(n *node) {
	token := s.execute(n.process, &operation{key: s.key, action: actionAcquire}).token
	s.execute(n.process, &operation{key: s.key, action: actionRelease, token: token})
	s.execute(n.process, &operation{key: s.key, action: actionDelete})
}
