package mutation

// queueMutations remove rules Q1 to Q4.
var queueMutations = []mutation{
	{
		"Q1 a token without a handle keeps the idle timeout", "record.TestNextValueDoesNotInheritIdleTimeout",
		replaceText("model/record/apply.go", "e.clearIdleTimeoutOfLostHandle()\n\te.commit()", "e.commit()"),
	},
	{
		"Q1 new contents inherit a lost handle's idle timeout", "record.TestNextValueDoesNotInheritIdleTimeout",
		forceFalse("model/record/apply.go", "operation.Kind != KindPersist"),
	},
	{
		"Q1 a new session inherits the idle timeout of a deleted record", "record.TestNextValueDoesNotInheritIdleTimeout",
		forceFalse("model/record/apply.go", "context.IsNewSession"),
	},
	{
		"Q2 a deletion restarts the numbering", "record.TestQueueNumberingContinuesWhileTokenIsLive",
		forceFalse("model/record/queue.go", "c.HasSession"),
	},
	{
		"Q2 a restore reuses sequence numbers", "record.TestQueueNumberingContinuesWhileTokenIsLive",
		forceFalse("model/record/apply.go", "e.context.keepsQueueNumbering()"),
	},
	{
		"Q2 format 3 stores a removed queue", "record.TestFormat3HasNoRemovedQueueAndNoNewFailure",
		replaceText("model/record/queue.go", " && c.FormatVersion >= queueFormatVersion", ""),
	},
	{
		"Q3 a cursor may exceed the queue", "record.TestRemovedQueueIsNoContentsAndEndsWithToken",
		forceFalse("model/record/queue.go", "q.lastSequence < cursor"),
	},
	{
		"Q4 a queue may fill its record", "record.TestFullQueueLeavesSpaceForFields",
		replaceText("model/record/queue.go", "-e.context.MaxBytes/fieldReserveDivisor", ""),
	},
}
