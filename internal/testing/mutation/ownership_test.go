package mutation

import "slices"

// ownershipMutations remove rules O1 to O13.
var ownershipMutations = []mutation{
	{
		"O1 a transfer keeps the sequence", "owner.TestAcquireFencesEarlierHandle",
		replaceText("protocol/home", "d.lastCounter++", "d.lastCounter = 1"),
	},
	{
		"O1 a sequence omits the home term", "owner.TestLossOfHomeLeavesHandleUndisturbed",
		slices.Concat(
			replaceText("model/clustermap", "term<<s.getCounterBits() | counter", "1<<s.getCounterBits() | counter"),
			forceTrue("protocol/owner", "n.clusterMap.Settings.GetTerm(sequence) == n.findPartition(key).HomeTerm"),
		),
	},
	{
		"O1 a replaced token still writes", "owner.TestAcquireFencesEarlierHandle",
		forceTrue("protocol/owner", "current == token"),
	},
	{
		"O2 a refused transfer is accepted later", "owner.TestRaceRefusedTransferIsDuplicated",
		forceFalse("protocol/owner", "e.contention.refusedSequence >= message.NewSequence"),
	},
	{
		"O2 an old transfer takes a newer record", "owner.TestRaceOldTransferArrivesAfterReacquire",
		forceFalse("protocol/owner", "e.sequence >= message.NewSequence"),
	},
	{
		"O2 the home accepts an answer for another sequence", "owner.TestRaceOldTransferAnswerIsDuplicated",
		forceTrue("protocol/home", "pending.message.NewSequence == message.NewSequence"),
	},
	{
		"O2 a handover does not wait for writes", "owner.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState",
		replaceText("protocol/owner", "case !p.isIdle():", "case !p.isIdle() && !p.isLeaving:"),
	},
	{
		"O2 a former owner still reads from memory", "owner.TestReadThatBeganBeforeHandoverFindsNothing",
		slices.Concat(
			replaceText("protocol/owner#removeEntry", "e.readable.setVisible(false)", ""),
			replaceText("protocol/owner#removeEntry", "e.readable.clear()", ""),
			replaceText("protocol/owner#stopServing", "e.readable.setVisible(false)", ""),
		),
	},
	{
		"O2 the handle is not told", "owner.TestAcquireFencesEarlierHandle",
		replaceText("protocol/owner", "h.lost.Swap(closedChannel)", "h.lost.Swap(nil)"),
	},
	{
		"O2 an older generation takes the record", "owner.TestOlderGenerationIsRefused",
		replaceText("protocol/owner", "CheckAcquire(message.Condition, message.Generation", "CheckAcquire(message.Condition, 0"),
	},
	{
		"O2 an acquire's write in flight is reported as not applied", "owner.TestAcquireWithUncommittedOperationsHasUnknownOutcome",
		skipStatement("protocol/owner#executeAcquire", "t.inDoubt = true"),
	},
	{
		"O2 an acquire applies some of its operations", "owner.TestAcquireWithFailedOperationAppliesNothing",
		forceFalse("protocol/owner", "hasFailure(acquire.Results)"),
	},
	{
		"O3 a lookup is served during a transfer", "owner.TestRaceOwnerIsExpelledAfterHandover",
		forceTrue("protocol/home", "d.queues[message.Key] == nil"),
	},
	{
		"O3 a retry loses its position", "owner.TestRaceQueueWaitExceedsRetryInterval",
		replaceText("protocol/home", "queue.waiting[index] = request", "queue.waiting = append(slices.Delete(queue.waiting, index, index+1), request)"),
	},
	{
		"O3 a transfer is not retransmitted", "owner.TestLostTransferIsRetransmitted",
		skipStatement("protocol/owner", "shard.home.RetransmitTransfers(shard.now.Monotonic)"),
	},
	{
		"O4 a record with uncommitted writes is handed over", "owner.TestRaceReleasedWriteHasReachedVoters",
		replaceText("protocol/owner", "case isIdle:", "case isIdle || committed.Version.Sequence != 0:"),
	},
	{
		"O4 a granted record is not loaded", "owner.TestLoadedCopyIsWrittenBack",
		replaceText("protocol/owner", "if !found {", "if true {"),
	},
	{
		"O5 a grant or handover for any id is accepted", "owner.TestRaceDuplicateGrantRestartsLoad",
		forceTrue("protocol/owner", "o.lookupID == id"),
	},
	{
		"O5 a transfer waits for any outstanding id", "owner.TestRaceRequesterMissesGrantAndRetries",
		replaceText("protocol/owner#deferUntilOwned", "origins.findOutstanding(named.Key, named.LookupID)", "origins.byKey[named.Key]"),
	},
	{
		"O5 a transfer does not wait for the outstanding id", "owner.TestRaceTransferOvertakesGrant",
		forceTrue("protocol/owner", "!shard.origins.deferUntilOwned(message.Claim, message)"),
	},
	{
		"O5 a node hands over before its load and acquire finish", "owner.TestRaceEachGrantIsFollowedByTransfer",
		replaceText("protocol/owner#handleTransfer", "shard.advancePipeline(e)", "if !e.hasCommitted() { shard.releaseOwnership(e) } else { shard.advancePipeline(e) }"),
	},
	{
		"O5 a node ends its acquire's handle before it exists", "owner.TestRaceTransferArrivesDuringAcquire",
		replaceText("protocol/owner", "|| p.hasAcquirer() {", "{"),
	},
	{
		"O6 an acquire on the owner keeps the sequence", "owner.TestAcquireFencesEarlierHandle",
		replaceText("protocol/owner", "case clientapi.Acquire:\n\t\treturn shard.refuseAcquireAtMemoryLimit(t)", "case clientapi.Acquire:\n\t\tif shard.entries.findServing(request.Key) == nil { return false }"),
	},
	{
		"O7 a result needs no lease", "owner.TestRaceExpelledOwnerAnswersFailedCompareAndSwap simulator.TestRaceExpelledOwnerAnswersFromMemory",
		forceFalse("protocol/owner#finishJob", "!shard.hasTrustedLease()"),
	},
	{
		"O7 a local read needs no lease", "owner.TestRaceExpelledOwnerAnswersFailedCompareAndSwap simulator.TestRaceExpelledOwnerAnswersFromMemory",
		forceFalse("protocol/owner", "!shard.host.HasLease(now)"),
	},
	{
		"O7 an earlier write confirms a later read", "owner.TestRaceReadFollowsRequestThatQuorumAccepted",
		replaceText("protocol/owner", "j.needsConfirmation = true\n\t\tp.committing", "p.committing"),
	},
	{
		"O7 an earlier confirmation answers a later read", "owner.TestRaceReadFollowsRequestThatQuorumAccepted",
		replaceText("protocol/owner", "range p.confirming {", "range append(p.confirming, p.unconfirmed...) {"),
	},
	{
		"O7 a reply to an earlier confirmation counts", "replication.TestConfirmationCountsOnlyItsOwnID",
		forceFalse("protocol/replication", "confirmation.id != reply.ID"),
	},
	{
		"O7 a confirmation needs no majority of next", "replication.TestRaceLaggingFormerVotersConfirmExpelledOwnersRead",
		forceTrue("protocol/replication", "t.hasNextMajority(configuration)"),
	},
	{
		"O7 ConfirmRead trusts the lease", "owner.TestReadWithoutLeaseIsConfirmed",
		replaceText("protocol/owner", "(j.requiresConfirmation() ||", "("),
	},
	{
		"O8 a report applies twice", "owner.TestRaceReportIsRetransmittedAfterMove",
		replaceText("protocol/home", "ack.Pages = append(", "for _, named := range page.Claims { d.listings.put(named.Key, listing{owner: from, sequence: named.Sequence}) }; ack.Pages = append("),
	},
	{
		"O8 a key is unowned before all have reported", "owner.TestRaceLookupPrecedesOwnersReport simulator.TestRaceDrainMovesHome",
		forceTrue("protocol/home", "len(d.unreported) == 0"),
	},
	{
		"O8 a report of an earlier term counts", "owner.TestRaceReportOfEarlierTermArrivesLate",
		forceFalse("protocol/home", "d.term != page.ID.Term"),
	},
	{
		"O8 a report omits a record that is loading", "owner.TestRaceHomeChangesDuringLoad",
		replaceText("protocol/owner#makeClaims", "claims := make(", "entries = slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return !e.hasCommitted() }); claims := make("),
	},
	{
		"O8 a grant of an earlier term is accepted", "owner.TestRaceHomeMovesWithoutExpulsion",
		slices.Concat(
			forceFalse("protocol/owner", "o.term != origins.findPartition(o.key).HomeTerm"),
			forceFalse("protocol/owner", "!shard.isCurrentTerm(o.key, sequence)"),
		),
	},
	{
		"O8 a transfer of an earlier term is accepted", "owner.TestRaceHomeChangesDuringTransfer",
		forceFalse("protocol/owner", "!shard.isCurrentTerm(message.Claim.Key, message.NewSequence)"),
	},
	{
		"O8 an accepted transfer outlives its term", "owner.TestRaceHomeChangesDuringTransfer",
		skipStatement("protocol/owner", "shard.cancelOldTransfers()"),
	},
	{
		"O8 the home waits for a member that never reports", "owner.TestRaceJoinAndHomeChangeShareEpoch simulator.TestRaceJoinAndHomeChangeShareEpoch",
		replaceText("protocol/home", "mustReport(h.clusterMap, member, partition) {", "mustReport(h.clusterMap, member, partition) || member.JoinEpoch == partition.HomeEpoch && d.term > 1 {"),
	},
	{
		"O8 a node's first map causes no report", "owner.TestRaceFirstMapFollowsHomeChange",
		replaceText("protocol/owner", "shard.reporter.InstallMap(next, changed,", "shard.reporter.InstallMap(next, changed[:len(changed)*int(min(1, previous.Epoch))],"),
	},
	{
		"O9 an expulsion cancels the transfer", "owner.TestRaceOwnerIsExpelledAfterHandover",
		replaceText("protocol/home", "pending, lookup.TransferReleased,", "pending, lookup.TransferRefused,"),
	},
	{
		"O9 an expelled owner's entry stays valid", "owner.TestForwardIsResolvedAfterOwnersCrash",
		forceFalse("protocol/home", "!h.clusterMap.IsMember(current.owner)"),
	},
	{
		"O10 the home handles a lookup twice", "owner.TestRaceLookupIsDuplicatedAfterLaterAcquire",
		forceFalse("protocol/home", "message.ID <= d.lastLookupIDs[from]"),
	},
	{
		"O10 the owner handles a forwarded batch twice", "owner.TestRaceRefusedBatchIsDuplicated",
		forceTrue("protocol/owner", "message.Serial > shard.lastForwardSerial[stream]"),
	},
	{
		"O10 a duplicated forward runs twice", "owner.TestRaceForwardedIncrementIsDuplicated",
		slices.Concat(
			forceTrue("protocol/owner", "message.Serial > shard.lastForwardSerial[stream]"),
			forceFalse("protocol/owner", "completed.ID == forwarded.ID"),
		),
	},
	{
		"O10 a node does not disown a record that it never got", "owner.TestRaceDirectoryNamesNodeThatNeverAccepted",
		skipStatement("protocol/owner", "shard.reporter.SendDisowns(message.Claim)"),
	},
	{
		"O10 a batch runs after its origin has owned the record", "owner.TestRaceTimedOutBatchArrivesAfterRecordHasReturned",
		forceFalse("protocol/owner", "message.Claim.Sequence < e.sequence"),
	},
	{
		"O10 a batch runs after its origin's incarnation has ended", "owner.TestBatchOfEarlierIncarnationPrecedesLaterWrite",
		forceFalse("protocol/owner", "origin <= shard.clusterMap.LastIncarnation && !shard.clusterMap.IsMember(origin)"),
	},
	{
		"O10 a batch runs at its origin after its timeout", "owner.TestRaceTimedOutBatchArrivesAtItsOwnOrigin",
		forceTrue("protocol/owner", "message.Attempt.Origin != shard.self"),
	},
	{
		"O10 a retried read sees a later write", "owner.TestRetriedReadDoesNotSeeLaterWrite",
		replaceText("protocol/owner#startForward", "isBlocked :=", "isBlocked := false &&"),
	},
	{
		"O11 the home never audits", "owner.TestRaceDirectoryNamesNodeThatNeverAccepted",
		skipStatement("protocol/owner", "shard.home.AuditDirectories(shard.now.Monotonic)"),
	},
	{
		"O11 a release applies during a transfer", "owner.TestRaceAuditReleaseCrossesTransfer",
		forceTrue("protocol/home", "d.findTransfer(key) == nil"),
	},
	{
		"O11 a release applies to any sequence", "owner.TestRaceReleaseIsDuplicatedAfterReacquire",
		forceTrue("protocol/home", "listed.sequence == named.Sequence"),
	},
	{
		"O11 an audit disowns a record that is on its way", "owner.TestRaceAuditCrossesGrant",
		forceFalse("protocol/owner", "shard.origins.findOutstanding(named.Key, named.LookupID) != nil"),
	},
	{
		"O12 a plain operation takes a record from its handle", "owner.TestPlainOperationMovesRecordUnlessHeld",
		slices.Concat(
			replaceText("protocol/owner", "|| e.isHeld() {", "{"),
			forceFalse("protocol/owner#checkTransfer", "e.handle != nil"),
		),
	},
	{
		"O12 an offer stands after the record gets a handle", "owner.TestRaceMoveFollowsAcquire",
		replaceText("protocol/owner", "if message.Purpose == lookup.PurposeMove {", "if false {"),
	},
	{
		"O12 a contended record moves freely", "owner.TestContendedRecordStaysThenFollowsDominantNodeThenCools",
		forceFalse("protocol/owner", "isContended && !isDominant"),
	},
	{
		"O14 a request id runs twice", "owner.TestFencedRequestWithIDReturnsFirstResult",
		replaceText("protocol/requestlog", "logged.id == id", "false"),
	},
	{
		"O14 a tombstone drops its request log", "owner.TestRaceIncrementIsRetriedAfterDelete",
		replaceText("protocol/owner", "p.storeRequestFloor()", "if !s.record.Exists() && requests != nil { *requests = *new(entry).startRequestLog() }"),
	},
	{
		"O14 a tombstone is purged inside the retry window", "owner.TestRaceIncrementIsRetriedAfterDelete",
		replaceText("protocol/requestlog", "r.getRetention(c, r.getLastExpiry()).preferredUntil", "0"),
	},
	{
		"O14 a failed conditional write is not logged", "owner.TestRaceFailedCompareAndSwapIsRetried",
		replaceText("protocol/owner#applyOnce", "record.HasFailedGuard(s.results) {", "!p.isDirty {"),
	},
	{
		"O14 an origin applies the record limit to a repeat", "owner.TestRepeatReturnsFirstResultsUnderLowerLimits",
		forceFalse("protocol/owner#checkSizes", `request.GetRequestID() != ""`),
	},
	{
		"O14 no node applies the limits to a request with an id", "owner.TestRefusalForSizeIsFinalForItsRequestID",
		replaceText("protocol/owner", "if s.hasRequestID && r.failOversizedStep(", "if false && r.failOversizedStep("),
	},
	{
		"O20 an expired request id keeps out a new one", "owner.TestExpiredRequestIDMakesSpaceForLargeResult",
		replaceText("protocol/requestlog", "uint64(max(0, maxKeptBytes))", "1<<40"),
	},
	{
		"O15 a refusal applies to every token", "owner.TestRaceRepeatOnOtherNodePrecedesFirstAttempt",
		replaceText("protocol/requestlog", "^token)", "^1)"),
	},
	{
		"O15 the refusal of a live token is not logged", "owner.TestRaceRepeatOnOtherNodePrecedesFirstAttempt",
		forceTrue("protocol/owner", "!p.latest.mayAcceptToken(request.Token)"),
	},
	{
		"O15 an Update commits after the closure of its repeat has failed", "owner.TestFailedRepeatOfUpdateStopsDelayedFirstAttempt",
		skipStatement("protocol/requestlog", "r.appendRequest(loggedRequest{id: combineWithRevision(request.digest, revision), expiresAt: context.getExpiry()})"),
	},
	{
		"O19 a tombstone is purged before its floor", "owner.TestRaceBatchOfFastClockFollowsPurge",
		replaceText("protocol/owner", "shard.getFloorDeadline(m, p.entry.partition)", "0"),
	},
	{
		"O19 a purge exceeds the cutoff", "replication.TestPurgeStopsAtCutoff",
		replaceText("protocol/replication", ", v.clusterMap.Partitions[partition].PurgeCutoff)", ")"),
	},
	{
		"O19 an unsynchronized origin forwards", "owner.TestUnsynchronizedOriginForwardsNothing",
		forceFalse("protocol/owner#lacksCreationTime", "!origins.now.IsSynchronized()"),
	},
	{
		"O20 an uncommitted request id expires", "owner.TestRequestIDIsKeptUntilItCommits",
		replaceText("protocol/requestlog", "r.end-c.BaseEnd", "uint64(0)"),
	},
	{
		"O20 a request id expires in an outage", "owner.TestRequestIDIsRetainedAgainAfterOutage simulator.TestRequestIDOutlastsOutage",
		replaceText("protocol/requestlog", "return retention\n", "return requestRetention{storedExpiry, c.GetRetentionEnd(storedExpiry)}\n"),
	},
	{
		"O20 no request id expires beside a blocked log", "simulator.TestRequestIDsExpireBesideBlockedLog",
		forceFalse("protocol/requestlog#getPartitionOutageExpiry", "timeline.HasBlockedLog()"),
	},
	{
		"O20 a request id expires while its record waits for a log", "simulator.TestRequestIDOutlastsOneOfTwoBlockedLogs",
		replaceText("protocol/requestlog", "max(timeline.GetAcquirableSince(c.Partition), r.ownedSince)", "0"),
	},
	{
		"O20 a recovery purges request ids", "simulator.TestRequestIDOutlastsOutage",
		forceTrue("protocol/membership/leader", "now >= timeline.GetAvailableSince(change.ID)+delay.Milliseconds()"),
	},
	{
		"O22 a forgotten request id runs again", "owner.TestRepeatOfForgottenRequestIDHasUnknownOutcome",
		skipStatement("protocol/owner", "p.storeRequestFloor()"),
	},
	{
		"O22 the time of a request id is ignored", "owner.TestTimedRequestIDIsNotAppliedAgainAtAnyTime simulator.TestRequestIDOfIsolatedNodeIsNotAppliedAgain",
		forceFalse("protocol/requestlog", "earliestExpiry <= floor"),
	},
	{
		"O22 the Redis protocol accepts an id without a time", "resp.TestPlainRequestIDIsRefused",
		replaceText("frontend/resp", "clientapi.ParseRequestIDTime(argument); err != nil", "clientapi.ParseRequestIDTime(argument); err != nil && false"),
	},
	{
		"O22 an id without a time runs", "owner.TestPlainIDWithoutTimeNeverRuns",
		replaceText("protocol/requestlog", "firstSeenAt == 0 || earliestExpiry", "firstSeenAt != 0 && earliestExpiry"),
	},
	{
		"O22 a forwarded plain id has no earlier attempt elsewhere", "owner.TestForwardedPlainIDIsNotAppliedAgainAfterAnyWait",
		replaceText("protocol/requestlog", "earliestExpiry := firstSeenAt + ", "earliestExpiry := firstSeenAt + 6*"),
	},
	{
		"O22 a forwarded refusal of a plain number is final", "owner.TestForwardedRefusalOfPlainNumberReturnsOnlyFirstResults",
		forceFalse("protocol/requestlog", "request.Token == Format5RepeatOnlyToken"),
	},
	{
		"O22 a request id of the future runs", "owner.TestTimedRequestIDWaitsUntilItsTimeIsNear",
		forceFalse("protocol/requestlog", "earliestExpiry > c.getExpiry()"),
	},
	{
		"O20 a lack of space ends the renewal after an outage", "owner.TestOutageRenewsRequestIDsDespiteLackOfCapacity",
		forceFalse("protocol/requestlog", "now < retention.requiredUntil"),
	},
	{
		"O22 a floor in the future refuses nothing", "owner.TestTimedRequestIDIsNotAppliedAgainAfterTimeGoesBack",
		replaceText("protocol/requestlog", "earliestExpiry <= floor:", "earliestExpiry <= min(floor, now):"),
	},
	{
		"H12 the header of a tombstone lacks its idle expiry", "owner.TestHeaderOfEmptySessionShowsIdleExpiry",
		skipStatement("protocol/owner", "s.holder = s.getMetadata().UpdateHolderDeadline(s.holder, s.record)"),
	},
	{
		"O23 a purge brings a watched revision back", "owner.TestWatchedRevisionDoesNotReturnAfterPurge",
		forceFalse("protocol/owner", "s.record.Revision() == (versioned.Version{})"),
	},
	{
		"O23 a watched tombstone is purged at once", "owner.TestPurgeCausesNoConflictSoonAfterWatch",
		replaceText("protocol/owner", "shard.getWatchDeadline(s),", "0,"),
	},
	{
		"O23 a purge removes the request for an expiry event", "owner.TestRequestForExpiryEventOutlastsDeletion",
		forceFalse("protocol/owner#getTombstoneDeadline", "m.Token.GetArmedEvents().ExpiryToken != 0"),
	},
	{
		"O16 a repeat may decode a result in another way", "owner.TestDerivedArgumentsDoNotCoverResultFormat",
		forceTrue("protocol/requestlog#appendResultFormat", "operation.Kind == record.KindReplace"),
	},
	{
		"O15 a failed guard is logged", "owner.TestRefusalIsNotStoredUnderRequestID",
		forceFalse("protocol/owner#applyOnce", "record.HasFailedGuard(s.results)"),
	},
	{
		"O16 a reused id counts as a repeat", "owner.TestRequestIDOfOtherOperationsIsRejected",
		forceFalse("protocol/requestlog", "!first.fingerprint.matches(request.fingerprint)"),
	},
	{
		"O18 a later change logs no undo entry", "owner.TestRepeatReturnsRecordThatFirstRunRead",
		skipStatement("protocol/owner", "p.entry.requests.RecordChange(n.config.getLogConfig(), p.latest.record, next)"),
	},
	{
		"O18 a repeated acquire causes no notice", "owner.TestRepeatedAcquireNotifiesOfEarlierWrite",
		replaceText("protocol/owner", " || s.isAcquire", ""),
	},
	{
		"O17 a miss needs no lease", "owner.TestMissWithoutTrustedLeaseNeedsConfirmation simulator.TestRaceMissArrivesAfterExpulsion",
		forceTrue("protocol/owner#confirmMiss", "shard.hasTrustedLease()"),
	},
	{
		"O17 the confirmation of a miss covers a later read", "owner.TestRaceReadFollowsConfirmationOfMiss",
		forceTrue("protocol/owner#finishMiss", "p.queued[len(p.queued)-1].task.serial == lastSerial"),
	},
	{
		"O13 a retried batch runs twice", "owner.TestForwardIsResolvedAfterOwnersCrash",
		forceFalse("protocol/owner", "completed.ID == forwarded.ID"),
	},
	{
		"O13 a batch runs after its origin's next one", "owner.TestRaceBatchIsDelayedPastItsSuccessor",
		forceFalse("protocol/owner", "completed.ID > forwarded.ID"),
	},
	{
		"O13 an unanswered batch is sent under a new id", "owner.TestForwardIsResolvedAfterOwnersCrash",
		skipStatement("protocol/owner", "o.forward.hasUnansweredAttempt = true"),
	},
	{
		"O13 a dropped batch raises no floor", "owner.TestRaceForwardIsRetriedAfterItsResultsAreDropped",
		forceFalse("protocol/owner", "forwarded.CreatedAt <= m.Floor"),
	},
	{
		"O13 a purge raises no floor", "owner.TestRaceForwardIsRetriedAfterItsResultsAreDropped",
		skipStatement("protocol/owner", "shard.setPurgedFloors(p)"),
	},
	{
		"O6 a full node refuses to replace its own handle", "owner.TestFullNodeReplacesItsOwnHandle",
		forceFalse("protocol/owner#refuseAcquireAtMemoryLimit", "e.handle != nil"),
	},
	{
		"O11 records that the sweep will release cause refusals", "owner.TestReadsSinceLastSweepCauseNoRefusal",
		replaceText("protocol/owner", "m.ownedBytes - m.releasableBytes", "m.ownedBytes"),
	},
	{
		"O14 expired results of a held record fill the memory", "owner.TestExpiredRequestIDsOfHeldRecordAreFreed",
		skipStatement("protocol/owner", "s.owner.dropExpiredResults(e)"),
	},
}
