package simulator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// These scripts cover the recovery of sealed owner logs (L8 to L12).

// The first holder never returns, and the second may have a bad disk. An operator acts only if that
// is empty, because the third alone could be old.
func TestPowerLossOfAllNodesKeepsLoggedWrites(t *testing.T) {
	for name, chooseDisk := range map[string]func(current, old *disk) *disk{
		"current disk": func(current, _ *disk) *disk { return current },
		"old disk":     func(_, old *disk) *disk { return old },
		"empty disk":   func(_, _ *disk) *disk { return newEmptyDisk() },
	} {
		t.Run(name, func(t *testing.T) {
			runLogScript(t, newLogSettings(), func(s *logScript) {
				oldDisk := s.partners[0].disk.clone(0)
				for _, n := range s.nodes {
					s.acquireAndIncrement(n, n.name)
				}
				s.incrementValue(s.owner)
				require.Empty(t, s.appends.flushed)
				s.cutPower(s.nodes...)
				s.partners[0].disk, s.owner.isRemoved = chooseDisk(s.partners[0].disk, oldDisk), true
				for _, n := range slices.Concat(s.voters, s.partners, s.successors) {
					s.startNode(n)
				}
				if name == "empty disk" {
					s.await("the wait for the first holder", func() bool {
						return s.findLeader() != nil && len(s.invariants.newest.Members) == len(s.nodes)-1 && s.countBlockedLogs() > 0
					})
					require.NoError(t, s.declareDiskLost(s.findLeader(), s.owner))
				}
				s.awaitHealth()
				s.requireValue(1)
				s.awaitTruncation()
				for _, n := range s.nodes {
					require.EqualValues(t, 1, s.readValue(s.successors[0], n.name))
				}
			})
		})
	}
}

func TestMemoryDurabilityKeepsLoggedWrites(t *testing.T) {
	chosen := newLogSettings()
	chosen.memoryDurability = true
	runLogScript(t, chosen, func(s *logScript) {
		s.writeDirtyRecord()
		s.cutPower(s.owner)
		s.awaitExpulsion(s.owner)

		// The write is long durable, so its log must outlast an unsynced write-back.
		s.runFor(s.settings.config.OwnerLog.FlushInterval/2 - s.lease/2)
		for _, n := range s.voters {
			n.process.isSyncing = true
		}
		s.runFor(3 * s.lease)
		s.restartAllWithoutUnsyncedData()
		s.requireValue(2)
	})
}

func (s *logScript) restartAllWithoutUnsyncedData() {
	for _, n := range s.nodes {
		n.disk = n.disk.clone(0)
	}
	s.cutPower(s.nodes...)
	s.startNodes()
	s.awaitHealth()
}

// L7: the write is long durable, so its closed log must outlast an unsynced repetition.
func TestRaceRepetitionIsNotSyncedAtPowerLoss(t *testing.T) {
	chosen := newLogSettings()
	chosen.memoryDurability = true
	runLogScript(t, chosen, func(s *logScript) {
		s.writeDirtyRecord()
		resumeFlushes := s.dropMessagesTo(replication.KindWriteRequest, s.voters...)
		s.cutPower(s.partners[0])
		s.awaitExpulsion(s.partners[0])
		s.runFor(s.lease)
		for _, p := range s.listProcesses() {
			p.isWritingHolderLog = true
		}
		s.runFor(2 * chosen.config.OwnerLog.FlushInterval)
		require.Positive(t, s.owner.process.core.Stats().OwnerLog.Repeats)
		s.schedule(s.lease, resumeFlushes)
		s.restartAllWithoutUnsyncedData()
		s.requireValue(2)
	})
}

func TestOldDiskAloneIsNoTail(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		restored := s.partners[0]
		oldDisk := restored.disk.clone(0)
		s.writeDirtyRecord()
		s.cutPower(s.holders...)
		restored.disk = oldDisk
		s.startNode(restored)
		finishRead := s.startBlockedRead()
		require.False(t, restored.process.core.IsReady())
		s.startNode(s.partners[1])
		finishRead()
		s.await("readiness", restored.process.core.IsReady)
	})
}

// L8: the old disk is too recent for its sync mark to be outdated.
func TestOldAndEmptyDisksAreNoTail(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		oldDisk := s.partners[0].disk.clone(0)
		s.writeDirtyRecord()
		s.restartPartnersBeforeOwner(oldDisk, newEmptyDisk())
	})
}

func TestDisksFromOneOldSnapshotAreNoTail(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.OwnerLog.SyncMarkInterval, chosen.config.Membership.Placement.RepairInterval = chosen.leaseDuration, 10*chosen.leaseDuration
	runLogScript(t, chosen, func(s *logScript) {
		oldDisks := []*disk{s.partners[0].disk.clone(0), s.partners[1].disk.clone(0)}
		s.runFor(4 * s.lease)
		s.writeDirtyRecord()
		s.restartPartnersBeforeOwner(oldDisks...)
	})
}

// restartPartnersBeforeOwner requires that the log waits for the intact disk of its owner.
func (s *logScript) restartPartnersBeforeOwner(disks ...*disk) {
	s.cutPower(s.holders...)
	for index, n := range s.partners {
		n.disk = disks[index]
		s.startNode(n)
	}
	finishRead := s.startBlockedRead()
	require.Equal(s.t, len(s.holders), s.countBlockedLogs())
	s.startNode(s.owner)
	finishRead()
	s.awaitHealth()
}

func TestRaceOldDiskHasEntryOfPurgedKey(t *testing.T) {
	runLogScript(t, newPurgingLogSettings(), func(s *logScript) {
		s.incrementValue(s.owner)
		oldDisk := s.partners[0].disk.clone(0)
		s.execute(s.owner.process, &operation{key: s.key, action: actionDelete})
		s.awaitTruncation()
		s.await("the purge", s.isPurged)
		s.cutPower(s.holders...)
		s.partners[0].disk = oldDisk
		s.startNodes()
		s.awaitHealth()
		s.requireValue(0)
	})
}

// L8: an expulsion does not make a copy doubtful, so one process that kept running suffices.
func TestPausedHolderRecoversLogAlone(t *testing.T) {
	for pausedIndex, name := range []string{"owner", "partner"} {
		t.Run(name, func(t *testing.T) {
			runLogScript(t, newLogSettings(), func(s *logScript) {
				s.writeDirtyRecord()
				paused := s.holders[pausedIndex].process
				resume := paused.beginStall(&paused.paused)
				s.cutPower(s.holders[1-pausedIndex], s.holders[2])
				finishRead := s.startBlockedRead()
				resume()
				finishRead()
				s.awaitTruncation()
			})
		})
	}
}

// L8: the first process never saw the appends that its replacement accepted.
func TestRaceReplacedProcessRejoins(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		replaced := s.partners[0]
		resume := replaced.process.beginStall(&replaced.process.paused)
		s.awaitExpulsion(replaced)
		replacement := s.addNode()
		replacement.name, replacement.zone, replaced.isRemoved = replaced.name, replaced.zone, true
		s.startNode(replacement)
		s.awaitGroup([]*node{s.owner, replacement, s.partners[1]})
		s.writeDirtyRecord()
		s.cutPower(s.owner, replacement, s.partners[1])
		s.awaitExpulsion(replacement)
		resume()
		finishRead := s.startBlockedRead()
		require.True(t, replaced.process.core.HasLease())
		require.Equal(t, len(s.holders), s.countBlockedLogs())
		s.startNode(s.owner)
		s.startNode(s.partners[1])
		finishRead()
	})
}

func TestSealRecordOutlastsRestart(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		resumeReports := s.dropMessagesTo(ownerlog.KindTailReport, s.nodes...)
		s.cutPower(s.holders[:2]...)
		finishRead := s.startBlockedRead()
		s.cutPower(s.holders[2])
		s.runFor(tickInterval)
		resumeReports()
		s.startNode(s.holders[2])
		finishRead()
	})
}

func TestEmptyHoldersAwaitDeclarations(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		s.awaitTruncation()
		s.cutPower(s.holders...)
		for _, n := range s.holders {
			n.disk = newEmptyDisk()
		}
		s.startNodes()
		finishRead := s.startBlockedRead()
		s.requireAwaitedDisks(s.findLeader(), s.holders...)
		for _, n := range s.holders {
			require.Positive(t, s.countBlockedLogs())
			require.NoError(t, s.declareDiskLost(s.findLeader(), n))
		}
		finishRead()
		s.awaitHealth()
	})
}

// L9: the home keeps the entries that it has granted.
func TestRaceFirstLoaderOfTailCrashes(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		s.cutPower(s.owner)
		s.startStalledLoad(s.successors[0])
		s.cutPower(s.successors[0])
		s.requireValue(2)
	})
}

func (s *logScript) startStalledLoad(loader *node) {
	s.dropMessagesTo(replication.KindLoadReply, loader)
	s.startOperation(loader, &operation{key: s.key, action: actionAcquire})
	s.await("the grant", func() bool { return len(loader.process.core.ListOwned()) > 0 })
}

func TestGrantWaitsForTail(t *testing.T) {
	for name, fail := range map[string]func(s *logScript){
		"transfer in progress": func(s *logScript) {
			s.cutPower(s.holders...)
			s.startOperation(s.successors[0], &operation{key: s.key, action: actionAcquire})
			s.runFor(tickInterval)
		},
		"audit": func(s *logScript) {
			s.cutPower(s.holders...)
			s.runFor(10 * s.lease)
		},
		"owner and home that crash together": func(s *logScript) { s.cutPower(append(s.holders, s.getHome(s.key))...) },
		"home term that begins after the expulsion": func(s *logScript) {
			s.cutPower(s.holders...)
			s.awaitExpulsion(s.owner)
			s.cutPower(s.getHome(s.key))
		},
	} {
		t.Run(name, func(t *testing.T) {
			chosen := newLogSettings()
			chosen.config.Ownership.AuditInterval = chosen.leaseDuration
			runLogScript(t, chosen, func(s *logScript) {
				s.writeDirtyRecord()
				fail(s)
				finishRead := s.startBlockedRead()
				s.startNodes()
				finishRead()
			})
		})
	}
}

// L10: the directory never lists the key, and the log is sealed after the home term began.
func TestRaceOwnerIsExpelledBeforeItsReport(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		// The next home is in the older group, which must therefore survive.
		s.holders, s.successors, s.owner = s.successors, s.holders, s.successors[0]
		s.writeDirtyRecord()
		formerHome, reports := s.getHome(s.key), s.holdMessages("lookup.Report")
		s.cutPower(formerHome)
		s.awaitExpulsion(formerHome)
		term := s.getPartition(s.key).HomeTerm
		s.cutPower(s.holders...)
		s.awaitExpulsion(s.owner)
		s.runFor(s.lease)
		s.releaseMessages(reports)
		finishRead := s.startBlockedRead()
		require.Equal(t, term, s.getPartition(s.key).HomeTerm)
		s.startNodes()
		finishRead()
	})
}

// L9 and L10: the new home learns of the key only from a loader, which never commits.
func TestRaceHomeChangesDuringLoadOfTail(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		s.cutPower(s.owner)
		s.startStalledLoad(s.successors[0])
		home, deliverReports := s.getHome(s.key), s.delayMessagesTo(ownerlog.KindTailReport, s.nodes...)
		s.cutPower(home)
		s.awaitExpulsion(home)
		s.runFor(s.lease / 2)
		s.cutPower(s.successors[0])
		s.schedule(5*s.lease, deliverReports)
		s.requireValue(2)
	})
}

func TestLogWithoutTailBlocksOnlyItsOwnersRecords(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		s.acquireAndIncrement(s.successors[0], "owned")
		s.cutPower(s.holders...)
		finishRead := s.startBlockedRead()
		require.Equal(t, len(s.holders), s.countBlockedLogs())
		s.acquireAndIncrement(s.successors[1], "owned")
		s.acquireAndIncrement(s.successors[1], "new")
		s.startNodes()
		finishRead()
	})
}

// L11: the stalled log still has the entry.
func TestRaceDirectWriteFollowsEntry(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.incrementValue(s.owner)
		s.dropMessagesTo(ownerlog.KindAppend, s.partners...)
		s.incrementValue(s.owner)
		s.cutPower(s.owner)
		s.requireValue(2)
	})
}

// L11: the voters that have answered the load refuse the expelled owner.
func TestRaceDirectWriteFollowsSuccessorsLoad(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		token := s.writeDirtyRecord()
		s.awaitTruncation()
		deliver := s.network.addCut(&cut{sources: []*node{s.owner}, targets: s.nodes, isDelay: true})
		write := s.startOperation(s.owner, &operation{key: s.key, action: actionSet, token: token})
		s.acquireAndIncrement(s.successors[0], s.key)
		require.True(t, s.isDirty(), "no voter has the new sequence")
		deliver()
		require.Error(t, s.awaitResult(write))
		s.requireValue(3)
	})
}

// L12: no client asks for the record.
func TestSealedLogIsRemovedAfterWriteBack(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		resumeWrites := s.dropMessagesTo(replication.KindWriteRequest, s.voters...)
		s.cutPower(s.owner)
		s.runFor(20 * s.lease)
		require.Len(t, s.invariants.newest.ListSealedLogs(), 1)
		resumeWrites()
		s.awaitTruncation()
		s.requireValue(2)
	})
}

func TestDrainingHolderFinishesRecovery(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		s.cutPower(s.holders[:2]...)
		s.drainAndStop(s.holders[2])
		s.requireValue(2)
		s.awaitTruncation()
	})
}
