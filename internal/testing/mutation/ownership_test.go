package mutation

import "slices"

// ownershipMutations remove rules O1 to O13.
var ownershipMutations = []mutation{
	{
		"O1 a transfer keeps the sequence", "ownership.TestAcquireFencesEarlierHandle",
		replaceText("protocol/home", "d.lastCounter++", "d.lastCounter = 1"),
	},
	{
		"O1 a sequence omits the home term", "ownership.TestLossOfHomeLeavesHandleUndisturbed",
		slices.Concat(
			replaceText("model/clustermap", "term<<s.getCounterBits() | counter", "1<<s.getCounterBits() | counter"),
			forceTrue("protocol/ownership", "n.clusterMap.Settings.GetTerm(sequence) == n.findPartition(key).HomeTerm"),
		),
	},
	{
		"O1 a replaced token still writes", "ownership.TestAcquireFencesEarlierHandle",
		forceTrue("protocol/ownership", "current == token"),
	},
	{
		"O2 a refused transfer is accepted later", "ownership.TestRaceRefusedTransferIsDuplicated",
		forceFalse("protocol/ownership", "e.contention.refusedSequence >= message.NewSequence"),
	},
	{
		"O2 an old transfer takes a newer record", "ownership.TestRaceOldTransferArrivesAfterReacquire",
		forceFalse("protocol/ownership", "e.sequence >= message.NewSequence"),
	},
	{
		"O2 the home accepts an answer for another sequence", "ownership.TestRaceOldTransferAnswerIsDuplicated",
		forceTrue("protocol/home", "pending.message.NewSequence == message.NewSequence"),
	},
	{
		"O2 a handover does not wait for writes", "ownership.TestHandoverWaitsForWritesAndReadsSeeOnlyCommittedState",
		replaceText("protocol/ownership", "case !p.isIdle():", "case !p.isIdle() && !p.isLeaving:"),
	},
	{
		"O2 a former owner still reads from memory", "ownership.TestReadThatBeganBeforeHandoverFindsNothing",
		slices.Concat(
			replaceText("protocol/ownership#removeEntry", "e.readable.setVisible(false)", ""),
			replaceText("protocol/ownership", "e.readable.clear()", ""),
			replaceText("protocol/ownership#stopServing", "e.readable.setVisible(false)", ""),
		),
	},
	{
		"O2 the handle is not told", "ownership.TestAcquireFencesEarlierHandle",
		replaceText("protocol/ownership", "h.lost.Swap(closedChannel)", "h.lost.Swap(nil)"),
	},
	{
		"O2 an older generation takes the record", "ownership.TestOlderGenerationIsRefused",
		replaceText("protocol/ownership", "CheckAcquire(message.Condition, message.Generation", "CheckAcquire(message.Condition, 0"),
	},
	{
		"O2 an acquire's write in flight is reported as not applied", "ownership.TestAcquireWithUncommittedOperationsHasUnknownOutcome",
		skipStatement("protocol/ownership#executeAcquire", "t.inDoubt = true"),
	},
	{
		"O2 an acquire applies some of its operations", "ownership.TestAcquireWithFailedOperationAppliesNothing",
		forceFalse("protocol/ownership", "hasFailure(acquire.Results)"),
	},
	{
		"O3 a lookup is served during a transfer", "ownership.TestRaceOwnerIsExpelledAfterHandover",
		forceTrue("protocol/home", "d.queues[message.Key] == nil"),
	},
	{
		"O3 a retry loses its position", "ownership.TestRaceQueueWaitExceedsRetryInterval",
		replaceText("protocol/home", "queue.waiting[index] = request", "queue.waiting = append(slices.Delete(queue.waiting, index, index+1), request)"),
	},
	{
		"O3 a transfer is not retransmitted", "ownership.TestLostTransferIsRetransmitted",
		skipStatement("protocol/ownership", "l.home.RetransmitTransfers(l.now.Monotonic)"),
	},
	{
		"O4 a record with uncommitted writes is handed over", "ownership.TestRaceReleasedWriteHasReachedVoters",
		replaceText("protocol/ownership", "case isIdle:", "case isIdle || committed.Version.Sequence != 0:"),
	},
	{
		"O4 a granted record is not loaded", "ownership.TestLoadedCopyIsWrittenBack",
		replaceText("protocol/ownership", "if !found {", "if true {"),
	},
	{
		"O5 a grant or handover for any id is accepted", "ownership.TestRaceDuplicateGrantRestartsLoad",
		forceTrue("protocol/ownership", "o.lookupID == id"),
	},
	{
		"O5 a transfer waits for any outstanding id", "ownership.TestRaceRequesterMissesGrantAndRetries",
		replaceText("protocol/ownership#deferUntilOwned", "origins.findOutstanding(named.Key, named.LookupID)", "origins.byKey[named.Key]"),
	},
	{
		"O5 a transfer does not wait for the outstanding id", "ownership.TestRaceTransferOvertakesGrant",
		forceTrue("protocol/ownership", "!l.origins.deferUntilOwned(message.Claim, message)"),
	},
	{
		"O5 a node hands over before its load and acquire finish", "ownership.TestRaceEachGrantIsFollowedByTransfer",
		replaceText("protocol/ownership#handleTransfer", "l.advancePipeline(e)", "if !e.hasCommitted() { l.releaseOwnership(e) } else { l.advancePipeline(e) }"),
	},
	{
		"O5 a node ends its acquire's handle before it exists", "ownership.TestRaceTransferArrivesDuringAcquire",
		replaceText("protocol/ownership", "|| p.hasAcquirer() {", "{"),
	},
	{
		"O6 an acquire on the owner keeps the sequence", "ownership.TestAcquireFencesEarlierHandle",
		replaceText("protocol/ownership", "case clientapi.Acquire:\n\t\treturn l.refuseAcquireAtMemoryLimit(t)", "case clientapi.Acquire:\n\t\tif l.entries.findServing(request.Key) == nil { return false }"),
	},
	{
		"O7 a result needs no lease", "ownership.TestRaceExpelledOwnerAnswersFailedCompareAndSwap simulator.TestRaceExpelledOwnerAnswersFromMemory",
		forceFalse("protocol/ownership#finishJob", "!l.hasTrustedLease()"),
	},
	{
		"O7 a local read needs no lease", "ownership.TestRaceExpelledOwnerAnswersFailedCompareAndSwap simulator.TestRaceExpelledOwnerAnswersFromMemory",
		forceFalse("protocol/ownership", "!l.host.HasLease(now)"),
	},
	{
		"O7 an earlier write confirms a later read", "ownership.TestRaceReadFollowsRequestThatQuorumAccepted",
		replaceText("protocol/ownership", "j.needsConfirmation = true\n\t\tp.committing", "p.committing"),
	},
	{
		"O7 an earlier confirmation answers a later read", "ownership.TestRaceReadFollowsRequestThatQuorumAccepted",
		replaceText("protocol/ownership", "range p.confirming {", "range append(p.confirming, p.unconfirmed...) {"),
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
		"O7 ConfirmRead trusts the lease", "ownership.TestReadWithoutLeaseIsConfirmed",
		replaceText("protocol/ownership", "(j.requiresConfirmation() ||", "("),
	},
	{
		"O8 a report applies twice", "ownership.TestRaceReportIsRetransmittedAfterMove",
		replaceText("protocol/home", "ack.Pages = append(", "for _, named := range page.Claims { d.listings.put(named.Key, listing{owner: from, sequence: named.Sequence}) }; ack.Pages = append("),
	},
	{
		"O8 a key is unowned before all have reported", "ownership.TestRaceLookupPrecedesOwnersReport simulator.TestRaceDrainMovesHome",
		forceTrue("protocol/home", "len(d.unreported) == 0"),
	},
	{
		"O8 a report of an earlier term counts", "ownership.TestRaceReportOfEarlierTermArrivesLate",
		forceFalse("protocol/home", "d.term != page.ID.Term"),
	},
	{
		"O8 a report omits a record that is loading", "ownership.TestRaceHomeChangesDuringLoad",
		replaceText("protocol/ownership", "if !yield(e.partition,", "if e.hasCommitted() && !yield(e.partition,"),
	},
	{
		"O8 a grant of an earlier term is accepted", "ownership.TestRaceHomeMovesWithoutExpulsion",
		slices.Concat(
			forceFalse("protocol/ownership", "o.term != origins.findPartition(o.key).HomeTerm"),
			forceFalse("protocol/ownership", "!l.isCurrentTerm(o.key, sequence)"),
		),
	},
	{
		"O8 a transfer of an earlier term is accepted", "ownership.TestRaceHomeChangesDuringTransfer",
		forceFalse("protocol/ownership", "!l.isCurrentTerm(message.Claim.Key, message.NewSequence)"),
	},
	{
		"O8 an accepted transfer outlives its term", "ownership.TestRaceHomeChangesDuringTransfer",
		skipStatement("protocol/ownership", "l.cancelOldTransfers()"),
	},
	{
		"O8 the home waits for a member that never reports", "ownership.TestRaceJoinAndHomeChangeShareEpoch simulator.TestRaceJoinAndHomeChangeShareEpoch",
		replaceText("protocol/home", "mustReport(h.clusterMap, member, partition) {", "mustReport(h.clusterMap, member, partition) || member.JoinEpoch == partition.HomeEpoch && d.term > 1 {"),
	},
	{
		"O8 a node's first map causes no report", "ownership.TestRaceFirstMapFollowsHomeChange",
		replaceText("protocol/ownership", "l.reporter.InstallMap(next, changed,", "l.reporter.InstallMap(next, changed[:len(changed)*int(min(1, previous.Epoch))],"),
	},
	{
		"O9 an expulsion cancels the transfer", "ownership.TestRaceOwnerIsExpelledAfterHandover",
		replaceText("protocol/home", "pending, lookup.TransferReleased,", "pending, lookup.TransferRefused,"),
	},
	{
		"O9 an expelled owner's entry stays valid", "ownership.TestForwardIsResolvedAfterOwnersCrash",
		forceFalse("protocol/home", "!h.clusterMap.IsMember(current.owner)"),
	},
	{
		"O10 the home handles a lookup twice", "ownership.TestRaceLookupIsDuplicatedAfterLaterAcquire",
		forceFalse("protocol/home", "message.ID <= h.lastLookupID[from]"),
	},
	{
		"O10 the owner handles a forwarded batch twice", "ownership.TestRaceRefusedBatchIsDuplicated",
		forceTrue("protocol/ownership", "message.Serial > l.lastForwardSerial[from]"),
	},
	{
		"O10 a duplicated forward runs twice", "ownership.TestRaceForwardedIncrementIsDuplicated",
		slices.Concat(
			forceTrue("protocol/ownership", "message.Serial > l.lastForwardSerial[from]"),
			forceFalse("protocol/ownership", "completed.ID == forwarded.ID"),
		),
	},
	{
		"O10 a node does not disown a record that it never got", "ownership.TestRaceDirectoryNamesNodeThatNeverAccepted",
		skipStatement("protocol/ownership", "l.reporter.SendDisowns(message.Claim)"),
	},
	{
		"O10 a batch runs after its origin has owned the record", "ownership.TestRaceTimedOutBatchArrivesAfterRecordHasReturned",
		forceFalse("protocol/ownership", "message.Claim.Sequence < e.sequence"),
	},
	{
		"O10 a batch runs after its origin's incarnation has ended", "ownership.TestBatchOfEarlierIncarnationPrecedesLaterWrite",
		forceFalse("protocol/ownership", "origin <= l.clusterMap.LastIncarnation && !l.clusterMap.IsMember(origin)"),
	},
	{
		"O10 a batch runs at its origin after its timeout", "ownership.TestRaceTimedOutBatchArrivesAtItsOwnOrigin",
		forceTrue("protocol/ownership", "message.Attempt.Origin != l.self"),
	},
	{
		"O10 a retried read sees a later write", "ownership.TestRetriedReadDoesNotSeeLaterWrite",
		replaceText("protocol/ownership#startForward", "isBlocked :=", "isBlocked := false &&"),
	},
	{
		"O11 the home never audits", "ownership.TestRaceDirectoryNamesNodeThatNeverAccepted",
		skipStatement("protocol/ownership", "l.home.AuditDirectories(l.now.Monotonic)"),
	},
	{
		"O11 a release applies during a transfer", "ownership.TestRaceAuditReleaseCrossesTransfer",
		forceTrue("protocol/home", "d.findTransfer(key) == nil"),
	},
	{
		"O11 a release applies to any sequence", "ownership.TestRaceReleaseIsDuplicatedAfterReacquire",
		forceTrue("protocol/home", "listed.sequence == named.Sequence"),
	},
	{
		"O11 an audit disowns a record that is on its way", "ownership.TestRaceAuditCrossesGrant",
		forceFalse("protocol/ownership", "l.origins.findOutstanding(named.Key, named.LookupID) != nil"),
	},
	{
		"O12 a plain operation takes a record from its handle", "ownership.TestPlainOperationMovesRecordUnlessHeld",
		slices.Concat(
			replaceText("protocol/ownership", "|| e.isHeld() {", "{"),
			forceFalse("protocol/ownership#checkTransfer", "e.handle != nil"),
		),
	},
	{
		"O12 an offer stands after the record gets a handle", "ownership.TestRaceMoveFollowsAcquire",
		replaceText("protocol/ownership", "if message.Purpose == lookup.PurposeMove {", "if false {"),
	},
	{
		"O12 a contended record moves freely", "ownership.TestContendedRecordStaysThenFollowsDominantNodeThenCools",
		forceFalse("protocol/ownership", "isContended && !isDominant"),
	},
	{
		"O14 a request id runs twice", "ownership.TestFencedRequestWithIDReturnsFirstResult",
		replaceText("protocol/requestlog", "logged.id == id", "false"),
	},
	{
		"O14 a tombstone drops its request log", "ownership.TestRaceIncrementIsRetriedAfterDelete",
		replaceText("protocol/ownership", "p.storeRequestFloor()", "if !s.record.Exists() && requests != nil { *requests = *new(entry).startRequestLog() }"),
	},
	{
		"O14 a tombstone is purged inside the retry window", "ownership.TestRaceIncrementIsRetriedAfterDelete",
		replaceText("protocol/requestlog", "r.getRetention(c, r.getLastExpiry()).preferredUntil", "0"),
	},
	{
		"O14 a failed conditional write is not logged", "ownership.TestRaceFailedCompareAndSwapIsRetried",
		replaceText("protocol/ownership#applyOnce", "record.HasFailedGuard(s.results) {", "!p.isDirty {"),
	},
	{
		"O14 an origin applies the record limit to a repeat", "ownership.TestRepeatReturnsFirstResultsUnderLowerLimits",
		forceFalse("protocol/ownership#checkSizes", `request.GetRequestID() != ""`),
	},
	{
		"O14 no node applies the limits to a request with an id", "ownership.TestRefusalForSizeIsFinalForItsRequestID",
		replaceText("protocol/ownership", "if s.hasRequestID && r.failOversizedStep(", "if false && r.failOversizedStep("),
	},
	{
		"O20 an expired request id keeps out a new one", "ownership.TestExpiredRequestIDMakesSpaceForLargeResult",
		replaceText("protocol/requestlog", "uint64(max(0, maxKeptBytes))", "1<<40"),
	},
	{
		"O15 a refusal applies to every token", "ownership.TestRaceRepeatOnOtherNodePrecedesFirstAttempt",
		replaceText("protocol/requestlog", "^token)", "^1)"),
	},
	{
		"O15 the refusal of a live token is not logged", "ownership.TestRaceRepeatOnOtherNodePrecedesFirstAttempt",
		forceTrue("protocol/ownership", "!p.latest.mayAcceptToken(request.Token)"),
	},
	{
		"O15 an Update commits after the closure of its repeat has failed", "ownership.TestFailedRepeatOfUpdateStopsDelayedFirstAttempt",
		skipStatement("protocol/requestlog", "r.appendRequest(loggedRequest{id: combineWithRevision(request.digest, revision), expiresAt: context.getExpiry()})"),
	},
	{
		"O19 a tombstone is purged before its floor", "ownership.TestRaceBatchOfFastClockFollowsPurge",
		replaceText("protocol/ownership", "l.getFloorDeadline(m, p.entry.partition)", "0"),
	},
	{
		"O19 a purge exceeds the cutoff", "replication.TestPurgeStopsAtCutoff",
		replaceText("protocol/replication", ", v.clusterMap.Partitions[partition].PurgeCutoff)", ")"),
	},
	{
		"O19 an unsynchronized origin forwards", "ownership.TestUnsynchronizedOriginForwardsNothing",
		forceFalse("protocol/ownership#lacksCreationTime", "!origins.now.IsSynchronized()"),
	},
	{
		"O20 an uncommitted request id expires", "ownership.TestRequestIDIsKeptUntilItCommits",
		replaceText("protocol/requestlog", "r.end-c.BaseEnd", "uint64(0)"),
	},
	{
		"O20 a request id expires in an outage", "ownership.TestRequestIDIsRetainedAgainAfterOutage simulator.TestRequestIDOutlastsOutage",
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
		"O22 a forgotten request id runs again", "ownership.TestRepeatOfForgottenRequestIDHasUnknownOutcome",
		skipStatement("protocol/ownership", "p.storeRequestFloor()"),
	},
	{
		"O22 the time of a request id is ignored", "ownership.TestTimedRequestIDIsNotAppliedAgainAtAnyTime simulator.TestRequestIDOfIsolatedNodeIsNotAppliedAgain",
		forceFalse("protocol/requestlog", "earliestExpiry <= floor"),
	},
	{
		"O22 the Redis protocol accepts an id without a time", "resp.TestPlainRequestIDIsRefused",
		replaceText("frontend/resp", "clientapi.ParseRequestIDTime(argument); err != nil", "clientapi.ParseRequestIDTime(argument); err != nil && false"),
	},
	{
		"O22 an id without a time runs", "ownership.TestPlainIDWithoutTimeNeverRuns",
		replaceText("protocol/requestlog", "firstSeenAt == 0 || earliestExpiry", "firstSeenAt != 0 && earliestExpiry"),
	},
	{
		"O22 a forwarded plain id has no earlier attempt elsewhere", "ownership.TestForwardedPlainIDIsNotAppliedAgainAfterAnyWait",
		replaceText("protocol/requestlog", "earliestExpiry := firstSeenAt + ", "earliestExpiry := firstSeenAt + 6*"),
	},
	{
		"O22 a forwarded refusal of a plain number is final", "ownership.TestForwardedRefusalOfPlainNumberReturnsOnlyFirstResults",
		forceFalse("protocol/requestlog", "request.Token == Format5RepeatOnlyToken"),
	},
	{
		"O22 a request id of the future runs", "ownership.TestTimedRequestIDWaitsUntilItsTimeIsNear",
		forceFalse("protocol/requestlog", "earliestExpiry > c.getExpiry()"),
	},
	{
		"O20 a lack of room ends the renewal after an outage", "ownership.TestOutageRenewsRequestIDsDespiteLackOfRoom",
		forceFalse("protocol/requestlog", "now < retention.requiredUntil"),
	},
	{
		"O22 a floor in the future refuses nothing", "ownership.TestTimedRequestIDIsNotAppliedAgainAfterTimeGoesBack",
		replaceText("protocol/requestlog", "earliestExpiry <= floor:", "earliestExpiry <= min(floor, now):"),
	},
	{
		"H12 the header of a tombstone lacks its idle expiry", "ownership.TestHeaderOfEmptySessionShowsIdleExpiry",
		skipStatement("protocol/ownership", "s.holder = s.getMetadata().UpdateHolderDeadline(s.holder, s.record)"),
	},
	{
		"O23 a purge brings a watched revision back", "ownership.TestWatchedRevisionDoesNotReturnAfterPurge",
		forceFalse("protocol/ownership", "s.record.Revision() == (versioned.Version{})"),
	},
	{
		"O23 a watched tombstone is purged at once", "ownership.TestPurgeCausesNoConflictSoonAfterWatch",
		replaceText("protocol/ownership", "l.getWatchDeadline(s),", "0,"),
	},
	{
		"O23 a purge removes the request for an expiry event", "ownership.TestRequestForExpiryEventOutlastsDeletion",
		forceFalse("protocol/ownership#getTombstoneDeadline", "m.Token.GetArmedEvents().ExpiryToken != 0"),
	},
	{
		"O16 a repeat may decode a result in another way", "ownership.TestDerivedArgumentsDoNotCoverResultFormat",
		forceTrue("protocol/requestlog#appendResultFormat", "operation.Kind == record.KindReplace"),
	},
	{
		"O15 a failed guard is logged", "ownership.TestRefusalIsNotStoredUnderRequestID",
		forceFalse("protocol/ownership#applyOnce", "record.HasFailedGuard(s.results)"),
	},
	{
		"O16 a reused id counts as a repeat", "ownership.TestRequestIDOfOtherOperationsIsRejected",
		forceFalse("protocol/requestlog", "!first.fingerprint.matches(request.fingerprint)"),
	},
	{
		"O18 a later change logs no undo entry", "ownership.TestRepeatReturnsRecordThatFirstRunRead",
		skipStatement("protocol/ownership", "p.entry.requests.RecordChange(n.config.getLogConfig(), p.latest.record, next)"),
	},
	{
		"O18 a repeated acquire causes no notice", "ownership.TestRepeatedAcquireNotifiesOfEarlierWrite",
		replaceText("protocol/ownership", " || s.isAcquire", ""),
	},
	{
		"O17 a miss needs no lease", "ownership.TestMissWithoutLeaseNeedsWriteQuorum simulator.TestRaceMissArrivesAfterExpulsion",
		forceFalse("protocol/ownership#answerMiss", "!l.hasTrustedLease()"),
	},
	{
		"O13 a retried batch runs twice", "ownership.TestForwardIsResolvedAfterOwnersCrash",
		forceFalse("protocol/ownership", "completed.ID == forwarded.ID"),
	},
	{
		"O13 a batch runs after its origin's next one", "ownership.TestRaceBatchIsDelayedPastItsSuccessor",
		forceFalse("protocol/ownership", "completed.ID > forwarded.ID"),
	},
	{
		"O13 an unanswered batch is sent under a new id", "ownership.TestForwardIsResolvedAfterOwnersCrash",
		skipStatement("protocol/ownership", "o.forward.hasUnansweredAttempt = true"),
	},
	{
		"O13 a dropped batch raises no floor", "ownership.TestRaceForwardIsRetriedAfterItsResultsAreDropped",
		forceFalse("protocol/ownership", "forwarded.CreatedAt <= m.Floor"),
	},
	{
		"O13 a purge raises no floor", "ownership.TestRaceForwardIsRetriedAfterItsResultsAreDropped",
		skipStatement("protocol/ownership", "l.setPurgedFloors(p)"),
	},
	{
		"O6 a full node refuses to replace its own handle", "ownership.TestFullNodeReplacesItsOwnHandle",
		forceFalse("protocol/ownership#refuseAcquireAtMemoryLimit", "e.handle != nil"),
	},
	{
		"O11 records that the sweep will release cause refusals", "ownership.TestReadsSinceLastSweepCauseNoRefusal",
		replaceText("protocol/ownership", "m.ownedBytes - m.releasableBytes", "m.ownedBytes"),
	},
	{
		"O14 expired results of a held record fill the memory", "ownership.TestExpiredRequestIDsOfHeldRecordAreFreed",
		skipStatement("protocol/ownership", "s.owner.dropExpiredResults(e)"),
	},
}
