package simulator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/roamkv/roamkv/internal/model/wire"
	"github.com/roamkv/roamkv/internal/protocol/membership"
	"github.com/roamkv/roamkv/internal/protocol/ownerlog"
)

const blockedHandleKey = "key"

// runWithLoggingHolder gives steps the holder of a record, and its voters, which hold no copy of its log.
func runWithLoggingHolder(t *testing.T, steps func(s *script, owner *node, token uint64, voters []*node)) {
	runWithLoggingHolderInFormat(t, wire.Version, steps)
}

func runWithLoggingHolderInFormat(t *testing.T, format uint32, steps func(s *script, owner *node, token uint64, voters []*node)) {
	chosen := newQuietSettings(12)
	chosen.config.Membership.MaxFormatVersion = format
	chosen.config.Membership.Placement.MinLogMemberCount = fullCopyCount
	chosen.config.Commit.MaxRecordBytes = 1 << 10
	runWithPlainVoters(t, chosen, func(s *script, _ string, _ []*node) {
		s.runFor(5 * chosen.leaseDuration)
		voters := s.listVoters(blockedHandleKey)
		owner := s.shuffleNodes(func(n *node) bool {
			return slices.ContainsFunc(voters, func(voter *node) bool { return s.listLogs(n)[0].FindHolder(voter.name) != nil })
		})[0]
		steps(s, owner, s.acquireAndIncrement(owner, blockedHandleKey), voters)
	})
}

// L2: the record's entries reach their limit before and after a map shows the failure.
func TestHandleOutlastsFailureOfAllVoters(t *testing.T) {
	const writeCount = 100
	runWithLoggingHolder(t, func(s *script, owner *node, token uint64, voters []*node) {
		s.cutPower(voters...)
		for range writeCount {
			s.execute(owner.process, &operation{key: blockedHandleKey, action: actionIncrement, token: token})
		}
		require.EqualValues(t, 1+writeCount, s.execute(owner.process, &operation{key: blockedHandleKey, token: token, confirmRead: true}).observed.value)

		s.cutPower(owner)
		s.startNodes()
		s.awaitHealth()
		require.EqualValues(t, 1+writeCount, s.readValue(voters[0], blockedHandleKey))
	})
}

// L2: the first confirmation goes to the voters before any map shows their failure.
func TestReadInFlightOutlastsFailureOfAllVoters(t *testing.T) {
	for _, format := range []uint32{5, wire.Version} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { runReadThroughFailureOfVoters(t, format) })
	}
}

func runReadThroughFailureOfVoters(t *testing.T, format uint32) {
	runWithLoggingHolderInFormat(t, format, func(s *script, owner *node, token uint64, voters []*node) {
		s.runFor(5 * s.settings.leaseDuration)
		// Voters that are only late would all be replaced, and the new set would confirm the read.
		s.settings.immediateNoticeRate = 1
		s.cutPower(voters...)
		inFlight := s.startOperation(owner, &operation{key: blockedHandleKey, token: token, confirmRead: true})
		s.runFor(10 * s.settings.leaseDuration)

		require.True(t, inFlight.isDone)
		require.NoError(t, inFlight.operation.err)
		require.EqualValues(t, 1, s.execute(owner.process, &operation{key: blockedHandleKey, token: token, confirmRead: true}).observed.value)
	})
}

// L2: the write of a large record goes to the voters before any map shows their failure.
func TestDirectWriteInFlightOutlastsFailureOfAllVoters(t *testing.T) {
	runWithLoggingHolder(t, func(s *script, owner *node, token uint64, voters []*node) {
		// The request ids take the record beyond MaxRecordBytes.
		for range 100 {
			s.execute(owner.process, &operation{key: blockedHandleKey, action: actionIncrement, token: token, hasID: true})
		}
		s.await("the flush", func() bool { return owner.process.core.Stats().OwnerLog.DirtyRecords == 0 })
		s.cutPower(voters...)
		s.startOperation(owner, &operation{key: blockedHandleKey, action: actionIncrement, token: token, hasID: true})
		s.runFor(10 * s.settings.leaseDuration)
		require.True(t, owner.process.core.Stats().OwnerLog.IsLogging)

		err := s.awaitResult(s.startOperation(owner, &operation{key: blockedHandleKey, action: actionIncrement, token: token}))
		s.startNodes()
		s.awaitHealth()
		s.execute(owner.process, &operation{key: blockedHandleKey, action: actionIncrement, token: token})
		require.NoError(t, err)
	})
}

// L2: the request log soon exceeds MaxRecordBytes, since no id expires during an outage.
func TestRequestIDsOutlastFailureOfAllVoters(t *testing.T) {
	const writeCount = 200
	runWithLoggingHolder(t, func(s *script, owner *node, token uint64, voters []*node) {
		s.cutPower(voters...)
		for range writeCount {
			s.execute(owner.process, &operation{key: blockedHandleKey, action: actionIncrement, token: token, hasID: true})
			s.runFor(2 * tickInterval)
		}

		s.cutPower(owner)
		s.startNodes()
		s.awaitHealth()
		require.EqualValues(t, 1+writeCount, s.readValue(voters[0], blockedHandleKey))
	})
}

// L2: without a leader, no map shows that the voters have failed.
func TestHandleWithoutLeaseOutlastsFailureOfVoters(t *testing.T) {
	const writeCount = 100
	chosen := newLogSettings()
	chosen.config.Commit.MaxRecordBytes = 1 << 10
	runLogScript(t, chosen, func(s *logScript) {
		s.acquirePadded(s.owner)
		s.cutPower(slices.Concat(s.voters, s.successors)...)
		for range writeCount {
			s.incrementValue(s.owner)
		}

		s.cutPower(s.owner)
		s.startNodes()
		s.requireValue(1 + writeCount)
	})
}

// runWithoutLeaseAndVoters gives steps an owner whose failed voters are congested, since no leader expels them.
func runWithoutLeaseAndVoters(t *testing.T, chosen settings, steps func(s *logScript) (writeCount int64)) {
	runLogScript(t, chosen, func(s *logScript) {
		s.acquirePadded(s.owner)
		s.awaitTruncation()
		resumeRaft := s.dropMessagesTo(new(membership.CoordinatorMessage).Kind(), s.nodes...)
		s.cutPower(s.voters...)
		s.runFor(3 * s.lease)
		s.incrementValue(s.owner)
		s.runFor(2 * chosen.config.OwnerLog.FlushInterval)
		require.False(t, s.owner.process.core.HasLease())
		writeCount := steps(s)

		s.cutPower(s.owner)
		resumeRaft()
		s.startNodes()
		s.requireValue(2 + writeCount)
	})
}

// B5: the log has only its reserve (L2).
func TestCongestedVotersBlockNoWriteThatFitsReserve(t *testing.T) {
	chosen := newLogSettings()
	chosen.config.OwnerLog.MaxLogBytes = 2 << 10
	runWithoutLeaseAndVoters(t, chosen, func(s *logScript) (writeCount int64) {
		for ; s.owner.process.core.Stats().OwnerLog.Bytes < chosen.config.OwnerLog.MaxLogBytes; writeCount++ {
			require.Less(t, writeCount, int64(1000), "the log does not fill")
			s.incrementValue(s.owner)
		}

		startedAt := s.now
		s.incrementValue(s.owner)
		require.Less(t, s.now-startedAt, 2*tickInterval, "the write must not wait until a repetition has shortened the log")
		return writeCount + 1
	})
}

// B5: the write arrives during the stall (L3), and no other request for its key follows.
func TestEndOfStallUnblocksWriteWithCongestedVoters(t *testing.T) {
	runWithoutLeaseAndVoters(t, newLogSettings(), func(s *logScript) (writeCount int64) {
		deliverAppends := s.delayMessagesTo(ownerlog.KindAppend, s.partners[0])
		read := s.startOperation(s.owner, &operation{key: s.key})
		s.await("a stall", func() bool { return !s.owner.process.core.Stats().OwnerLog.IsLogging })
		write := s.startOperation(s.owner, &operation{key: s.key, action: actionIncrement})
		deliverAppends()

		require.NoError(t, s.awaitResult(read))
		require.NoError(t, s.awaitResult(write))
		return 1
	})
}
