# K111: a draft differed from `Apply`

State: fixed

**Found** by models, as testers. Inside `Update`, an enqueue ignored the queue's reserve and `DropOldest`, the cursor of a new queue was reset by the commit, and `ExpireWhenIdle` took effect on an absent record.

**Cause.** The draft ran `record.Apply` with an invented size limit and queue id. Its owner ran the changes of expiries after all changes of the contents, whatever their order had been.

**Fix.** The draft uses the cluster's limit, and chooses a random id that the commit keeps. The owner runs the changes of expiries and locks in their order, between placeholders that create
and delete empty contents. So `record.Apply` decides both parts. The id and the order need format 5; `draft_format4.go` serves until then.

**Not chosen.** Sending all operations to the owner: a closure may make any number, and the owner would pay for each with a copy of the record.

**Cost.** A cursor of a queue that a draft has created has up to 33 characters after its `@`.

**Tests.** `TestDraftHasSameEffectAsApply` compares 50,000 seeded sequences, with and without a token or a handle. `TestDraftKeepsQueueWithinItsShareOfRecord`, `TestCursorOfQueueThatDraftCreatesStaysValid`.
