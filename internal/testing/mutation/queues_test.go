package mutation

// queueMutations remove rules Q1 to Q6.
var queueMutations = []mutation{
	{
		"Q1 a token without a handle keeps the idle timeout", "record.TestIdleTimeoutWithoutHandleEndsWithContents",
		replaceText("model/record", "e.trimIdleTimeout()\n\te.commit()", "e.commit()"),
	},
	{
		"Q1 new contents inherit a lost handle's idle timeout", "record.TestNextValueDoesNotInheritIdleTimeout",
		forceFalse("model/record", "operation.Kind != KindPersist"),
	},
	{
		"Q1 a new session inherits the idle timeout of a deleted record", "owner.TestIdleTimeoutOutlastsContentsOnlyForItsSession",
		replaceText("protocol/session", "return contents.TrimIdleTimeout()", "return contents"),
	},
	{
		"Q1 a deletion before a resume removes the session's idle timeout", "owner.TestIdleTimeoutOutlastsContentsOnlyForItsSession",
		skipStatement("protocol/owner", "p.suspendIdleTimeout(next)"),
	},
	{
		"Q1 a removed idle timeout returns with the handle", "owner.TestSuspendedIdleTimeoutCanBeRemovedOrReplaced",
		skipStatement("protocol/owner", "p.latest.getToken().SetIdleSuspension(*context.Suspension, next)"),
	},
	{
		"Q1 a repeated acquire begins a new session", "owner.TestRepeatedAcquireKeepsIdleTimeoutOfFirstRun",
		forceTrue("protocol/owner", "!shard.steps.hasLoggedRequest(p, acquire.RequestID)"),
	},
	{
		"Q2 a deletion restarts the numbering", "record.TestQueueNumberingContinuesWhileTokenIsLive",
		forceFalse("model/record#Apply", "context.HasSession"),
	},
	{
		"Q2 a restore reuses sequence numbers", "record.TestQueueNumberingContinuesWhileTokenIsLive",
		replaceText("model/record#continueQueue", "if !e.context.HasSession {", "{"),
	},
	{
		"Q3 a cursor may exceed the queue", "record.TestQueueMatchesModel",
		forceFalse("model/record", "q.lastSequence < cursor.Sequence"),
	},
	{
		"Q3 a later queue accepts a cursor", "record.TestCursorOfEarlierQueueIsRefusedUnlessNumberingContinued",
		forceFalse("model/record", "cursor != q.GetCursor(cursor.Sequence)"),
	},
	{
		"Q3 a plain number counts as a cursor", "resp.TestSessionRefusesPlainNumbers",
		forceFalse("model/record", "sequence != 0 && sequence < maxSequence"),
	},
	{
		"Q3 a transaction commits without its trim", "resp.TestPlainNumberSkipsNoEntryOfRecreatedQueue",
		forceFalse("frontend/resp", "errors.Is(err, record.ErrCursorRequired)"),
	},
	{
		"Q4 one entry may fill its record", "record.TestOneEntryLeavesSpaceForFields",
		forceFalse("model/record", "int64(addedBytes) > maxBytes"),
	},
	{
		"Q4 a queue may fill its record", "record.TestFullQueueLeavesSpaceForFields",
		replaceText("model/record", "-e.context.MaxBytes/fieldReserveDivisor", ""),
	},
	{
		"Q5 an older overwrite replaces a newer one", "owner.TestOverwriteNeverGoesBack",
		replaceText("protocol/owner#applyOverwrite", "case order <= 0:", "case order == 0:"),
	},
	{
		"Q5 a repeated overwrite runs again", "owner.TestRepeatedRepairKeepsLaterWriteOfHolder",
		replaceText("protocol/owner#applyOverwrite", "case order <= 0:", "case order < 0:"),
	},
	{
		"Q5 a purge removes a recent stamp", "owner.TestLateOverwriteDoesNotBringBackDeletedRecord",
		replaceText("protocol/owner", "shard.getStampRetentionEnd(m),", "0,"),
	},
	{
		"Q5 only the owner's clock makes an overwrite outdated", "owner.TestForgottenStampProtectsAfterTimeGoesBack",
		replaceText("protocol/owner#applyOverwrite", "max(now, int64(m.RequestFloor))", "now"),
	},
	{
		"Q5 a dropped stamp leaves no floor", "owner.TestForgottenStampProtectsAfterTimeGoesBack",
		replaceText("protocol/owner#dropExpiredStamp", "max(m.RequestFloor, uint64(m.Stamp.ExpiresAt))", "m.RequestFloor"),
	},
	{
		"Q5 an overwrite from the future outlasts the stamp", "owner.TestOverwriteMustBeRecent",
		forceFalse("protocol/owner#applyOverwrite", "createdAt > now+r.config.BatchWindow.Milliseconds()"),
	},
	{
		"Q6 a repair delivers an unchanged queue again", "record.TestRepairRenumbersOnlyChangedQueue",
		replaceText("model/record#repair", "(hasSameEntries || operation.Number != 0)", "(hasSameEntries && false || operation.Number != 0)"),
	},
	{
		"Q6 a repair replaces the idle timeout of a session", "record.TestRepairKeepsLocksAndIdleTimeoutOfSession",
		forceFalse("model/record#repair", "e.idleTimeout != 0"),
	},
	{
		"Q6 a repair leaves an idle timeout suspended", "record.TestRepairAppliesSuspendedIdleTimeout",
		skipStatement("model/record#repair", "e.idleTimeout, e.idleExpiresAt = e.context.Suspension.Timeout, 0"),
	},
}
