package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/feed"
	"github.com/roamkv/roamkv/internal/protocol/owner"
	"github.com/roamkv/roamkv/internal/protocol/replication"
)

// scriptedReader reads the change feed through one node, under the checks of a feedReader.
type scriptedReader struct {
	*script
	reader *feedReader
	node   *node
	// changes has the latest change of each key.
	changes map[string]feed.Change
}

// withLongRetention keeps the cursors valid for the whole script.
func withLongRetention(chosen settings) settings {
	chosen.config.Membership.ChangeRetention = time.Hour
	return chosen
}

func (s *script) newScriptedReader(n *node) *scriptedReader {
	return &scriptedReader{script: s, reader: newFeedReader(s.workload), node: n, changes: map[string]feed.Change{}}
}

// openFeed returns a reader whose cursor is the present time.
func (s *script) openFeed(n *node) *scriptedReader {
	r := s.newScriptedReader(n)
	require.NoError(s.t, r.readRound())
	return r
}

// readRound reads pages of two changes until one has caught up.
func (r *scriptedReader) readRound() error {
	for {
		var page *feed.Page
		isDone := false
		r.reader.readPage(r.node.process, 2, 10*time.Second, func(result *feed.Page) { page, isDone = result, true })
		if r.await("a page of changes", func() bool { return isDone }); page == nil {
			return r.reader.lastErr
		}
		for _, change := range page.Changes {
			r.changes[change.Key] = change
		}
		if page.IsCaughtUp {
			return nil
		}
	}
}

// readValue returns the value of key after one more round, or 0 if it does not exist.
func (r *scriptedReader) readValue(key string) int64 {
	r.t.Helper()
	require.NoError(r.t, r.readRound())
	require.Contains(r.t, r.changes, key)
	return parseRecord(r.changes[key].Record).observed.value
}

func TestFeedReturnsWritesDeletionsAndExpiries(t *testing.T) {
	runOnHealthyCluster(t, withLongRetention(newStaticSettings(5)), func(s *script) {
		writer, lease := s.listOthers()[0].process, s.settings.leaseDuration
		s.execute(writer, &operation{key: "earlier", action: actionIncrement})
		s.runFor(tickInterval)
		r := s.openFeed(s.findLeader())
		for _, key := range []string{"first", "second", "deleted"} {
			s.execute(writer, &operation{key: key, action: actionIncrement})
		}
		s.execute(writer, &operation{key: "expiring", action: actionSetExpiring, timeToLive: 10 * lease})
		for range 3 {
			s.execute(writer, &operation{key: "absent"})
		}
		require.NotZero(t, r.readValue("expiring"))
		require.EqualValues(t, 1, r.readValue("deleted"))
		require.Len(t, r.changes, 4)

		s.execute(writer, &operation{key: "deleted", action: actionDelete})
		require.Zero(t, r.readValue("deleted"))
		s.runFor(30 * lease)
		require.Zero(t, r.readValue("expiring"))
	})
}

func TestFeedReportsSessionThatEndsWithItsProcess(t *testing.T) {
	runOnHealthyCluster(t, withLongRetention(newStaticSettings(5)), func(s *script) {
		holder, r := s.listOthers()[0], s.openFeed(s.findLeader())
		token := s.acquireAndIncrement(holder, "key")
		require.EqualValues(t, 1, r.readValue("key"))
		require.Equal(t, []any{token, true, holder.name}, []any{r.changes["key"].Token, r.changes["key"].IsHeld, r.changes["key"].Holder})

		s.cutPower(holder)
		s.runFor(s.settings.config.Ownership.GracePeriod + 20*s.settings.leaseDuration)
		require.EqualValues(t, 1, r.readValue("key"))
		require.Equal(t, []any{token, false}, []any{r.changes["key"].Token, r.changes["key"].IsHeld})
	})
}

// F4: the holder's return writes nothing, so the key does not change again.
func TestFeedNamesHolderThatIsPaused(t *testing.T) {
	chosen := withLongRetention(newStaticSettings(5))
	chosen.config.Ownership.GracePeriod = time.Minute
	runOnHealthyCluster(t, chosen, func(s *script) {
		holder, r := s.listOthers()[0], s.openFeed(s.findLeader())
		s.acquireAndIncrement(holder, "key")
		holder.process.beginStall(&holder.process.paused)
		s.awaitExpulsion(holder)

		require.EqualValues(t, 1, r.readValue("key"))
		require.Equal(t, holder.name, r.changes["key"].Holder)
	})
}

// F2: the write has a time within the first round, but no voter has it when that round begins.
func TestRaceWriteIsInFlightWhileRoundBegins(t *testing.T) {
	runOnHealthyCluster(t, withLongRetention(newStaticSettings(5)), func(s *script) {
		voters := s.listVoters("key")
		writer := s.shuffleNodes(func(n *node) bool { return slices.Contains(voters, n) })[0]
		token := s.acquireAndIncrement(writer, "key")
		r := s.openFeed(s.findLeader())
		s.schedule(s.settings.leaseDuration/4, s.network.addCut(&cut{sources: s.nodes, targets: s.nodes, kind: replication.KindWriteRequest, isDelay: true}))
		write := s.startOperation(writer, &operation{key: "key", action: actionIncrement, token: token})
		s.runFor(2 * tickInterval)
		require.NoError(t, r.readRound())
		require.NoError(t, s.awaitResult(write))
		require.EqualValues(t, 2, r.readValue("key"))
	})
}

// F2
func TestFeedReturnsWriteThatIsOnlyInLog(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		t.Run(fmt.Sprint("the owner crashes: ", crashes), func(t *testing.T) {
			runLogScript(t, withLongRetention(newLogSettings()), func(s *logScript) {
				r := s.openFeed(s.successors[0])
				s.acquirePadded(s.owner)
				require.EqualValues(t, 1, r.readValue(s.key))
				s.incrementValue(s.owner)
				if require.True(t, s.isDirty()); crashes {
					s.cutPower(s.owner)
				}
				require.EqualValues(t, 2, r.readValue(s.key))
			})
		})
	}
}

// F4: the write reaches one voter, which answers the scan but not the next owner's load.
func TestFeedOmitsWriteThatNeverCommits(t *testing.T) {
	runOnHealthyCluster(t, withLongRetention(newStaticSettings(7)), func(s *script) {
		const key = "key"
		voters, r := s.listVoters(key), s.openFeed(s.findLeader())
		writer := s.listOthers(voters...)[0]
		token := s.acquireAndIncrement(writer, key)
		s.runFor(s.settings.leaseDuration)
		s.network.intercept = func(sent *packet) bool {
			kind := sent.getKind()
			return kind == replication.KindWriteRequest && sent.source == writer && sent.getRecipient() != voters[0].process.core.Self() ||
				kind == replication.KindLoadReply && sent.source == voters[0] || kind == feed.KindSurveyRequest
		}
		s.startOperation(writer, &operation{key: key, action: actionIncrement, token: token})
		s.runFor(s.settings.leaseDuration / 4)
		s.stopNode(writer, false)

		require.EqualValues(t, 1, r.readValue(key))
	})
}

// F4: a repeat of the page may find the key settled, and must not return the voters' earlier version.
func TestOwnerDescribesRecordAfterItsFlush(t *testing.T) {
	runLogScript(t, newLogSettings(), func(s *logScript) {
		s.writeDirtyRecord()
		for _, n := range []*node{s.owner, s.successors[0]} {
			s.incrementValue(s.owner)
			require.True(t, s.isDirty())
			describe, isDone := new(owner.Describe), false
			n.process.submitUnchecked(owner.Request{Key: s.key, Payload: describe}, func(err error) {
				require.NoError(t, err)
				isDone = true
			})
			s.await("the description", func() bool { return isDone })
			require.Equal(t, s.invariants.commits[s.key].Version, describe.Result.Version)
			require.False(t, s.isDirty())
		}
	})
}

// F5
func TestFeedScansOnlyPartitionsWithChanges(t *testing.T) {
	chosen := withLongRetention(newStaticSettings(5))
	chosen.partitionCount = 32
	runOnHealthyCluster(t, chosen, func(s *script) {
		r, scannedCount := s.openFeed(s.findLeader()), 0
		s.execute(s.nodes[0].process, &operation{key: "key", action: actionIncrement})
		s.runFor(tickInterval)
		s.network.intercept = func(sent *packet) bool {
			if sent.getKind() == replication.KindScanRequest {
				scannedCount++
			}
			return false
		}
		for range 3 {
			require.EqualValues(t, 1, r.readValue("key"))
		}
		require.LessOrEqual(t, scannedCount, fullCopyCount)
	})
}

// F6
func TestDeletionStaysInFeedForRetention(t *testing.T) {
	chosen := newPurgingLogSettings()
	retention := 200 * chosen.leaseDuration
	chosen.config.Membership.ChangeRetention = retention
	runLogScript(t, chosen, func(s *logScript) {
		s.incrementValue(s.owner)
		timely, late := s.openFeed(s.successors[0]), s.openFeed(s.successors[0])
		s.execute(s.owner.process, &operation{key: s.key, action: actionDelete})
		s.runFor(retention * 9 / 10)
		require.Zero(t, timely.readValue(s.key))

		s.runFor(retention / 10)
		s.await("the purge", s.isPurged)
		require.ErrorIs(t, late.readRound(), feed.ErrGap)
		require.NoError(t, timely.readRound())
	})
}

// F7
func TestCursorOutlastsRestartOfAllNodesUnlessWritesMayBeLost(t *testing.T) {
	for _, version := range []uint32{6, wire.Version} {
		t.Run(fmt.Sprint("format ", version), func(t *testing.T) { checkCursorAfterRestartOfAllNodes(t, version) })
	}
}

func checkCursorAfterRestartOfAllNodes(t *testing.T, version uint32) {
	for _, hasMemoryDurability := range []bool{false, true} {
		t.Run(fmt.Sprint("memory durability: ", hasMemoryDurability), func(t *testing.T) {
			chosen := withLongRetention(newStaticSettings(3))
			chosen.memoryDurability, chosen.config.Membership.MaxFormatVersion = hasMemoryDurability, version
			runOnHealthyCluster(t, chosen, func(s *script) {
				r := s.openFeed(s.nodes[0])
				s.acquireAndIncrement(s.nodes[1], "key")
				for _, n := range s.nodes {
					s.stopNode(n, !hasMemoryDurability)
				}
				s.startNodes()
				if s.awaitHealth(); hasMemoryDurability {
					require.ErrorIs(t, r.readRound(), feed.ErrGap)
				} else {
					require.EqualValues(t, 1, r.readValue("key"))
				}
			})
		})
	}
}

// F7
func TestAcceptedDataLossIsGap(t *testing.T) {
	runInFormats(t, []uint32{6, wire.Version}, checkAcceptedDataLossIsGap)
}

func checkAcceptedDataLossIsGap(t *testing.T, chosen settings) {
	runWithPlainVoters(t, withLongRetention(chosen), func(s *script, key string, voters []*node) {
		r := s.openFeed(s.findLeader())
		s.requireNoCommitAfterDeclaration(voters, key, s.execute(voters[0].process, &operation{key: key, action: actionAcquire}).token)
		require.ErrorIs(t, r.readRound(), feed.ErrGap)
	})
}

// F7: the later writes have times that the cursor has passed.
func TestStepBackOfTimeIsGap(t *testing.T) {
	for _, version := range []uint32{6, wire.Version} {
		t.Run(fmt.Sprint("format ", version), func(t *testing.T) { checkStepBackOfTimeIsGap(t, version) })
	}
}

func checkStepBackOfTimeIsGap(t *testing.T, version uint32) {
	const skew = -time.Hour
	chosen := newPurgingLogSettings()
	chosen.config.Membership.MaxFormatVersion = version
	chosen.hasWrongClocks, chosen.config.Membership.ChangeRetention = true, time.Minute
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.await("a floor", func() bool { return s.getPartition("key").ChangeFloor > 0 })
		r, leader := s.openFeed(s.nodes[0]), s.findLeader().process
		for _, n := range s.nodes {
			n.clock.wallSkew = skew
		}
		s.invariants.time.allowedLag = -skew
		s.runFor(2 * chosen.leaseDuration)
		leader.runStep(func() { leader.core.RequestTimeStep(leader.core.GetTimeStatus().MedianOffset) })
		s.runFor(5 * chosen.leaseDuration)
		require.ErrorIs(t, r.readRound(), feed.ErrGap)

		r = s.openFeed(s.nodes[0])
		s.acquireAndIncrement(s.nodes[1], "key")
		require.EqualValues(t, 1, r.readValue("key"))
	})
}

// F7: the earlier write's cluster time is an hour in the future.
func TestFeedOmitsWritesFromBeforeStepBack(t *testing.T) {
	const skew = -time.Hour
	chosen := withLongRetention(newStaticSettings(3))
	chosen.hasWrongClocks = true
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.acquireAndIncrement(s.nodes[1], "earlier")
		leader := s.findLeader().process
		for _, n := range s.nodes {
			n.clock.wallSkew = skew
		}
		s.invariants.time.allowedLag = -skew
		s.runFor(2 * chosen.leaseDuration)
		leader.runStep(func() { leader.core.RequestTimeStep(leader.core.GetTimeStatus().MedianOffset) })
		s.runFor(5 * chosen.leaseDuration)

		r, reader := s.openFeed(s.nodes[0]), s.nodes[0].process.core.GetFeedReader()
		require.NoError(t, r.readRound())
		require.Zero(t, reader.Stats().Changes)
		s.acquireAndIncrement(s.nodes[1], "earlier")
		require.EqualValues(t, 2, r.readValue("earlier"))
	})
}

// F2: without a leader, one node's clocks gain a minute on the others', as after a pause of those.
func TestReaderOnNodeThatIsAheadGivesOthersNoFutureTime(t *testing.T) {
	const lead = time.Minute
	chosen := withLongRetention(newStaticSettings(3))
	chosen.hasWrongClocks = true
	runOnHealthyCluster(t, chosen, func(s *script) {
		ahead, writer := s.nodes[0], s.nodes[1]
		r := s.openFeed(writer)
		s.holdMessages("messages.CoordinatorMessage")
		s.runFor(2 * chosen.leaseDuration)
		s.invariants.time.allowedLead = lead
		ahead.clock.monotonicOffset += lead
		ahead.clock.setSkew(lead)
		s.runFor(3 * time.Second)
		require.Error(t, s.newScriptedReader(ahead).readRound())

		s.execute(writer.process, &operation{key: "key", action: actionIncrement})
		require.EqualValues(t, 1, r.readValue("key"))
		require.LessOrEqual(t, r.changes["key"].Time, writer.process.core.Now().UnixMilli()+time.Second.Milliseconds())
	})
}

func TestFeedNeedsFormat6(t *testing.T) {
	chosen := withLongRetention(newStaticSettings(3))
	chosen.counterBits, chosen.config.Membership.MaxFormatVersion, chosen.config.Membership.FormatRaiseDelay = 0, 5, time.Second
	runOnHealthyCluster(t, chosen, func(s *script) {
		s.execute(s.nodes[0].process, &operation{key: "key", action: actionIncrement})
		require.ErrorIs(t, s.newScriptedReader(s.nodes[0]).readRound(), feed.ErrUnsupported)

		s.settings.config.Membership.MaxFormatVersion = wire.Version
		for _, n := range s.nodes {
			s.stopNode(n, false)
			s.startNode(n)
			s.awaitHealth()
		}
		s.await("the new format", func() bool { return s.nodes[0].process.core.Map().HasWriteTimes() })
		r := s.openFeed(s.nodes[0])
		s.execute(s.nodes[1].process, &operation{key: "key", action: actionIncrement})
		require.EqualValues(t, 2, r.readValue("key"))
	})
}
