package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// scanValue returns the value of key in a scan by n, or 0 if the scan omits it.
func (s *script) scanValue(n *node, key string) (value int64) {
	isDone, p := false, n.process
	p.runStep(func() {
		options := replication.ScanOptions{Prefix: key, WithValues: true}
		p.core.Scan(s.invariants.newest.HashKey(key), "", options, 10*time.Second, func(page replication.ScanPage, err error) {
			require.NoError(s.t, err)
			if isDone = true; len(page.Entries) > 0 {
				value = parseRecord(getRecord(&page.Entries[0].Copy)).observed.value
			}
		})
	})
	s.await("the scan", func() bool { return isDone })
	return value
}

func (s *script) listVoters(key string) (voters []*node) {
	for _, replica := range s.getPartition(key).Voters {
		voters = append(voters, s.findNode(replica.Incarnation))
	}
	return voters
}

// The write reaches one voter, which answers the scan but not the next owner's load.
func TestScanOmitsWriteThatNeverCommits(t *testing.T) {
	for _, write := range []action{actionDelete, actionSet} {
		t.Run(actionNames[write], func(t *testing.T) {
			runOnHealthyCluster(t, newStaticSettings(7), func(s *script) {
				const key = "key"
				voters, scanner := s.listVoters(key), s.findLeader()
				owner := s.listOthers(voters...)[0]
				token := s.acquireAndIncrement(owner, key)
				s.runFor(s.settings.leaseDuration)
				s.network.intercept = func(sent *packet) bool {
					kind := sent.getKind()
					return kind == replication.KindWriteRequest && sent.source == owner && sent.getRecipient() != voters[0].process.core.Self() ||
						kind == replication.KindLoadReply && sent.source == voters[0]
				}
				s.startOperation(owner, &operation{key: key, action: write, token: token})
				s.runFor(s.settings.leaseDuration / 4)
				s.stopNode(owner, false)

				require.EqualValues(t, 1, s.scanValue(scanner, key))
				s.await("the release of the loaded record", func() bool { return len(scanner.process.core.ListOwned()) == 0 })
				require.EqualValues(t, 1, s.readValue(scanner, key))
			})
		})
	}
}

func TestScanReadsDoubtfulKeyWithoutMovingIt(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(7), func(s *script) {
		const key = "key"
		voters := s.listVoters(key)
		owner := s.listOthers(voters...)[0]
		s.execute(owner.process, &operation{key: key, action: actionIncrement})
		s.schedule(s.settings.leaseDuration/4, s.network.addCut(&cut{sources: s.nodes, targets: voters[:1], kind: replication.KindWriteRequest, isDelay: true}))
		s.startOperation(owner, &operation{key: key, action: actionIncrement})
		s.runFor(tickInterval)

		require.EqualValues(t, 2, s.scanValue(s.findLeader(), key))
		require.Len(t, owner.process.core.ListOwned(), 1)
	})
}

// The owner removes the expiry in time, but the voters have answered the scan before that.
func TestScanReturnsRecordWhoseScannedDeadlineHasPassed(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(5), func(s *script) {
		const key, timeToLive = "key", 100 * time.Millisecond
		owner := s.listOthers()[0]
		s.execute(owner.process, &operation{key: key, action: actionSetExpiring, timeToLive: timeToLive})
		s.runFor(timeToLive / 4)
		replies, persist := s.holdMessages("replication.ScanReply"), &operation{key: key, action: actionSet}
		s.schedule(timeToLive/8, func() { s.startOperation(owner, persist) })
		s.schedule(timeToLive, func() { s.releaseMessages(replies) })

		scanned := s.scanValue(s.findLeader(), key)
		require.Equal(t, persist.getValue(), scanned)
	})
}

// A repair spreads a write that a load has missed, while its write-back is only in a log.
// From format 7 on, the mark of an unconfirmed copy also sends the scan to the owner (F8).
func TestRaceScanFollowsRepairAndPrecedesFlushOfWriteBack(t *testing.T) {
	for _, version := range []uint32{6, wire.Version} {
		t.Run(fmt.Sprint("format ", version), func(t *testing.T) { checkScanBetweenRepairAndFlush(t, version) })
	}
}

func checkScanBetweenRepairAndFlush(t *testing.T, version uint32) {
	chosen := newPurgingLogSettings()
	chosen.config.Membership.MaxFormatVersion = version
	runLogScript(t, chosen, func(s *logScript) {
		former, scanner := s.successors[0], s.successors[1]
		token := s.acquireAndIncrement(former, s.key)
		s.awaitTruncation()
		s.network.intercept = func(sent *packet) bool {
			switch sent.getKind() {
			case ownerlog.KindAppend:
				return sent.source == former
			case replication.KindWriteRequest:
				return sent.source != former || sent.getRecipient() != s.voters[0].process.core.Self()
			case replication.KindLoadReply, replication.KindCompareReply:
				return sent.source == s.voters[0]
			}
			return false
		}
		s.startOperation(former, &operation{key: s.key, action: actionSet, token: token})
		s.runFor(s.lease)
		s.stopNode(former, false)
		s.awaitExpulsion(former)
		s.await("the barrier", s.startBarrier(scanner))
		s.acquireAndIncrement(s.owner, s.key)
		s.network.intercept = func(sent *packet) bool { return sent.getKind() == replication.KindWriteRequest }
		copiedNumber := s.getPartition(s.key).CopiedConfigNumber
		s.await("a repair", func() bool { return s.getPartition(s.key).CopiedConfigNumber > copiedNumber })
		s.runFor(s.lease / 4)
		s.schedule(s.lease, func() { s.network.intercept = nil })

		require.EqualValues(t, 2, s.scanValue(scanner, s.key))
	})
}

func TestRaceScanBeginsOnNodeThatHasMissedStartOfLogs(t *testing.T) {
	chosen := newLogSettings()
	chosen.nodeCount, chosen.initialNodeCount, chosen.config.Membership.Placement.MinLogMemberCount = 4, 4, 5
	runOnHealthyCluster(t, chosen, func(s *script) {
		const key = "key"
		scanner := s.listOthers()[0]
		owner := s.listOthers(scanner)[0]
		s.addNode()
		s.addNode()
		heal := s.cutBothWays([]*node{scanner}, append(s.listOthers(scanner), s.findLeader()))
		s.awaitExpulsion(scanner)
		s.startNodes()
		s.await("a log", func() bool { return len(s.listLogs(owner)) > 0 })
		s.runFor(chosen.leaseDuration)
		s.acquireAndIncrement(owner, key)
		resumeFlushes := s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindWriteRequest})
		require.True(t, s.startBarrier(scanner)())
		heal()
		s.await("the rejoin", func() bool {
			return s.invariants.newest.FindMemberByName(scanner.name) != nil && scanner.process.core.HasLease()
		})
		s.schedule(chosen.leaseDuration, resumeFlushes)

		require.EqualValues(t, 1, s.scanValue(scanner, key))
	})
}

// R16: the load may have missed the copy in the page, and its write-back has ended the voters' record of it.
func TestRaceWriteBackArrivesWhilePageIsRead(t *testing.T) {
	runOnHealthyCluster(t, newStaticSettings(3), func(s *script) {
		const key = "key"
		owner, scanner := s.addNode(), s.nodes[0].process
		s.startNode(owner)
		s.acquireAndIncrement(owner, key)
		s.cutPower(owner)
		s.awaitExpulsion(owner)
		s.runFor(s.settings.leaseDuration)

		replies, readTime := s.holdMessages("replication.ScanReply"), s.settings.maxReadTime
		s.settings.maxReadTime = 5 * time.Second
		scanner.runStep(func() {
			scanner.core.Scan(s.invariants.newest.HashKey(key), "", replication.ScanOptions{WithValues: true}, time.Minute, func(replication.ScanPage, error) {})
		})
		s.runFor(tickInterval)
		s.settings.maxReadTime = readTime
		s.acquireAndIncrement(s.nodes[1], key)
		require.Empty(t, *replies)
		s.await("a page", func() bool { return len(*replies) > 0 })
		require.Equal(t, []string{key}, (*replies)[0].message.(*replication.ScanReply).UnsettledKeys)
	})
}
